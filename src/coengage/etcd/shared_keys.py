"""The etcd keys that storage nodes and controllers both use. Only controllers and servers decode their values."""

PUBLICATION_KEY = "/publication/state"
# + the name of a salvaged history: its value of PUBLICATION_KEY. The controller continues above that version.
SALVAGED_PUBLICATIONS_PREFIX = "/controller/salvaged-publications/"
