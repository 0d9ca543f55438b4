# A deciding founder that was wiped at once founded twice

**Status:** fixed.

**Found by** a model-run review of consensus, by reading. It showed on real processes with stalled disks.

**How it showed.** The others had read the founding, and their disks were slow to record it. The decider came back empty and founded again, in a cluster that nobody else would join.

**Cause.** A founder said that it was free to found until its note was synced.

**Fix.** It stops saying so as soon as it finds itself in a founding.

**Cost.** None. A founder that is paused between receiving the answer and reading it leaves a moment open. It would end alone in the first cluster, with no majority, and say so.

**Tests.** `TestDecidingFounderThatIsWipedAtOnceFoundsNoSecondCluster` failed without the fix.
