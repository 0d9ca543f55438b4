# `accept` took the older of two disks in a directory

**Status:** fixed.

**Found by** a model-run test of the recovery tools. The last two faults below came from reading the code, and showed when tried.

**How it showed.** A sole voter was moved by copying, at the second attempt. `accept` went on from the first copy, and 20 of 20 later keys were gone.
A third start deleted the second copy.

**Cause.** A disk that was doubted while another was already set aside was assumed to hold less, so `accept` looked only at `doubted/`, and a start deleted
`doubted-again/` to make room. That is true of a disk that was still healing, and false of one that an operator put there.
`accept` also dropped the mark of a disk that an audit had outvoted, and applied any log whose terms and indexes fitted the file. Those of two young clusters do.

**Fix.** `accept` outlines the file and log of every disk in the directory, kept ones of the same cluster too, and takes the sound one that
[covers](accept-prefers-an-uncommitted-term.md) the rest. If none does, it refuses and names two. An outvoted disk is left aside unless the operator puts it in place,
and a log whose identity names another cluster goes to `kept/`. A start moves a displaced disk to `kept/` unless it is blank.

**Not chosen.** Deleting a displaced disk when its successor's file is further. The writes that matter are in the log, and the successor is in doubt too.

**Cost.** With several disks, `accept` reads the newest once more. A replica that is doubted three times without catching up leaves a file in `kept/`.

**Tests.** `TestAcceptTakesTheNewestDiskOfADirectory`, `TestAcceptRanksNoTwoClustersInOneDirectory`, `TestAcceptLeavesAnOutvotedDiskAside` and
`TestAcceptAppliesNoLogOfAnotherCluster`. Each failed without the fix.
