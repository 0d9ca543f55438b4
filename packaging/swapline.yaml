# Settings for `swapline serve`. With a store ID, this is one replica on loopback.
# Check changes with: swapline serve --config-file swapline.yaml --check
name: default
data-dir: /var/lib/swapline
# A counter on the root disk exposes a data volume that was rolled back. If the data is on that disk too, name
# a directory on a device that is never rolled back with the data, and add that to the unit's ReadWritePaths.
# counter-dir: /mnt/second/swapline
listen-client-urls: http://localhost:2379
initial-cluster: default=http://localhost:2380

# The same on every replica. For a new store, `swapline init` prints it: run that once, on one voter.
store-id:

# These suit 8 GB of data and 6,000 writes a second. docs/operate/space.md has the rule.
# Leave the retention out if the clients compact, as Kubernetes does.
quota-backend-bytes: 25769803776 # 24 GiB
auto-compaction-mode: periodic
auto-compaction-retention: 5m

# To keep leases from expiring for a time when most machines fall silent together:
# lease-hold: 15m

# For a cluster, use this machine's address and https in the client URL above, replace initial-cluster, and add the rest:
#
# listen-peer-urls: https://10.0.0.1:2380
# initial-cluster: a=https://10.0.0.1:2380,b=https://10.0.0.2:2380,c=https://10.0.0.3:2380
# client-transport-security:
#   cert-file: /etc/swapline/server.pem
#   key-file: /etc/swapline/server.key
#   # To let in only clients with a certificate, and name them by it:
#   trusted-ca-file: /etc/swapline/client-ca.pem
#   client-cert-auth: true
# peer-transport-security:
#   cert-file: /etc/swapline/peer.pem
#   key-file: /etc/swapline/peer.key
#   trusted-ca-file: /etc/swapline/peer-ca.pem
