// Package btree is the storage engine: one file that holds a sequence of
// records and a few copy-on-write B+trees.
//
// The file is written in extents of about a megabyte, each of them once. A heap
// is a list of extents whose records are in order of ID. Two heaps hold the
// caller's records (brief.go), and two more the trees' pages. Pages refer to each other
// by ID and never by offset, so the cleaner can move any record without touching a tree.
//
//	root (two copies) -> manifest -> extent's table -> record
//	                     manifest -> tree's top page -> child page -> ...
//
// Each arrow carries a checksum or a random stamp of what it points to, and
// whatever is read is checked against it. So a write that the disk lost or
// misplaced is found just as a flipped bit is.
//
// A disk's bandwidth runs out first, so little is written twice. Scattered changes to a tree gather in
// buffers (group.go), and a busy file's manifest lists only what has changed (shorten.go).
//
// Invariants:
//
//  1. One goroutine at a time calls a [File], and decides all that its commits name. A
//     [Merge] only fills free space. A [Snapshot] is one commit, for any number of readers, and never changes.
//  2. An extent is never changed. A record that is deleted is marked dead in
//     the manifest, and goes when the cleaner rewrites its extent.
//  3. Space is reused only when no open Snapshot reaches it, and a root without
//     it is durable in both copies.
//  4. Commit returns once both copies of the root are durable, so a later start
//     cannot fall back past it. A Draft writes no root, so a start never finds it.
//  5. The file is read by system calls and never mapped. A slow disk holds up
//     only the goroutine that asked.
//
// Damage is reported as [vfs.ErrDamaged]. docs/reference/file-format.md describes the bytes.
package btree
