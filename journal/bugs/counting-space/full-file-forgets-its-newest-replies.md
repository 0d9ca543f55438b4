# A full file forgot even its newest replies

**Status:** fixed in part. The rest is a [known issue](../../../docs/known-issues.md#a-lost-reply-stays-unknown-at-the-quota).

**Found by** the model that [freed the table at the quota](reply-table-raises-the-space-alarm-for-good.md), as a cost of that fix.

**How it showed.** A write's reply was lost just as the store reached its quota with no history left. Its repeat was refused as too old, so the outcome stayed unknown.

**Cause.** The last step forgot the whole table, though one of up to 1 MiB, or 1% of the quota, is left alone. A repeat comes within seconds, and so asks for one of the newest slots.

**Fix.** The newest slots stay, up to that size. The plan adds up their bytes by powers of two of their age, so it needs no list, and at a steady rate keeps at least half of the allowance. The log's entries are as before.

**What is left.** The repeat of an older write. To keep every reply would let the table hold the space alarm again, and a client does not say which replies it has had.

**Cost.** None beyond that allowance.

**Tests.** `TestAFullFileKeepsItsNewestReplies` failed without the fix. `TestAFullFileAnswersTheRepeatOfAnOlderWrite` is expected to fail.
