# What the research taught

**Status:** current.

Before any code, the work started from notes on 35 public failures of raft stores on copy-on-write files, on what
`go.etcd.io/raft/v3` v3.7 requires of its user, on bbolt's behaviour at 2 and 8 GB, on what etcd clients rely on, and on
what gRPC front ends cost. The figures below are those notes', from throwaway prototypes. This entry lists the findings
that changed the design, and the ones that turned out differently in the product.

## Findings that decided the shape

| Finding | What follows from it |
|---|---|
| etcd's install hands the new backend to six holders in turn, and most swap bugs are one holder keeping the old one or derived state surviving | Swap one value. All replicated state is in the file and is read through one immutable view |
| Rebuilding an in-memory key index took 8-10 s for 1.4 million keys, under the lock that reads need | No index in memory. It makes the swap and the restart independent of size, which matters more than anything else here |
| A defragmentation renamed its output over a freshly installed file, and later writes went to an inode with no name | Every file has a name of its own, and one owner hands out the numbers |
| Install waited for compaction, which waited for install's lock | Background work belongs to a file, and a swap cancels it without waiting |
| bbolt checksums only its meta pages: a flipped value byte is returned silently, and a page that points to itself overflows the stack | Every entry has a checksum, and a staged file is walked by our own code before bbolt trusts it |
| A read that faults on a cold mapped page keeps its scheduler slot. With a cold 8 GB file, timers ran 20 s late | Verification doubles as warming, and readers of a cold file are limited |
| A pinned transaction makes the file grow by almost every byte written | Pins have a time limit and a growth limit |
| With asynchronous storage, raft lets a candidate win before its term is durable, and a leader with a dead disk keeps its post | Vote requests wait for the sync, and a watchdog hands over |
| Raft's snapshot state has no timeout, and nothing protects the log from trimming meanwhile | Offers expire, and peers hold their logs while a replica says that it needs them |
| Raft never lowers its idea of what a follower has, and a voter that forgot its log can elect a leader without committed writes | A doubted disk never keeps its ID |
| etcd clients resend a write on `DeadlineExceeded` or `Canceled` | An unknown outcome is always `Unavailable` |
| grpc-go costs about 70 KiB a connection and most of a read's CPU, tuned or not | A front end of our own |

## Where the product left the starting design

- The starting design had the leader push the file. The follower pulls it instead, from any peer:
  [pulling-the-file](../swap/pulling-the-file.md).
- The notes treated "only locally stable entries are applied" as a fact of asynchronous storage. It is a convention
  that can be side-stepped safely, and it matters for reads: [applying-before-the-sync](../writes/applying-before-the-sync.md).
- The notes assumed that followers use raft's own ReadIndex. They poll the leader and the other voters instead:
  [read-rounds](../reads/read-rounds.md).
- The starting design had a separate counter, synced and announced on a timer, to expose rolled-back disks. The log's
  sync count does the same with no extra sync: [doubted-disks](../membership/doubted-disks.md).
