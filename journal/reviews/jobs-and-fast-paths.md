# Jobs and fast paths

**Status:** current as a record of ee07c37f.

A model made two passes by reading. It read all of package `state` itself. Elsewhere it searched for that package's callers, and for narrowing conversions,
shifts and size limits, and read the places named below. A test in a row was matched by its name or text, and not rerun unless it is new. A dash means that none was identified.

No reader or command sees a part of a job, and no fast path gives another answer. [One batch could outgrow its call](../bugs/shared-queues/keep-alives-outgrow-a-call.md), which is fixed.

## Who can meet a job

A [job](../decisions/writes/jobs.md) writes past the mark, and one step shows it all. An expiry and a role's deletion show first, and reads make up the rest.
An expiry of several leases shows each lease whole, in a revision of its own, as one entry does. "Steps" is `TestStepsEqualOneEntry`.

| Reader or command | Why it sees all or none | Test |
|---|---|---|
| One key, with or without a goroutine | `keyspace.get` goes back to the mark, and drops a key of the expiring lease | Steps |
| Ranges, sorted ones, read-only transactions | `walk` does the same for each key | Steps, `TestNobodySeesHalfOfAJob` |
| Small lists, scans, `RangeStream` | `eachSized` does too, and takes the size from the version that it went back to. A cursor names its revision | Steps, for scans |
| Counts | `countBack` takes off hidden changes, or an expiry's unwritten deletions | Steps |
| Remembered counts of pages | They come from `walk`, and a shown revision never changes | `TestPagesCountExactlyWhateverIsRemembered` |
| `NewestBytes` | It goes back to the mark. In an expiry it may be too high, which only makes the read a scan | Steps |
| An earlier write's reply, and its recipe | It reads up to its own place. Later records come off its counts | `TestRepliesAreReadAlikeAtEveryStepOfALaterJob` |
| Live watchers | A step has no events. The one that shows sends them to the history | Steps |
| Catch-up, tails, excerpts, recent keys | `records` stops at the mark, and makes up unwritten deletions at their final places | Steps, for `History` and `RestOfRevision` |
| Previous values | A made-up deletion has no link, so the key is read one revision earlier | - |
| A lease's keys, the list of leases, rights to a lease | Parked removals count until the job shows, and additions after. A revocation drops its lease in the step that shows | Steps |
| Users, roles and permissions | Loading a user drops the deleted role. The scans take only names, but for the export's, which meets no job | Steps |
| `HashKV`, sampled hashes, `HashWithin` | They go through `records` or `walk` | Steps, for `HashKV` |
| `Hash`: audits, a seed's contents | It takes in the job's cursor on purpose. That is equal at one index | Steps |
| The list of quotas | It is refused during a job, and the server asks again | `TestQuotaListShowsNoPartOfAJob` |
| Trying a suspect write | It gives no verdict on quotas during a job, so the log decides | - |
| The metric of keys, the space alarm | The metric keeps its last value, and the alarm is decided afterwards | - |
| Untaken turns of locks | It uses `Query`, and no turn lapses in a job | `TestATurnDoesNotAgeWhileAJobKeepsItFromBeingTaken` |
| The sweep | It stays at or below the floor, which cannot move, and keeps an index entry that has changed since | Steps |
| `Work`, `Expansion`, `Expiries`, `Plan` | They may see a part, but only size entries and steps | Steps, for `Plan` |
| Partial replicas | They get no hidden change, and leap at the step that shows. An expiry's revision comes from `records`. A deleted role's marker is a common entry | - |
| Restart, swap, defragmentation | The job is in the file. A swap past its end leaves the outcome to a peer, or unknown | Steps, `TestSwapPastAJobsEndLeavesItsOutcomeUnknown` |
| Restore, export, a backup's status | Each finishes the job in a copy first | `TestRestoreFinishesAJob`, `TestExportFinishesAJob` |
| Restore from an archive | It finishes the job, or stops before its first entry if that would pass the wanted revision | `TestABaseWithAJobInItRestoresNoLaterRevisionThanWasAskedFor` |
| Founding after `accept` or a promotion | `Applier.Found` finishes the job before it moves the revision | `TestFoundingFinishesAJob` |
| Put, deletion, transaction, revocation, expiry, withdrawal, changes of users and roles | `admit` refuses each with no effect, and it is proposed again | `TestWhatMayComeBetweenSteps`, `TestAWriteThatSlippedBehindAJobIsProposedAgainAfterIt` |
| Compaction, spending and skipping revisions | The same | - |
| Alarms, changes of quotas | The same from version 5. Before, the leader keeps them out of the log | `TestAlarmsAndQuotasWaitForAJobFromVersion5`, `TestAlarmsAndQuotasStayOutOfTheLogDuringAJob` |
| Grant | It changes no key, and counts as before a hidden job. It waits if its ID is the expiring one | - |
| Keep-alive | It goes by `attachedKeys`, and neither uses nor makes a note in a job | `TestAKeyThatAJobAttachesCountsForRenewalsOnceItShows`, `TestKeepAliveComesBeforeARevocationAndAfterAnExpiry` |
| The forecast of keep-alives | An unapplied step stops every forecast | - |
| Stamps and holds of leases | An expiry checks both in the task that ends each lease | - |
| Logins and reports of sessions | A job is authorised once, at its first entry | - |
| A raise of the version | It changes how later steps divide the work, at one index on every replica, and not what they write | - |
| Members, regions, enrolment, the store's name, a held version, epochs, markers | They touch no key, lease or user. A change of members can only clear an alarm | - |
| Migration and its copies | None begins during a job, and a mirror refuses whatever could become one | - |

