# A replica rejoins a false history, and answers before its quarantined disk is compared

**Status:** open. The stories in `internal/lab/sim/quarantine_test.go` show it in every run, for a voter and for a read replica.

**Found by** the simulator's `revert-first-voter`, in one of about 1,400 fresh seeds. `.ci/simulate 920700 -repeat 16` showed it twice more.

**How it showed.** A first voter was rolled back with no counter to when it was alone, and was given two new members. That made a second history. It then got its right volume back, which its counter exposed, so it quarantined that disk.
The two new members admitted it. 0.15 s later, while it was fetching their file, it answered a read that lacked a write of the first history.

**Likely cause,** from the log and by reading. `speakFor` shows a quarantined disk to that disk's members and to those in the settings, but not to members that only invite the replica. The replica compares the disk itself only once it has a file, and passes reads on before that.

**A fix to try.** Compare the quarantined disk with the history in the leader's admission, before the replica records its place.
