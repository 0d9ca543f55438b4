# The systemd unit would give up restarting a replica

**Status:** fixed.

**Found by** a model-run test of members and regions, by reading.

**How it showed.** It was not run under systemd. A replica on a full disk exits within about a second of each start.

**Cause.** The unit restarts after 1 s, and kept systemd's default limit of five starts in 10 s.

**Fix.** `StartLimitIntervalSec=0`.

**Cost.** A replica with wrong settings is started again every second, until it is stopped.

**Tests.** `TestSystemdNeverGivesUpRestartingAReplica` (server), which only reads the unit.
