# `drain` called a stop safe beside a disk that had hung while idle

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** One of three idle voters had a hung disk. Another was drained and stopped, and writes then timed out.

**Cause.** A disk counts as stalled only while it has work.

**Fix.** A voter's drain sends one entry through the log, and says that the stop is safe only once a stall would have been reported.

**Cost.** A voter's drain takes at least 4 s. The default spreads it over 10 s anyway.

**Test.** `TestDrainIsNotSafeBesideADiskThatHungWhileNothingWasWritten` (lab/crashtest).
