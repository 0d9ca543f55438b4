# Sending and storing a rewrite as a difference

**Status:** current.

## The problem

The disk's bytes fail first. On an aged file a write of 900 B cost 2,500 B, of which 570 were the log's and 930 the record's. A Kubernetes Lease changes 30 B of 575.
A trial had halved the bytes: the replica that takes a write encodes it against the key's last whole record, and that difference goes into the log and the file. It had three faults that no care could mend:

- **The base keeps what has been replaced.** A password that was in the last whole record stays for as long as the key is rewritten, through every compaction.
- **Commands depend on how a file stores its values.** So the form would be replicated state, which hashes, imports and partial replicas must all get right.
- **Only a compare-and-swap gains,** since only that is sure of its base.

## The choice: two steps that know nothing of each other

| | A rewrite (`state/rewrite.go`) | A difference from a base (`state/form.go`, `state/layout.go`) |
|---|---|---|
| Saves | The log and the links | The file |
| Chosen by | The replica that takes the write | Every applier, from the log alone |
| Against | The previous value, whatever its form | A record with the bytes that two versions had in common |
| For | A compare-and-swap of one key | Any put, in transactions of up to 128 too |
| If replicas disagreed | The checksum refuses it | A swap would send more. No answer or hash changes |

A rewrite is expanded just after its rights are checked, so quotas, counted work, events and replies see the whole value. A record is expanded where it is read.
Backups, the archive, export, `revert`, hashes, read replicas, partial replicas, regions and the migration were not changed. The price is two reads for each write where the trial had one.

**A version uses every byte of its base.** That one rule settles secrets: a base can hold only what a version that can still be read holds too. A write that changes any byte of it makes a new base.

| Other ways to get a secret out of a base | |
|---|---|
| The sweep rewrites the surviving record whole | Records never change, and it would be one whole record for each key at each compaction. That is every heartbeat, with the benchmark's 10 s |
| The sweep blanks the bytes that no difference uses | The same, and files would differ by how far their sweeps had got |
| Only `defrag` does so | Backups after a compaction would keep the secret, which the manual rules out |

The rule costs a whole write for a key's second version, since only then is it known what stays. A base leaves out 8 bytes on each side of a change, which are the slower digits of a time.
A new base is cut from the old one if three quarters of the value are left, so a field that changes now and then costs one base and not one each time.

**The base's place is in the record, and not in the index.** A byte of an index entry costs about five on the disk. So the entry has one byte for the form, and the sweep reads the last user of a base to find it.

## Lengths

A record's length shows how much two values have in common, and the file's size and the traffic can be watched. So a user who may write a key but not read it could test guesses, in three ways:

| The guess is written | Closed by |
|---|---|
| Over the secret, or sent in a swap that will be denied | No comparison unless the writer may read the key, on both replicas |
| Before the secret | Such a writer's value is marked, and the next is not compared with it |
| And then kept with `ignore_value`, which would have cleared that mark | That put is marked too |

A job's steps have no caller, so their values are marked. What is left is how much of a value its own readers changed, which the page on security says.

## Values that gain nothing

- **Encrypted ones** are told by the high bits of 64 of their bytes, before anything is read. One in 2,500 passes, and then fails against the old value.
- **Unrelated text** gets the same mark as a blind write, and is tried again at every eighth version.
- **A version that is 8 million revisions old** is not read, or 33 million if it has a base. Its record may be on the disk, and the applier would wait. Revisions are a rough measure, but the only one that all replicas share.
  A file beyond memory with real values was not measured.

## Figures

**The log,** in the Kubernetes fleet at 250,000 machines: 6.3 MB/s on each replica, or 141 B a write, in three runs. With encrypted values it is 50 MB/s, and the study found 550 B for values like these.

**The file,** in `BenchmarkFleet -real`, flat out on a busy machine. Bytes for each write, in the last phase of one run:

| | Records | Index and manifest | Cleaner | All | File, GB |
|---|---|---|---|---|---|
| A million keys, before (44ca64ae); 4.5 million writes | 963 | 153 | 223 | 1,340 | 3.9 |
| With differences; 8 million writes | 255 | 132 | 50 | 437 | 2.8 |
| 5 million keys, 8 GB live; 16 million writes | 407 | 208 | 30 | 645 | 13.9 |

So a write costs about 790 B with the log on the large file, where 1,000 were required and 700 hoped for. Its garbage was still growing, so the cleaner's share is too low. Its records were still shrinking, as more keys got bases.

**The fleet,** with real values at 250,000 machines through a swap, on a quiet machine (f48545bd) and a file of 2.7 GB. Two figures are the steady one and the one from the return on:

| | Disk, MB/s a replica | Read p99, ms | Write p99, ms | Watch delay p99 from the return on, s | Catch-up, s |
|---|---|---|---|---|---|
| First run | 33; 36 | 22; 28 | 74; 72 | **1.44** | 10.1 |
| Second | 34; 38 | 19; 31 | 46; 63 | **1.74** | 6.7 |
| With 4 MiB for a watch stream, not 1 | 35; 38 | 20; 27 | 92; 60 | **1.44** | 7.4 |
| The same again | 34; 38 | 20; 25 | 80; 60 | **1.47** | 6.7 |

That is about 760 B for a steady write, with the log. No answer was wrong, and **no run was held:** the returning replica's watchers miss the gate of 1 s, as they do with encrypted values. Every other gate passed.
The larger stream gained nothing clear, and was not kept. No run without differences was made on that machine, and none at 500,000.

