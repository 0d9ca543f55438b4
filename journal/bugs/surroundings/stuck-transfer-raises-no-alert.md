# A replica with no room for its snapshot raised no alert

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A voter with 39 MiB free needed a file of 57 MiB, and failed to fetch it every 2 s. Its transfer's size was zero in 60 of 60 scrapes, so `TransferStuck` could never fire,
though the manual gives free disk as its first cause. The replica had a leader, had not stalled and refused no read, so those alerts were silent too.

**Cause.** The rule asked that a transfer be running at every scrape for half an hour. One that is refused never runs, and one that breaks leaves a gap. A new replica's first scrape,
on the other hand, was enough to fire it.

**Fix.** The rule fires once, for half an hour, a transfer has been running or one has lately failed.

**Cost.** It clears up to ten minutes after the last failure.

**Test.** The case of failing transfers in `packaging/alerts_test.yaml` failed without the fix.
