# Leads on the delivery of revisions

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

| Lead | What was tried | Outcome |
|---|---|---|
| Narrowing a role that 40,000 users hold stalls every watch | One hub on two cores, with a stream for each user, all of which kept their rights. It was not tried on real processes, or with streams that lose their rights | An unrelated watcher's next event took 0.9 s both times, against under 1 ms before. The hub checks every holder in one go, and then goes on. That was left: checking in turns would have to hold back each unchecked stream's events. It was [mended later](../decisions/watches/the-return.md#narrowing-a-widely-held-role) |

Holding the unchecked streams as doubted ones, and checking them in turns, was weighed again and not built. A held watcher reads its events from history afterwards,
so a compaction at the newest revision within that second would cancel it. Revoking a right and then purging is just such a sequence, and 40,000 watchers that list again cost more than a pause of 1 s.
