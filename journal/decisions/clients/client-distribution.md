# A distribution with only the client

**Problem.** An application that only calls a cluster had to install 745 MB. The target was 50 MB.

**Packaging.** An extra can only add dependencies, and `pip install .` must stay complete. So `deploy/client` is a second project,
whose wheel lists files of `src/coengage`. Both distributions own the same import name, which keeps programs unchanged, at the
price that they can't be installed together. The project refers to files outside its directory, so it has no usable sdist.

**Writes.** The full client validates events with PyArrow and NumPy, which take 185 and 73 MB with their bytecode. The small one
sends JSON, and leaves the fields to the server. One thing was missing: a retry counts once only if its timestamps are equal.
Adding `timestamp` to each dict would override an alias such as `created_at`, and detecting aliases would be a second copy of the
column matcher. So the request carries `default_timestamp` instead. Values go through the ID formatter, because the JSON encoder
would silently turn bytes into Base64.

**Result.** The wheel takes 30 kB, and a new virtual environment grew from 25,804 to 28,616 KiB. From there, events were sent to a
local cluster, built and recommended. The test copies the listed files beside the two dependencies, and runs them without
site-packages. The throughput of the JSON path was not measured.
