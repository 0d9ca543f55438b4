# Deferring scattered changes to the index

**Status:** replaced by [the extent engine](extents.md).

## The problem

The index is in the file so that a swap has nothing to rebuild. The price showed at four million keys: a second of the
Tidewater writes has 3,800 distinct keys, the index has about 20,000 leaves, and so nearly every key rewrote 16 KB of its
own. bbolt also holds each such leaf in memory twice during the commit. See [large-file-swap](../swap/large-file-swap.md) for
how that was found.

## Options

| Option | Verdict |
|---|---|
| Smaller pages | Measured, and worse: as many scattered writes, and more branches |
| Flush less often | Measured below. Four seconds spare a third, and hold four times the memory |
| Flush the records each second and the index rarely | Not built. A restart would replay half a minute of log, and the rare commit would dirty the whole index at once |
| Keep the waiting changes in memory, and rebuild them from the records | Not built. An install would have something to rebuild again |
| Keep them in a second, small bucket of the same file | Chosen, `091f19d` |

A change that is nearly alone in its leaf goes to the bucket's twin, where about 130 share a page. When a leaf has
gathered about eight, they move over in one rewrite. It is one level of a buffered tree, and it needs little code because
the twin is an ordinary bucket: checksums, the digest, snapshots and defragmentation know nothing of it. The cost is one
more lookup in a small, hot tree for each read of the index, and a new format version, since an older build would read
past the twin.

With d distinct keys in a flush, L leaves and k changes gathered, a flush writes d/k leaves of the index and about
L(k - 1)/260 of the twin. The least is at k = 7 for 8 GB and k = 15 for 1 GB, and the curve is flat, so k is fixed. A
flush that would spare under 64 leaves defers nothing, so small or quiet stores keep empty twins.

## Pages written, by flush period

`go test ./internal/storage/backend -run '^$' -bench ScatteredFlushes -benchtime 1x`: four million keys and 6,000 changes a
second, the index alone. These are counts, so the machine does not matter.

| Pages a second | Every 0.25 s | Every second | Every 4 s |
|---|---|---|---|
| Skewed, at once | 4,302 | 3,374 | 2,334 |
| Skewed, deferring | 2,508 | **984** | 406 |
| Uniform, at once | 6,069 | 5,252 | 3,491 |
| Uniform, deferring | 3,036 | **1,307** | 777 |

About 80,000 entries wait in the twin. The period stays at a second: the records add 560 pages a second at any period,
so four seconds would save another 37% of all pages, for 35 MB more overlay and a commit four times as large.

The first column was a surprise. Every flush rewrites most of the twin, so frequent ones lose most of the gain, and the
flusher used to take the waiting changes along with each step of a sweep, several times a second. Now it leaves them
until they are due.
