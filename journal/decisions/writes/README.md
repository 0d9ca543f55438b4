# Writes

The way from a client's write to the applier, and large commands.

| Entry | About | Status |
|---|---|---|
| [applying-before-the-sync](applying-before-the-sync.md) | Keeping one slow disk from stalling its replica's reads | current |
| [write-window](write-window.md) | Why writes wait outside the log under overload | replaced in part |
| [write-latency](write-latency.md) | Where a write's time goes, staggered flushes, and what did not help | replaced in part |
| [write-waits](write-waits.md) | How long a write waits for company, and an overlay that a batch does not copy | current |
| [the-applier](the-applier.md) | From 17 µs a write to 3: a decoder, a tree for the overlay, lookups side by side, and the cache of rights | current |
| [bounded-entries](bounded-entries.md) | Committed entries that would kill every replica, and where each is stopped | replaced in part |
| [jobs](jobs.md) | Applying a large command in short steps, what reads see meanwhile, and replies from a pinned view | current |
| [proposing-steps](proposing-steps.md) | Pacing a job, one window for every kind of entry, held replies, and what a rolling upgrade still lacks | current |
| [long-commands](long-commands.md) | Deleting millions of keys in bounded memory, while reads go on | replaced |
| [fate-of-a-write](fate-of-a-write.md) | Stamps, markers and plain results: what became of a write whose reply was lost | replaced in part |
| [the-write-path](the-write-path.md) | Writes with no goroutine, a window that follows the applier, and fewer refusals | current |
| [replies-from-history](replies-from-history.md) | Any replica can give a lost reply, from a recipe and its history | current |
| [differences](differences.md) | Sending and storing a rewrite as a difference | current |
| [drafts](drafts.md) | Drafting writes while they wait to be committed | current |
| [light-load](light-load.md) | A write at a light load | current |
| [request-ids](request-ids.md) | Writes that are safe to repeat | current |
