# Peers on a starved machine dialled for ever

**Status:** fixed.

**Found by** a model-run review of the standby region, whose switch stalled under the race detector.

**Cause.** TLS and the hello had 2 s together, at each end. On a starved machine every try took longer, and each new try added to the load.

**Fix.** The 2 s are now only for the first answer. Once the peer has shown its certificate, the handshake has 10 s, as it always has at the listener. Both grow with `--election-timeout`.

**Not chosen:** doubling the limit after each time-out. A paused peer also times out, and a read replica's search or a fetch of a file would then wait ever longer for it.
A peer that sends nothing for 2 s cannot be told from a paused one, and could not keep up with heartbeats either.

**Cost.** A connection that says nothing holds a socket of the listener for 10 s.

**Test.** `TestPeersLinkThoughEveryHandshakeIsSlow`, which now allows only one try.
