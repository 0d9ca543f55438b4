# A file did not shrink after an old pin was released

**Status:** fixed. That this is what failed the one run of CI is an inference, since that run kept no figures.

**Found by** a run of CI, under the race detector, while other work shared the disk.

**How it showed.** `TestFileIsCleanedAndShrinksWithoutBeingAsked` waited 30 s for what takes at most 6.5 s on overloaded cores.

**Cause.** The cleaner does not shrink a file while a commit that is three or more behind is pinned, and it then reports no work. Only the next commit started it again, and the pin's release woke nothing.
So a backup, a transfer or a long read that outlasted a compaction left the file at its old size until the next write.
The test has no reader, but the scrub takes its first step after 4 s, and pins a commit while it reads 8 MiB from the disk. Only a slow run reaches its compaction that late, and only on a slow disk does the step outlast three commits.

**Fix.** The release of a commit's last pin wakes a cleaner that has stopped. Each step first clears that signal, so a busy file gets no further steps from it.

**Tried in vain.** 487 more runs on shared cores passed, 205 of them under the race detector. So did a short search with random sizes and delays of the sweep's steps. None of those slowed the scrub's read.
The other guess was that the disk had stalled the sweep's commits for 30 s. Nothing rules that out.

**Test.** `TestFileShrinksOnceAnOldPinIsReleased`, on a virtual clock.