## Fast paths and packed fields

Settings allow 32,768 operations and 10 MiB in a write. A message may have 512 KiB more, a key has at most 32,000 bytes, and a TTL 9,000,000,000 s.

| Place | Its room | Why that is enough | Test |
|---|---|---|---|
| `Plain` replies | 255 puts | More get the general reply. The fourth release's overrun is mended | `TestTransactionOfManyPutsNamesItsBranchAndAnswersEach`, `TestAFollowerMendsTheFourthReleasesReplyToManyPuts` |
| Simple writes | 16 parts, field numbers to 15 | Anything else is declined, and so is every write under a lower limit | `FuzzSimple`, `TestOneReplicasLimitsBindOnlyItsClients` |
| `requestDecoder`, `DecodeRange` | 128 operations, known fields | The rest goes to the next decoder | `TestTheDecoderAgreesWithProtobuf`, `TestARangeDecodesAsProtobufDoes` |
| `decodeNested` | 1,000 levels | Protobuf's decoder takes the rest | `TestNestedTransactionsDecodeAsProtobufDoes` |
| `ScreenTxn` | `int` | It uses the replica's own limit | `TestScreenAgreesWithValidate` |
| Encoded replies and events | Varints | Nothing is narrowed | `TestARangeReplyEncodesAsProtobufDoes` |
| Quick read of a key | 120 KiB | A larger one becomes a scan, whose piece may have 256 MiB | `TestSettableLimitsAgainstEtcd` |
| Small list | 32 KiB, 512 entries | A larger one becomes a scan | `TestASmallListEqualsTheRangeAndALargeOneIsDeclined` |
| A branch's counts, bookmarks, the check for duplicates | 31 bits | 10 MiB hold at most 5.3 million parts | `TestStepsEndAlikeWithABookmarkAndWithout` |
| A place in a revision; running counts | 32 and 31 bits | Not checked. It takes over two billion keys in one request's ranges | - |
| A key's weight | 32 bits | It is one key and value | - |
| Keys in the file | 32,768 bytes | A parked key has 17 bytes before it | - |
| Links of a version | 24 | The level is capped, and a longer history only takes more hops | - |
| A run of leases | 8 entries each | The rest are looked up | `TestLeasesEndInOneRunAsTheyDoOneByOne` |
| A command's kind and flags | A byte each | The highest kind is 108, so a result can read it as a varint. Six flags have a bit each | `TestCommandFormat`, `FuzzResult` |
| A stamp's length | 63 bytes | It has at most 34 | - |
| A forwarded command's length | 28 bits | That is 256 MiB | `TestOneReplicasLimitsBindOnlyItsClients` |
| A call with writes | 16 MiB | It has 4 MiB of them, or one | The same |
| A call with keep-alives | 16 MiB | **It was not:** the batch could have twice that. It now goes in parts | `TestABatchWithManyCredentialsFitsTheCallsBetweenReplicas` |
| A call for outside watchers | 16 MiB | Their spans are widened until they fit 1 MiB | - |
| A frame between replicas | 64 MiB | A feed's has 1 MiB of entries, or one. A leap of over 16 MiB becomes a new file | - |
| Compression, in the log and to peers | 2 MiB | More goes as it is | - |
| Offsets in an excerpt | 31 bits | It ends at about 32 MiB. An event with its previous value has about 20 | - |
| A holder's TTL and period | 16 bits of s, 32 of ms | A longer lease counts for no machine. The period lasts 49 days | - |
| A lease's deadline | 63 bits of ns | The sum is capped | - |
| The memo, notes | 23 bytes for a memo | A longer value is not kept, and a write drops either | `TestRecallAgreesWithGetThroughFlushesDroppedBatchesAndSwaps`, `TestNotesStayTrueThroughFlushesDroppedBatchesAndSwaps` |
| Previews, glances | 31 bits | Each compares the whole key, and otherwise makes the usual lookup | `TestAPreviewNeverHidesAChange`, `TestAGlanceReadsWhatItsViewDoesInAnyOrder` |
| The overlay's tree and gains | 4 and 8 bits | There are 15 slots or 24 children, and a key's gain is from -1 to 1 | `TestAKeyTreeKeepsItsKeysInOrder` |
| A page's offsets and hash index | 16 bits | A larger page has wide offsets, and one with too many keys no index | `FuzzPages` |
| The counter outside the disk | 48 bits | It counts syncs, so no restore or bump raises it | - |
| HTTP/2 frames, headers, a call's head | 24 bits, 64 KiB, 8 bits | Frames have 16 KiB, a longer header is refused, and a head has 127 bytes | `FuzzHeaders` |

**A lead, not tried.** A value copied from etcd can be larger than any setting here allows. A partial replica refuses the tail of an outside event of over 32 MiB.

## Whether the tests vary the settings

The comparison with etcd did not. `TestSettableLimitsAgainstEtcd` now gives both stores 2 operations and 2 KiB, and then 2,048 and 10 MiB. It takes either branch
around 16, 128, 255 and the limit, and then makes random requests. It passed eight runs of eight, and failed with the guard on 255 puts taken out.
It leaves out the last 100 bytes under the limit, since etcd counts a header of its own. Its first form timed out, so replies that are equal now skip the diff.

The simulator and the torture runs draw `--max-txn-ops` from 128, 512 and 32,768. Neither varies `--max-request-bytes`.
