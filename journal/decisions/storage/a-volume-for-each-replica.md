# A volume for each replica, and a log that gives way

**Status:** current.

## The problem

The benchmark's five replicas share one disk. That shows neither the limit on bytes nor the queue of a cloud volume, and has [a slow mode of its own](sharing-the-disk.md).
The target is a catch-up of 90 s for 10 GB of encrypted values, at 250,000 machines, on 250 MB/s and 3,000 requests a second.

A build with the tag `volume` models such a disk in each process (`vfs/volume.go`). It serves writes in order and adds 0.6 ms to each. Reads cost nothing. No real volume was tried.

```sh
go build -tags volume -o swapline ./cmd/swapline
VOLUME="250 3000" ./swapline bench --scene large-objects --machines 100000 --dir /dev/shm
```

## What the replay did

In the Kubernetes fleet at 250,000 machines, a file of 4.4 GB took 20 s and the replay 26 s more. That is 78,000 entries a second, where the volume allows about 96,000.

| Part of the replay | The log, MB/s | The flusher | Why |
|---|---|---|---|
| The first 15 s | 127 | 90 | The log sent batches of 6 to 8 MB at once, so it had most of the queue |
| The last 11 s | 48 | 125 | The log was complete. The flusher alone cannot fill a disk, since it also sweeps and sorts |

On the shared disk, the same batches stood ahead of the other replicas' syncs. So did the discards of the old file, which went in steps of 32 MiB with pauses of 5 ms, and took over half of the device's time.

## What was changed

- **A log that catches up sends its batches in pieces,** under the governor that staging has. It does so only while it is behind what others have applied, and most voters are fit without it.
- **The old file is freed** 8 MiB at a time, with pauses three times as long as each step.

| Three replicas on volumes, 47 MB/s of large values; one run each | Before | With the log giving way |
|---|---|---|
| The log and the flusher in the replay, MB/s | 137 and 82, and later 46 and 140 | 115 and 115 throughout |
| The longest wait in the applier's queue | 249 ms | 18 ms |
| Caught up | 12.1 s | 12.0 s |

With large values the flusher could fill the disk alone, so no time is gained there.
On the shared disk, a commit in the Kubernetes fleet's replay took 27 to 76 ms with only the second change, and 6 to 10 ms with both. Those are single runs on different machines, of which the first met the slow mode.

| Full size, on volumes; one run each | Caught up | Held |
|---|---|---|
| Kubernetes, 250,000 machines, three replicas, 6 GB of values and a minute of history: about 10 GB | 84 s | Unknown. The run was cut off before its report and its closing checks |
| Large objects, 100,000 machines, five replicas | 60 s | Yes: read p99 11 ms and write p99 68 ms after the return |

## Tried, or weighed

| Option | Verdict |
|---|---|
| A flusher that puts up with 1 ms of queue, and not 4 | Write p99 in the swap was 54 ms against 68 and 70, in one small run. It would then give way to staging, and was not tried on a shared disk. Not kept |
| Direct writes for the log | Not built. A voter that catches up would be fed from the leader's volume, which has no bytes to spare |
| Replaying without logging | Not built. The entries are committed, so a flush could stand for them. By arithmetic 10 GB would take about 60 s. It needs a window of two flushes, and acknowledgements that follow the file |
