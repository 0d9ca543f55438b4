# The swap with a large file: an open miss

## What happened

With a 2 GB file the full Tidewater load passes every gate through a swap. With a 6.7 GB file (`--data 5GB`), five
replicas on one 32-core virtual machine and one disk, it did not, in any of four tries.

| Commit | Transfer | Outcome |
|---|---|---|
| `15eceee` | Not seen | No report within 170 s |
| `cabdda0` | 98 s, 68 MB/s | The sender's file grew to 11 GB under its pin. Two elections. The log had been trimmed past the file, so a second install followed. 35.7 late-read seconds, and reads of up to 22 s |
| `2f1da35` | 102 s | One install, but not caught up within the run's 60 s. No report. The machine's processors waited 1,196 s for their host in a run of 262 s |
| `921e385` | 37 s | On memory that had been touched before, and a quiet host. The file was staged, but there was no report within 195 s |

In the second run the benchmark also reported about 100 acknowledged writes for each of four workers that had not
reached their watchers when it ended. That check cannot tell a late event from a skipped one. The swapping replica had
not caught up by then, which would explain it, but that has not been shown.

## Attempts

1. **I blamed the staging pacer,** whose floor of 100 MiB/s is near the rate seen, and bounded its effect to 16 s a file
   (`2f1da35`). The next transfer took as long, so the guess was wrong. The bound stays, since that floor would have
   become the limit next.
2. **The log was held for only 2 s after a replica's last report,** and the run had stalls longer than that. It is now
   15 s, in the same commit. The next run needed one install, which is one run's evidence.
3. **The transfer alone,** with no load and both files in memory: 6.4 GB in 15.5 s, verified in 1.6 s more and published
   in 0.1 ms. The sender spent 68% of one core in compression, and the receiver 55% in decompression. So nothing in the
   transfer grows faster than the file, and the other 85 s come from the disk, the load or the host.

## What to try next

The runs with the large file were also the ones in which the virtual machine waited longest for its host. They are the
first to touch 40 GB of its memory, and five replicas' flushes share the disk with the transfer. Touching the memory
first, in the last run, went with a transfer of 37 s, so the host probably explains much of the 100 s. It does not
explain that run's failure to end: the replicas and the load used 20 cores on average, and what follows the install is
the next suspect. Run it on separate machines, and profile the receiver while it replays the log. Then compress on more than one
core: at about 400 MB/s the sender is the next limit.
