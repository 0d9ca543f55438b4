# A file once did not shrink within 30 s

**Status:** open. The cause is not known.

**Found by** a run of CI, under the race detector, while other work shared the disk.

**How it showed.** `TestFileIsCleanedAndShrinksWithoutBeingAsked` waited 30 s for what takes at most 6.5 s on overloaded cores.

**Tried.** 337 more runs on three shared cores passed, 55 of them under the race detector. So did 150 more under the race detector, twelve at a time. A short search with random sizes and delays of the sweep's steps showed nothing before it timed out.

**Guesses.** The disk stalled the sweep's commits. Or the cleaner's last look met an old pin, whose release wakes nothing. The test now logs the file's usage, which will tell these apart.
