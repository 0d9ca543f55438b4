# Writes waited behind a dial that began in a black hole

**Status:** fixed.

**Found by** the simulator. A survivor's writes [waited 1.8 s](../../decisions/failover/riding-out-failures.md) for a dial to the next leader, though the black hole had ended.

**Cause,** by reading. A dial sent one SYN, and gave it a second. It then waited another for a call back. All calls to that peer wait for the one dial.

**Fix.** While a host says nothing, a dial opens another socket every 250 ms and two round trips, for as long as the dial lasts. Only one socket gets a handshake, so a starved peer has no more TLS to do.
The simulator's timed failures no longer wait 3 s after the last fault.

**Cost.** Up to eight sockets for a dial to a silent host.

**Test.** `TestADialDoesNotWaitForItsLostSYN`.
