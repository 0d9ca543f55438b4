// Package state is the replicated state machine: keys and their history, leases, alarms, members, and (in package
// auth) users and roles, with etcd's behaviour and errors.
//
// # The problem
//
// Replicas send each other commands, and each works out the result for itself. They stay alike only if an entry has
// the same effect on every machine, in every later release, and after a restart or a swap at any point.
//
// [Apply] turns one log entry into writes on a backend batch. [Query] answers a read from one view. [Sweep] removes
// compacted history from a file. A command that is too much work for one entry is a job, which a [Plan] cuts into
// steps, so that reads and keep-alives need not wait for all of it.
//
// # The rules
//
//  1. Apply is deterministic, or replicas would drift apart. It reads no clock, draws no random number and starts no
//     goroutine. What must be random is drawn by [Request], before the command enters the log.
//  2. An entry applies by the rules of the cluster version that committed it (schema.Rules). Otherwise an old log or
//     archive would replay to a state that its clients never saw.
//  3. A refused command writes nothing but the batch's record of its applied index. A batch holds many commands and
//     cannot undo one, so every check comes before the first write. Whether a client waits for the reply changes no
//     decision, since only one replica knows that.
//  4. All state is in the file, and is read through the caller's view. A cache is keyed by the state that it was
//     derived from, or by a digest of that. Otherwise it would answer for the old file after a swap.
//  5. No answer and no hash depends on how far the sweep has got, since each replica sweeps at its own pace.
//  6. Replies and events share bytes with the backend, so changing one would change what other readers see.
//
// A refusal is a gRPC status. Any other error means that the file is damaged or of an unknown version.
// docs/reference/file-format.md describes what is stored.
package state
