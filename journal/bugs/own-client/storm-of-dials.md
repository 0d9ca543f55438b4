# A fleet kept a congested network full

**Status:** fixed.

**Found by** a [model-run fleet on separate machines](../../measurements/fleets-on-separate-machines.md#the-storm-of-dials-is-not-gone).

**How it showed.** 31,166 of 150,000 leases ended, and the fleet did not recover.

**Cause.** When every replica was slow, each client took its own for silent and dialled others. One handshake has the bytes of a minute of a quiet client's calls.

**Fix.** Silence is measured against the lag that the replica in use shares with another. A dial that is slow already at the kernel stops before its handshake, if the link in use is as slow. While there is such a lag, a client that has a link dials every 15 s at most. [The decision](../../decisions/api/one-loop-in-the-client.md#a-congested-network) has the runs, and the first try, which failed.

**Cost, and what lost.** On a congested network, a dark replica is left after up to about 40 s. It was not run again on separate machines.

**Test.** `TestACongestedNetworkGetsFewDials`, `TestACongestedNetworkGetsNoHandshake` failed without the fix.
