# One read replica's wrong clock dropped the others from the list

**Status:** fixed.

**Found by** a model-run reading of the code, and confirmed by a unit test.

**How it showed.** A read replica whose clock was over three days ahead dropped every other listing when it enrolled. The others enrol again within a second. A recovery from a disk that stopped in between would not wait for them.

**Cause.** An enrolment drops the listings that are three days older than its own date.

**Fix.** Before it would drop any, the replica takes a census, and dates its entry so that those which are running stay. Entries apply as before.
One that is not running can still be dropped early. It is behind every disk that has applied the drop, and enrols again when it returns.

**Cost.** While a read replica runs with a clock that is days behind, those that are gone stay listed for as much longer.

**Test.** `TestAClockThatIsAheadDropsNoRunningReadReplicaFromTheList` failed without the fix.
