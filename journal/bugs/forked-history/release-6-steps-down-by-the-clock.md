# Of two forced regions, one on release 6 still stepped down by the clock

**Status:** fixed, if the other region runs this build.

**Found by** the model that made [both regions stop](clock-chooses-between-forced-regions.md), from reading. It was then shown on real processes.

**How it showed.** West ran release 6, and was forced before east. When the link returned, its voters quarantined their disks with acknowledged writes, and no operator was asked.

**Cause.** Release 6 steps down for a promotion with a later time than its own, which it reads from the other region's card.

**Fix.** A member that calls from the other region is shown that time with a minus sign, which is later than none. This build takes the sign off. An old primary still steps down, since it goes by being listed as replaced.
On real processes both regions then stopped, and served the chosen history after `swapline resume` on either.

**Options that lost.**

| Option | Why |
|---|---|
| Show every caller that time | Release 6 also steps down for another time on an order to the same region. A restore of this very cluster would then yield to it |
| Hide the promotion from a caller that proves to be a rival | It takes a call back, and just after a partition that fails while the rival's own call gets through |
| Record no true time | Members on release 6 in this region would then always step down |

**What is left.** The rival's read replicas on release 6 do not say who they are, and may still change sides. They hold no write alone.

**Cost.** An old primary on release 6 stores the time with its sign, and its own `region status` can print a wrong date.

**Test.** `TestARegionOnRelease6IsShownNoLaterPromotionToStepDownFor` has release 6's rule, and failed without the fix.
