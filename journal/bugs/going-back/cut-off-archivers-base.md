# An archiver that was cut off dated an old base as new

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A base fell due during a partition. Status showed a gap of 37 s as one of 7 s, and a restore to that base's time lacked a write from 30 s before.

**Cause.** [Files of changes](time-in-a-gap.md) were dated only as far as the cluster had confirmed, but bases by the clock.

**Fix.** A base that is only due for its age or for the size of the changes waits until the cluster has confirmed that the replica is current. A later base no longer stretches a span.

**Option that lost.** To date the base at the last confirmation would put writes into it that are later than its date.

**Cost.** One round of reads for each base. A base that the archive cannot do without is still taken at once.

**Test.** `TestAReplicaThatIsCutOffTakesNoBaseForItsAge`.
