# A large value at the end kept the file from shrinking

**Status:** fixed.

**Found by** a model-run test of storage.

**How it showed.** Every second one of 200 values of 1 MB was deleted, behind them lay one of 1.4 MB, and the file stayed at 202 MB, after `defrag` too.

**Cause.** Shrinking only moved the last extent, and gave up if no one hole could take it.

**Fix.** It then picks the row of up to 16 neighbouring extents with the most in the holes between them, and moves them out, to the end of the file if need be. The row's holes are withheld
meanwhile, or its extents would just slide into them. Skipping the last extent and moving the next would mend this case, but not a file in which every extent is larger than every hole.

**Cost.** The file can grow by one row before it shrinks.

**Test.** `TestFileShrinksBehindRecordsThatFitNoHole` (btree).
