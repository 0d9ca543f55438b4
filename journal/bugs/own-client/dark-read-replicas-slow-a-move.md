# Read replicas behind a firewall made each move take 6 s

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** A holder lost its lease of 5 s. With eight such replicas the proxy was still dialling after 150 s.

**Cause.** They outranked the given endpoints though none had ever answered, and a look for a better replica never ended.

**Fix.** After a slow dial comes an endpoint that was given or has answered. One that has been tried and never answered comes last, and is logged. A look for a better replica tries two.

**Cost, and what lost.** A move takes 0.4 s more while an untried one is left. Putting all untried ones last lost: a read replica's whole crowd would go to the voters first.

**Test.** `TestReadReplicasBehindAFirewallSlowNoMove` failed without the fix.
