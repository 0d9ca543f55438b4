// Package backend is the handle in front of a replica's storage file, and the
// place where that file is swapped for another.
//
// A generation is one file of package btree, with its own name and its own flusher. A View
// is one state at one applied index: a commit or draft of a generation's file, under
// the changes not yet flushed to it. The Handle publishes one View at a time.
//
// To follow a swap, read swap.go. It rests on these invariants:
//
//  1. A View never changes. A read pins one and reads nothing else, so it
//     copies no buffer, takes no lock and cannot see two files.
//  2. Only the applier changes the published state, by Batch.Publish and
//     Handle.Install. A batch is therefore wholly before a swap, and covered
//     by the snapshot, or wholly after it, and in the new generation.
//  3. A file has one writer, its flusher. Compaction and defragmentation are
//     steps that the flusher takes on its own file, so they cannot reach
//     another, and a swap cancels them without waiting. For a batch that is too
//     large for memory, the flusher stops and lends the file to the applier (spill.go).
//  4. The Mark is committed in the same transaction as the data it describes.
//     Only a commit's is durable, so the log is trimmed by Handle.Flushed and never by a View.
//  5. Generation numbers only grow. After a crash the highest is the state.
//  6. Handle.mu is never held across I/O or a wait.
//  7. A file is closed only after its last pin is released.
//
// The flusher's loop is generation.run. rest.go says when it flushes, lag.go when
// it puts off a commit, and clean.go when it cleans. A swap can be followed without them.
//
// Damage of any kind is reported as vfs.ErrDamaged, to the reader that met it and
// once to Options.Fail. An I/O error is reported in the same two ways, but never
// as damage.
package backend
