# Before the cut, a login waited 7 s at a replica that was cut off

**Status:** fixed. No release had it.

**Found by** a model, while it extended [an earlier fix](comparison-blocks-logins.md) to cluster version 4.

**How it showed.** A voter or read replica that was cut off refused a login after 7 s, where version 4 took 0.2 s. Go's client logs in before it reopens its keep-alives, so that can cost leases. One run with 16 such clients lost none.

**Cause.** The question whether etcd's passwords lag went to the leader with a write's time limit.

**Fix.** The question ends when the way to the leader changes, and is asked again. After 200 ms it also ends once the replica's verdict sends such calls elsewhere. The first refusal then took 0.3 to 0.7 s, and later ones 0.2 s at most.

**Test.** `TestACutOffReplicaSoonRefusesALoginBeforeTheCut` (lab/migrationtest) failed without the fix.
