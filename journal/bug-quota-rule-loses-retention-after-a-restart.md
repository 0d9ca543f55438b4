# A quota by the manual's rule does not keep the whole retention

**Found by** a model-run test of the operator's tools. **It is open.**

**How it showed.** Three voters took 1 MB/s of overwrites under a retention of 60 s, with a rolling restart after 80 s. One run for each figure:

| The rule's factor | Least history, with the restart | Without |
|---|---|---|
| 1.1, as in the manual | 59.0 and 52.4 s | 59.2 s, and 3 compactions for the quota |
| 1.12 | 53.5 s | 60.1 s, and none |
| 2.1 | 60.2 s | Not run |

Where a few large writes came before the restart and many small ones after it, a revision went at an age of under 1 s of 8. Clients are told that it is compacted, so no answer is wrong.

**Cause.** A replica keeps its sightings of revisions in memory. After a restart it compacts nothing for one whole retention, and history grows past the rule's room.
The quota then sheds an eighth of the revisions at a time, whatever their sizes, and the rule has only a tenth to spare.

**Options,** set aside by reasoning and not built:

| Option | Why not |
|---|---|
| Store the sightings with the time of day | A clock that was set forward would compact early, with room to spare |
| Store them with their ages, and count no downtime | History still passes the rule's room by the downtime, and one step of the quota then takes more than the rule spares |
| Shed less at a time | The share and the steps together keep a fast writer from filling the file, and were measured as they are |

The manual now says to allow for twice the history. The sample file's quota already does.

**Test.** `TestQuotaByTheManualsRuleKeepsTheRetentionThroughARestart` showed it in 4 of 4 runs, and in 0 of 2 without its restart. It is marked as a known bug.
