# Blank disks from one image shared an ID

**Status:** fixed.

**Found by** a model-run test of the disks' vetting.

**How it showed.** Three founders came from an image on which the service had run once. One recorded a founding with one ID three times, and exited at every start.

**Cause.** A blank disk kept the ID of its first start. By reading, a later copy would also have taken a founding, or a claimed place, for its own, as both were matched by the ID alone.

**Fix.** A disk with no cluster notes the name and address under which it drew its ID, and draws again if those change. No founding is recorded with an ID twice, which earlier releases can still offer.
The leader looks for an applicant's place by its address, and only then at the claim.

**Not chosen.** A new ID at every blank start: founders that crash between the decision and their note of it would no longer be listed, and could leave no majority.

**Cost.** One more write of the identity at a first start.

**Tests.** `TestBlankDisksFromOneImageFoundAndHealUnderIDsOfTheirOwn` failed without the fix.
