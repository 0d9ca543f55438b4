# A review of the log and raft's driver

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that wrote none of it read [one sync for a batch](../decisions/storage/one-sync.md), [reused files and summaries](../decisions/storage/reusing-the-log.md), the codec for appends,
the writes to peers after raft's lock, and [the digests in the file](../bugs/forked-history/reverts-that-went-unexposed.md).

## Found

**A kill could make a sound disk look damaged** (fixed in 7a94c33). New files were written in pieces of 32 KB, counted from the batch's start. A start tells a tear from damage
by a blank sector in the bad frame. A frame that ended just past a piece had none, so a death between two pieces set the disk aside, a sole voter's too. Pieces now end on pages.
`TestDeathBetweenThePiecesOfABatchIsNoDamage` failed with `wrong checksum`.

**One voter's `--unproven-wait` ends the wait for all, but only that voter took both syncs** (fixed in 71ba735). One peer whose disk lost its last batch could then have cost a write.
Reports now say whether the wait is timed. A voter that has not been heard since the start counts as timed, so a voter that restarts beside an absent one takes both syncs until that is back.

The manual said that `--counter-dir` exposes disks that lose their last 250 ms. It is not synced either, so it may not.

## What one sync risks

| Case | Finding |
|---|---|
| Disks that honour a sync | Nothing. The batch is synced before its acknowledgement, and no start drops a whole batch. So power cuts, `resume` and `accept` lose no more than before |
| A clean stop | Closing syncs the mark |
| Shrinking to one voter | The voter that stays must save the change. That takes both syncs, which marks all before it |
| One faulty disk | Covered by the rule on proving a disk, unless an operator cuts the wait short, or the other copies' disks are lost too |
| Several faulty disks | Not covered, as for several reverts |

Old frames in a reused file cannot pass: with another salt, a header's checksum at its own offset always differs. Damage passes for a clean end only in batches past the durable mark.

## Run

- `TestNoDeathOrTornPowerCutCostsAnUnmarkedBatch` is new. It stops a log with reused files at random steps and tears it, and found nothing.
- `swapline torture` for 45 s with the race detector, and twice with torn power cuts. Twenty new seeds of the simulator. All passed.
- The way back: a sole voter held at version 3 took values of 1.3 MB, fast enough for files without zeros, and was killed. 9055fe2 opened its disk each of three times, with all 457 acknowledged writes.

The codec, the outbox and the digests were read, and nothing was found.
