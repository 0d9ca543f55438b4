# A cut-off replica ended streams sooner than promised

**Status:** fixed.

**Found by** a model-run test of the fix for [short leases behind a cut-off endpoint](short-lease-lost-behind-cut-off-endpoint.md), which caused it. No release has it.

**How it showed.** The promise is that a replica which cannot renew ends the stream after 1 to 2 s. A cut-off one ended it after 0.7 s, and each new one after 50 ms.

**What users lost.** The upper bound lets a client move in time, and the lower one keeps a hiccup from reaching its program.

- etcd's Go client hides the error and reconnects. Twelve such clients with one endpoint went through cuts of 0.8 to 1.8 s, at a follower or a read replica, with leases of 3 or 5 s and
  with or without passwords. In nine such cases none lost a lease, with the second release, with the early end, or now. With two endpoints the early end is what saves a lease of 3 s.
- Any other client's program gets the error. With a stream for each keep-alive, it got one for a cut that a second's wait would have hidden. That is a loss.

**Fix.** A keep-alive of any client but Go's is tried again until it is a second old, whatever the failure. Go's client is still moved after 0.7 s, and `docs/reference/api.md` says why.

**Cost.** Those other clients leave a cut-off replica up to a second later, which is still sooner than in the releases.

**Test.** `TestCutOffReplicaTriesForASecondBeforeItEndsAStreamOfAnotherClientThanGos` failed without the fix.
