# Load

Overload, memory, fairness and Go's runtime.

| Entry | About | Status |
|---|---|---|
| [idle-cost](idle-cost.md) | What wakes an idle replica | current |
| [huge-pages](huge-pages.md) | Merging resident memory into huge pages, and why not a lazier collector | current |
| [wake-ups](wake-ups.md) | Why thread wake-ups were the CPU cost, and how requests are gathered | replaced in part |
| [overload](overload.md) | Which calls are refused first, and how overload is seen | replaced in part |
| [one-admission-table](one-admission-table.md) | Classes and ages in place of laps and lines, the suite of overloads, and what refusing reads costs | current |
| [one-budget](one-budget.md) | One fair memory budget, and lists that are never whole in memory | current |
| [reads-first](reads-first.md) | Why reads waited in Go's run queue on a short processor, and how other work gives way | replaced in part |
| [tuning-the-runtime](tuning-the-runtime.md) | One poller, quiet system calls, the collector's pace and the number of processors | current |
| [containing-a-client](containing-a-client.md) | Denied writes out of the log, telling a flood from a load, quotas, rates and `top` | replaced in part |
| [a-fleet-that-reconnects](a-fleet-that-reconnects.md) | Letting in a fleet that reconnects | current |
| [a-load-is-no-flood](a-load-is-no-flood.md) | A load is no flood | current |
| [dear-heaps](dear-heaps.md) | Collecting a heap of 18,000 connections | replaced |
| [a-load-is-no-flood](a-load-is-no-flood.md) | A load is no flood | replaced |
| [one-queue-for-writes](one-queue-for-writes.md) | One queue and one deadline for writes, and why no fixed window keeps both promises on floods | current |
| [dear-heaps](dear-heaps.md) | Collecting a heap of 18,000 connections | current |
| [pacing-by-busy-processors](pacing-by-busy-processors.md) | Pacing by how busy the processors are | current |
| [fixed-rules-for-the-heap](fixed-rules-for-the-heap.md) | Each controller timed by itself, the rules that replace the heap's, and why the others stay | current |