**Processor time,** in `BenchmarkFleet` on three cores of a busy machine. With encrypted values a write took 11.4, 10.8 and 11.5 µs on 44ca64ae, and 11.7, 11.8 and 12.5 on c79eb964, in turns. A profile puts 2% on the attempt.
Real values take 19 to 21 µs, in other runs. So differences spend the processor to spare the disk, most of it beside the applier.

## Wrong guesses, and what was found

- **That one put in a request was enough.** A base needs a place after its revision's changes, which is known at once only for a single put. But the benchmark ages its file with transactions of 100, so no key had a base when the traffic began.
  Batching clients would have fared the same. The place is now the number of operations plus the put's own.
- **Then the file still took 65 MB/s.** The aged values had no time in their stamps, so the first write of each key in a run changed bytes of its base. That was the benchmark's fault, and shows the worst case: one whole write for each key, as before.
  With that mended, almost no write makes a base, and the file still takes 62 MB/s in the run's first seconds. The profile shows the cleaner moving extents down after the ageing, which it does at 40 MiB/s.
- **That previous values would be free.** The applier has the old value at hand, and gives each event the way back to it. But a watcher of everything fills its stream for a moment all the time, and its events then came from the file: 4.1 of the hub's 4.4 s in 10.
  The hub now keeps the last 32 MB of events while anyone is behind.
- **Release 5 exported a backup with differences without a word,** as keys with no name. The form was first marked by a key's length of zero. It is now a length that is too large, so that release refuses. The file's own format has risen since, too.
- **Scans of the history** would have read a base for each event that they pass over. `state.Skim` expands only those that are encoded.

## Tests

One property test applies a log as whole commands at version 5, as rewrites, and as rewrites with drafts made on older states. Replies, events, work, quotas and hashes must agree, and the last two must have equal records.
Torture, the simulator and the crash points now write values that resemble each other. The simulator finds both planted bugs (`base-goes-early`, `rewrite-changes-nothing`) in its first seed.

Of 100 further seeds, 96 passed and none gave a wrong answer. Three waited for an operator after `accept`, and the two of those that were tried fail without this change too. One took a write 11 ms late, and passed nine more runs.

## A bound on the ratio

Limits go by stored bytes, and [much work by whole values](../../bugs/counting-space/a-stored-byte-stands-for-thousands.md). A value of over 64 KiB is never a difference, so the worst case is just under that.

| Option | Outcome |
|---|---|
| The quota counts history at its whole size | Not built. The manual's formula goes by the file's growth, so a quota that was sized by it would lose its retention. It also needs a count that survives starts and swaps |
| Hash a difference without expanding it, by combining checksums of its runs | Not built. It needs another hash for each cluster version, and helps only audits and restores |
| The log weighs rewrites whole | Not built. It needs a new form of its summaries, and helps only replays |
| Every 32nd version is stored whole | Not built. A value that changes more at just that version escapes it |
| **A difference holds a 32nd of its value itself** (`difference/ratio.go`) | Chosen. One rule bounds every use, with no new format, hash or count |

The rule cuts the end off the base, or off a rewrite's runs. A heartbeat of 575 B already holds more than its share, and is unchanged. Records must be equal on all replicas, so the file follows the rule only from cluster version 7.
A partial replica does not follow it: its history is part of a bounded one, and it must be no larger than an upstream of either kind.

Three voters and a partial replica on two cores, after 48,000 rewrites of eight values of 60 KB, which is 2.9 GB. One run each:

| | Before | With the rule | Seconds for each 100 MiB of file: before; now |
|---|---|---|---|
| File in use; log; backup, MiB | 4; 2.6; 6 | 90; 87; 91 | |
| A voter that was away catches up | 4.8 s | 1.1 s | |
| Hashing the history, as an audit does | 0.7 s | 0.7 s | 17; 0.8 |
| A restore | 0.7 s | 0.9 s | 17; 1.0 |
| An export, of 2.8 GB | 7.9 s | 7.4 s | 200; 8 |
| A watcher from the first revision | 4.7 s | 5.1 s | 120; 6 |
| A new partial replica, whose file has 4 MiB | 6.7 s | 5.4 s | 170; 6 |

So the same history is no cheaper to read. What changes is how much of it a quota or a log can hold. Memory was never at fault: no replica passed 302 MiB, nor an export 118.
An export can still be 32 times its backup. A ratio of 16 would halve that, but would begin to cost ordinary objects of 1 KB.

## Packing records was not built

Whole values and bases are about 250 of the 410 B of records in the 10 GB file (an estimate). No dictionary may hold clients' values, so each would be packed alone:

| The benchmark's real values, one core | Left of a heartbeat; of an object | µs to pack an object; to unpack it |
|---|---|---|
| S2 | 0.80; 0.68 | 2.7; 1.0 |
| Zstandard, fastest | 0.64; 0.57 | 18; 7.4 |

S2 would save about 75 B of a write and 30% of the live file, which would shorten a swap. But every write and read would unpack a base, reads of records are already the largest cost, and the library's output would decide what a swap can reuse.
The must is met without it. It is the next step toward 700 B.

## What stands in the way

- **Two reads of the file for each write on every replica,** at 4 to 5 µs each, of which the system call is 2. Keeping heartbeats' last records and bases in memory would spare over half, for about 150 MB at 250,000 machines.
- **An event from the file takes two reads too,** where it took one. That is what a returning replica's watchers wait for.
- **A plain put still goes to the log whole.** It could be a rewrite, sent again whole if the key has changed meanwhile. The refusal and the second try exist already.
