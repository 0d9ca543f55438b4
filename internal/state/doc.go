// Package state is the replicated state machine: keys and their history,
// leases, alarms, members, and (in package auth) users and roles, with etcd's behaviour and errors.
//
// [Apply] turns one log entry into writes on a backend batch. [Query] answers a
// read from one view. [Sweep] removes compacted history from a file. A command
// that is too much work for one entry is a job, which a [Plan] cuts into steps.
//
// Invariants:
//
//  1. Apply is deterministic. It reads no clock, draws no random number and
//     starts no goroutine. What must be random is drawn by [Request], before the
//     command enters the log.
//  2. A refused command writes nothing but the batch's mark: every check comes
//     before the first write. Whether a client waits for the reply changes no
//     decision.
//  3. All state is in the file and is read through the caller's view, so a swap
//     has nothing to rebuild. The caches are keyed by the state
//     that they were derived from, or by a digest of it.
//  4. No answer and no hash depends on how far the sweep has got.
//  5. Replies and events share bytes with the backend, and must not be changed.
//
// A refusal is a gRPC status. Any other error means that the file is damaged
// or of an unknown version. docs/reference/file-format.md describes what is stored.
package state
