# A follower waited 2 s for a file from a leader that was known to hang

**Status:** fixed.

**Found by** the simulator's seed 91016, in one run of seven: writes were back after 4.07 s, where 3.7 were allowed.

**Cause.** A restarted follower asked the leader for a file after that leader's disk had hung. A fetch gave any donor 2 s from its own start, though the donor had said meanwhile that it was stalled. No write could commit without that follower.

**Fix.** A donor that has sent nothing, and reports its own stall, is given up at the next look if another member is fit. One that only seems unfit, or has begun to send, still gets 2 s, since its link may just be slow.

**Test.** `TestADonorThatIsStalledAndHasSentNothingIsGivenUpAtOnce`.
