# Writes wait outside the log

**Status:** replaced in part by [one window for every kind of entry](proposing-steps.md).

## The problem

The only limit on writes was 96 MB in progress, chosen as "a second of what a cluster can take". When the appliers are
slowed, by the disk or for want of processors, that is many seconds. All of it was in the log and committed, so:

- every linearizable read had to wait until some replica had applied it all, and was refused;
- keep-alives queued behind it. At twice the full load, all five replicas logged that they could not renew leases;
- writes reached their 7 s limit and ended with an unknown outcome. That is the likely cause of a timeout that was once
  seen in a plain flood of writes, though that run was not repeated.

## Options

- **A smaller limit that refuses at once.** Any disk hiccup, or an election, would then fail a busy client's writes
  with an error that clients do not retry.
- **Refusing by the age of the oldest write.** It reacts only when the backlog is already in the log.
- **A window.** The leader has at most 16 MiB proposed and not applied, counting 4 KiB more for each write. The rest
  wait in order, outside the log, for up to 3 s, and are then refused for certain. Chosen (`a8500de`).

Keep-alives pass the queue. A follower sends them in a call of their own, since a call's reply waits for its slowest
write. The leader parts them from other writes only once the window is half full, so an ordinary load pays no extra sync.
My first version let any batch with a keep-alive in it bypass the count as well. At the full load nearly every batch
has one, so the window would never have filled.

The window also caps throughput at about 3,200 writes of 1 KB for each commit: 30,000 a second if a commit takes 100 ms.

## A burst on slow disks

With syncs of 400 ms, over half of 6,000 puts at once were refused. The window held a commit's time of applying, but counted that as 100 ms at most. Letting it follow slow syncs, up to 400 ms, changed nothing: 2,400 to 3,600 were still refused.
The whole burst had been priced before any of it was applied, at the cost of lone writes, so each commit took about a thousand. Writes that wait now become cheaper with the applier. With both changes none was refused, in three runs. The second was not tried alone.

That test still failed now and then, with 10 to 845 refused after 3.3 s. A batch was cut into pieces of half a window, at first 512 writes, and each piece waited for the commit of the one before.
So a burst that arrived as one batch had three pieces in its 3 s, while the same burst in several batches filled the window. The pieces of a batch of small writes now wait side by side.
In simulated time, with commits of 1.2 s, 3,488 of 8,000 were refused before and none after. Large writes still take turns, which leaves half of the window to other clients.

## Measured

Five replicas on three cores of a busy shared machine, offered 30,000 writes/s, 20,000 reads/s and 30,000 more reads in
flight, for 20 s. One run each. Other changes landed between the two, among them a cheaper flush.

| | `80e89cc` | `b407250` |
|---|---|---|
| Requests answered a second | 4,422 | 15,468 |
| Keep-alives answered; p50, p99 | 14,770; 6.8 s, 13.1 s | 73,894; 1.0 s, 2.8 s |
| Writes that ran into their client's deadline | 45,530 | 7,688 |
| Anonymous memory of a replica | 690 MB | 535 MB |
