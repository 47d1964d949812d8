# Built from deploy/Containerfile.
image: ""

# Each group is a StatefulSet, whose pods are NAME-first to NAME-last. Give every group a zone, or none.
# A removed node's id never returns, so raise `last` to add nodes, and `first` to remove them.
groups:
  - {name: node, zone: "", first: 0, last: 4}

# The Secret with the files of `tidetable secrets create`.
secret: tidetable

# The job that a new cluster is founded with. Later versions are deployed with `tidetable job deploy`.
job:
  # A path in the image, or a key of `configMap`. Empty for the example job.
  jar: ""
  configMap: ""
  parameters: {}

# Further settings of every node, as in docs/settings.md.
settings: {}

# A Secret whose key node.conf holds further settings, such as parameters with passwords.
settingsSecret: ""

cpu: "4"
memory: 24Gi
storage: 150Gi
storageClass: ""

# SIGTERM hands partitions over first, so this must be at least 13 s longer than handover-limit.
stopSeconds: 45

nodeSelector: {}
tolerations: []
imagePullSecrets: []
