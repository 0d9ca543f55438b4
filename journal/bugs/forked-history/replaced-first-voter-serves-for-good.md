# A reverted first voter was a second cluster for good, once its member had been replaced

**Status:** fixed.

**Found by** a model-run test of the disks' vetting.

**How it showed.** A store grew from one voter to three, and the first later healed under a new ID. Its volume was then reverted to when it was alone.
It led beside the healthy majority, passed `/readyz`, gave stale linearizable reads and acknowledged writes that the cluster never got.

**Cause.** A disk with no other voter asked nobody. Its peers dialled for the new ID, so they sent invitations and no greeting, and only blank disks read invitations.

**Fix.** A member greets those who have lately invited it, and a sole voter also those whom its settings name: before raft starts, and each second after.
The ordinary verdicts then apply, so a peer that merely lags does no harm. A sole voter that a peer exposes keeps its disk, since it may have acknowledged writes alone.
The same round keeps out a first voter that was removed and then reverted, which was a lead and did show.

**Also considered.** Doubting the disk on the invitation itself: a lagging peer invites a sound replacement too.
Waiting for everybody in the settings: a store that has shrunk to one voter, and kept its flags, would never start.

**Cost.** A sole voter whose settings name others dials them once a second. A removed one that is reverted, and whose settings name nobody, has nobody to ask.

**Tests.** `TestFirstVoterThatWasReplacedAndThenRevertedHeals`, `TestFirstVoterThatWasRemovedAndThenRevertedStaysOut` (lab/scenarios).
