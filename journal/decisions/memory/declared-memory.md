# Declared memory

**Problem.** Servers [sampled their free memory](server-memory.md), and then refused versions, interrupted loads, dropped events or unloaded replicas.
The builds only guessed what would fit. At 150M nodes all 48 servers refused the second version with default settings: they held 4.1 GB of private memory,
for which the guess allowed 1 GiB and 5% of the machine. Under a limit of 1.5 GiB, the rules had needed over 20 fixes, and still left weakened-1 and memory6-4.

**Choice.** A server divides its limit once, and builds fit the result. [The manual](../../../docs/memory.md) has the rules.
