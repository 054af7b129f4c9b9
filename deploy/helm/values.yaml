# docs/containers.md shows how to build the image and create the secrets.
image: ""
# Removes all pods and keeps their disks. `image` can change only after that, unless it equals `rollingImage`.
stopped: false
# An image that may replace the running one pod by pod, such as another build of the same release.
rollingImage: ""
# A Secret with cluster.toml and the files in secrets/, from `coengage init`.
clusterSecret: coengage-cluster
# A TLS Secret for the public port. If it is empty, that port has plain HTTP, for when a load balancer ends TLS.
publicTlsSecret: coengage-tls
# Each role spreads over the values of this label of the machines. A pod's own label of this name is its node.zone.
# Set it to "" if the machines lack the label.
zoneLabel: topology.kubernetes.io/zone
serviceType: ClusterIP
# Overrides of cluster.toml, such as {build: {refresh_interval: 30m}}. Give a table as a TOML string.
settings: {}
# A role may also have storageClassName, nodeSelector and tolerations. One without diskSize has no persistent volume.
roles:
  storage:
    replicas: 3 # As many as in `init --storage`.
    diskSize: 100Gi
    resources: { requests: { cpu: 1, memory: 2Gi } }
  server:
    replicas: 4 # serving.shards times the replicas per shard.
    diskSize: 20Gi
    resources: { requests: { cpu: 2 }, limits: { memory: 4Gi } } # Versions are built to fit this limit.
  controller:
    replicas: 2
    resources: { requests: { cpu: 500m, memory: 2Gi } }
  worker:
    replicas: 2
    diskSize: 100Gi
    # A worker runs one task of build.task_memory per core of its limit.
    resources: { limits: { cpu: 4, memory: 16Gi } }
