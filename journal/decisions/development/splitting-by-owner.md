# Splitting by owner

**Status:** current.

**The problem.** Short files hid large types. `Replica` had 103 methods in 41 files, and about a dozen of its helpers embedded it or pointed back at it, so any of them could
touch anything. A write went from `replica` to `write`, back to `replica` and on to `raftnode`. Reads and keep-alives doubled back in the same way. A package's time limits were in up to 18 files.
The architecture page described each mechanism, and named few of the functions that a reader would have to open.

| | Before (70a56f50) | After |
|---|---|---|
| Methods of `Replica` | 103 | 52, of which 22 hand out a part, and the rest build, run or close |
| Lines in `replica`, without tests | 3,615 in 41 files | 1,308 in 12 |
| Lines in `cluster/join` | 3,069 | 2,489 |
| Methods of `migrate.Migration` | 70 | 4, and 24 in the largest of its seven parts |
| Methods of `watch.Hub` | 73 | 70 |
| Files that declare the server's 420 or so time constants | 185 | 57, in 52 packages |
| Packages that call a codec for the log, files, events or entries | 4 | 1 |
| The architecture | One page of 564 lines | Ten pages, of up to 142 |

## Choices

**Packages, and not only types.** A type in `replica` can always be given the whole replica again. A package that `replica` imports cannot. The parts went to `cluster/{leader,members,peerport}`,
`serve/{readindex,leasing,watchpeer,congestion,maintenance}`, `report` and `refusal`, or into `write`, `migrate` and `upkeep`. The price is longer lists of options.

**Build from the bottom up.** The parts pointed back mostly because raft's node was built last. Its constructor starts nothing, so it now comes early, and the later parts get the node itself.
The true cycles that are left are closures in the wiring: a donor waits on reads, and an audit rides on raft and proposes through writes.

**One `timing.go` for a package.** A script moved each constant with its comment, and no value changed. Limits that depend on the heartbeat, the round trip or the sync time were already computed from them where they are used.
Deriving the rest would have changed their values. The cost is that a constant is no longer beside its one use, so each group names its file.

**Tables of steps, with a test.** Each names functions and a file, and `TestTheInternalsNameOnlyCodeThatExists` fails when one has gone.

**Protobuf** now carries the census and the sides of a fork. JSON had replaced the bytes of a prefix that is not UTF-8.
Two new calls stay JSON. `CallClaim` answers with a type that the third release also sends, and `CallMigrate` passes on an operator's order as it came.

**Words.** A renamer that knows types changed each identifier, and skipped exported fields unless told otherwise, since JSON and gob send those by name. So `Unpacks`, `Landmarks`, `Ballot`, `Charter` and `Boot` remain as fields.
Words that operators see in commands, directories and metrics stay too: found, accept, doubted, dispute and concede.

## Left as it was

- `state.update` (67 methods) is one job: applying a command.
- `watch.Hub` lost only its lender. Nearly all the rest works on the cohorts, which one goroutine owns.
- In `store.Store` (62), trimming looked like a second job. It needs the log, the file, the history and the identity, which is the whole store.
- `read.Reader` (67) does have two more jobs: serving peers, and checking permissions. They were not lifted out.
- The parts of `raftnode` still point back at `Node`.
- A client is recognised in one place, `clients.Of`. That reads the headers at each use, and keeps nothing.
- `deadcode` found one function that nothing called. The longest repeats that a search for duplicates found were generated code, imports, and decoders of different messages.

## What went wrong

Rewriting the wiring dropped two gauges. A test of the dashboard's metrics caught one. The other, `swapline_job_running`, was missing in 9782274f, and back in the next commit.
It was found by comparing the sets of string literals and durations before and after the change. That takes a second, and suits any change that should only move code.

The changes were not timed.
