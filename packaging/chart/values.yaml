# docs/operate/install.md has the steps, under "On Kubernetes".

image: "" # such as REGISTRY/swapline:VERSION
imagePullSecrets: [] # names
storeID: "" # from `openssl rand -hex 8`, in quotes. It never changes.

# Each secret has tls.crt, tls.key and ca.crt, as cert-manager writes them. Replicas reload them by themselves.
# Both certificates must name *.RELEASE-peers.NAMESPACE.svc.
tls:
  enabled: true # part of every member's URL, so choose before the first start
  clientSecret: swapline-client-tls
  peerSecret: swapline-peer-tls

# Flags of `swapline serve` for every replica, without their dashes.
settings:
  quota-backend-bytes: 8589934592 # a data volume holds three times this, plus 3 GiB
  auto-compaction-retention: 1h
  log-format: json
# Secrets to mount at /etc/swapline/NAME, for settings that name a file.
extraSecrets: []

voters:
  count: 5 # to change it, add or remove one member, and then change this by one
  zones: true # no zone may hold a majority, which takes three zones
  counterSize: 1Gi # keep these volumes out of snapshots and restores

# Read replicas that take the place of a voter that has been silent for so long.
spares:
  count: 0
  after: 5m

readReplicas:
  count: 0

# One more read replica keeps an archive, and ships it once there is a bucket.
archive:
  enabled: false
  size: 100Gi
  retention: 24h
  bucket: "" # s3://BUCKET/PREFIX, which no other running cluster may have
  endpoint: "" # such as https://s3.eu-west-1.amazonaws.com
  region: us-east-1
  bucketRetention: 168h
  # It has credentials (as ~/.aws/credentials) and backup.pub. For https it has ca.crt too: the image trusts nobody.
  secret: swapline-shipping
  shipperResources:
    requests: {cpu: 100m, memory: 256Mi}

# For every replica. Its volumes' sizes and class cannot change here once it exists.
dataSize: 32Gi
storageClass: "" # the default one
resources:
  requests: {cpu: "2", memory: 10Gi} # the file, and some to spare
  limits: {memory: 10Gi}
nodeSelector: {}
tolerations: []
priorityClassName: ""
podAnnotations: {}

# Who may reach the client port, as in a NetworkPolicy.
clientsFrom:
  - podSelector: {} # this namespace

# These need the Prometheus operator. Without it, scrape each pod's ports `metrics` and `shipping`.
monitoring:
  enabled: false
  labels: {} # by which your Prometheus selects monitors and rules
  alerts: "" # --set-file monitoring.alerts=alerts.yaml

# With init or restore, the chart gives only the jobs that prepare the voters' volumes. Never keep that in a file.
task: ""
restore:
  bucket: "" # to restore from, at archive.endpoint (default: archive.bucket)
  until: "" # a revision or a time
  cluster: "" # its ID in quotes, if several clusters have shipped to the bucket
  secret: swapline-restore # has backup.key
