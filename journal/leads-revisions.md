# Leads on the delivery of revisions

| Lead | What was tried | Outcome |
|---|---|---|
| Narrowing a role that 40,000 users hold stalls every watch | One hub on two cores, with a stream for each user, all of which kept their rights. It was not tried on real processes, or with streams that lose their rights | An unrelated watcher's next event took 0.9 s both times, against under 1 ms before. The hub checks every holder in one go, and then goes on. That was left: checking in turns would have to hold back each unchecked stream's events. `TestNarrowingAWidelyHeldRoleHoldsUpNoOtherWatch` is expected to fail |
