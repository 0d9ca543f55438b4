# A hung archive disk kept its replica from starting

**Status:** fixed.

**Found by** a model-run test of an earlier fix. The replica served nobody, and logged nothing.

**Cause.** The start opened the directory with no time limit.

**Fix.** It goes on after 5 s, and logs why. The archive begins once the disk answers.

**Test.** `TestADirectoryThatHangsDoesNotHoldUpTheStart`.

**Cost.** On so slow a disk, a directory that another replica has is logged, and does not stop the start.
