# Two counters: one proves, and one lasts

**Status:** current. It replaces the seal of [a restarted voter proves its disk](proving-a-disk.md).

## The problem

By default the counter was in the runtime directory, and a reboot emptied that. But most reverts include a reboot. If every data volume was reverted, the cluster took it for a power cut and served the old state.
The note that stops a bootstrap on an unmounted volume died in the same reboot.

With `--counter-dir` the opposite held. A clean stop sealed the counter, and it then proved the disk. Whoever restored both of a pod's volumes got a proof for an old disk.

## The decision

Keep both. Only the runtime copy proves a disk, and either can expose one. The root disk had been rejected as a default because a picture of the whole machine reverts it too. A copy that only exposes cannot do harm that way.

| Question | Choice | What lost |
|---|---|---|
| Where, with no flag? | The last of `$STATE_DIRECTORY`, or else `/var/lib` or `/var/tmp`, if that is off the data's volume | A home directory, which services and containers often lack |
| Must the runtime directory be a tmpfs? | No, the boot ID decides | A plain container's `/run` is on disk, and would no longer prove a restart |
| Does a counter that release 5 sealed prove the first start? | No | People take snapshots just before an upgrade. In a rolling upgrade the other voters prove the disk by catching it up |
| Can a voter go back to release 5 with `--counter-dir`? | Yes. That copy keeps its boot ID while the disk is proven, and loses it otherwise | Without the ID, each step back would count as a reboot |
| How is an unmounted volume known? | The note names another device, or lies on the device that now has the directory | The device's number alone, which a reboot may give to the root disk |

## The hot path

The counter is written after each sync, before the acknowledgement. These are times of one `Write`, 200 µs apart or more, on three shared cores beside a writer that synced 16 MiB five times a second. Each has three alternating runs of 3 s.

| Copies | Median | 99th percentile | Slowest |
|---|---|---|---|
| Runtime only, as in release 5 | 3.0 to 3.2 µs | 10 to 12 µs | 66 µs |
| And the root disk, mapped, and written back every 100 ms | 3.0 to 3.7 µs | 19 to 20 µs | 573 µs |
| And the root disk, by a goroutine | 4.4 to 4.8 µs | 11 to 15 µs | 553 µs |

The guess was that the mapped copy would stall for milliseconds beside a busy disk. It did not here. The goroutine was kept all the same, at 1.5 µs a sync, for a case that was not measured.
A store to a mapped page waits while its file system is frozen or hung, and a goroutine that waits in a page fault also stops Go's collector. Nobody chose the root disk for the store, so it should not be able to stop a voter.

The price is that this copy trails by up to 10 ms. `--counter-dir` stays mapped, and so exposes exactly what it did.

## What is left

- A voter with its data on the root disk, and no `--counter-dir`, has no lasting copy.
- With `--counter-dir`, a clean reboot no longer leaves a disk proven.
- A volume with no store ID that is emptied on purpose, and gets another device number in a reboot, is taken for an unmounted one. The message names the file to delete.
