# Review of the changed tests

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A fault test may be replaced only by one as strict. So a model that had written none of the changes read every test, checker and gate that changed after a8a9fc5, and each new one that was narrowed after a failure.

## Loosened, and restored

| What | How it was looser | Now |
|---|---|---|
| The benchmark's writes, in every scene | One whose stream the server shed was sent again for up to its deadline. So it passed "no healthy replica refuses a write" | It is a refusal. Only one that crosses a GOAWAY is sent again, and once |
| "No read waits over 500 ms" | It skipped every replica that a failure struck, even one that was only cut off, where the limit is promised | It skips only frozen ones. The longest was 377 ms with the leader cut off in a swap, and 26 ms with its disk hung, in one small run each |
| "No new connection waits over 500 ms" | Off whenever clients ping | It skips only frozen replicas |
| "No watch falls behind the history" | Off in every sudden failure | It excuses only a watch whose own replica failed, and which has heard no event since |
| A fleet's p99 gates after a killed leader or a power cut | Off | They hold from the end of the promised pause. The old ones covered the pause too, which the promise itself contradicts |
| `TestLargeWaitingWritesGetNoSmallOneRefused` | The flood had one connection, so the new limit for each connection was enough | It also floods from many. It passes |
| `TestRevertedVoterThatWasGivenMembersGivesWayToTheThirdRelease` | It gave the voter two members in place of one | Both. It passes |

The p99 gates stay off for a leader that is cut off in a swap. It keeps its clients and must refuse them, so no server could pass.

## Bugs whose rows had gone, though a part was left

Each has a row again, and a test that was seen to show it.

| Left | Seen |
|---|---|
| A large list behind thousands at a lagging replica. Its test had been replaced by one of small lists | 1.55 s |
| A scan while every halting peer is silent | Refused after 1.49 s |
| A login in an old leader's long write, with no session to borrow | No token for a whole TTL |
| A flood through followers, below cluster version 4 | Other clients are refused |
| An unread huge reply that gets no file | Others cannot be built |
| A swapping replica's write with a reply of 1 MiB, when the leader dies | It ends unknown, at a survivor |

## Accepted

| Change | Why it is as strict |
|---|---|
| Expected failures that became ordinary tests | Their loads and limits are the same. The login's first waits for the old leader's reserve, and the case without one is listed above |
| The narrowing of a role counts checks, and not time | The same quarter, and it also checks who hears what |
| `TestStepsYieldToQueuingKeepAlivesButGoOn` is gone | So is its mechanism. The starved leader's test holds the promise |
| A new leader's patience is 3/4 of the timeout | The product changed, and it is still an equality |
| Tests with slowed links ask for whole files | That keeps their transfers as long as they were. So only torture, crash points, the simulator and a few scenarios put the default transfer under faults |
| The simulator waits until each replica has applied a compaction | That is a precondition, and the assertion is the same |
| Seeds now also draw zones and a backlog limit, and end with two more faults | The earlier draws are the same |
| Timed failures begin 3 s after the last fault, and fates are judged only for writes that began after theirs | The promises are for one failure. The checker leaves out a write that reaches its client's deadline, but the benchmark and the scenarios count those |
| A lease that the load generator left for a whole TTL is not "lost" | Such a run fails another gate |
| Half of torture's racing leases are also renewed at their start | The rest race as before, and `expiry-ignores-renewal` is still found |
| Node's resend test denies the replica descriptors | It keeps memory short, now that a large reply goes to a file |
| The promise on a lost last batch has a window of 250 ms | [The design](../decisions/storage/one-sync.md) allows that only where the rule on proving a disk covers it. The old test is unchanged |

The three fleets' rates, sizes and limits are unchanged. The generator now has no more workers than cores, where `direct` had nine on eight.

## Also run

The 82 cases that reproduce earlier bugs were run at 9370245, and 77 passed as they are. Two show what they showed before: denied writes enter the log, and a flooding user slows others.
Two pass once their revert takes the counter too. One asks a read replica for the voters, which `MemberList` no longer gives there; it passes when it asks a voter, or `swapline status`.

The planted bugs `watchers-skip-swap` and `hub-not-told` were fitted to the new code, and seed 1 finds each.
The other 33 were found too under the changed seeds, by seed 22 at the latest.
