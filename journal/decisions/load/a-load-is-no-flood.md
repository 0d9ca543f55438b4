# A load is no flood

**Status:** replaced by [one queue for writes](one-queue-for-writes.md). It added to the pardon of [containing a client](containing-a-client.md#a-load-is-no-flood).

## The problem

The Kubernetes fleet at 250,000 machines missed its gate for write p99, in the waves and after a replica's return. The shared disk was 90% busy then, and got the blame.

A build that timed each stage showed otherwise. Clients saw writes of up to 526 ms, but none took over 130 ms from its batch to its reply, and no request to the disk waited long.
Reads were quick, and every watcher was late by just as much as the writes. For a second, one follower batched a third to three quarters of its usual writes, and then made up for them.
So the writes waited before their batch, at the gate for floods.

A user with 64 writes under way, which take over 10 ms for 200 ms, is suspect. The gate then bounds every user so that a write takes twice the least time that it has seen. On busy processors no fleet's rate fits that.
A load that piled up was pardoned, unless writes had been three times slower than their least, or the pile had reached 2,048. A wave meets the first condition, and the pile then meets the second.

The gate's model had no such case, since its writes were slow only in a queue. With writes that take 3 ms alone and 21 ms at 6,000 a second, it refused over 5% of a load at 60% of the capacity.
It also never recovered from an overload.

## Options

| Option | Verdict |
|---|---|
| Raise the 64 with the cluster's rate | It suits eight users with an eighth each. A real cluster has one user with nearly all, and stays suspect |
| Pardon every pile, for a second | [Tried before](containing-a-client.md#a-load-is-no-flood): a flood's writes leave their sockets once it is held back, which looks like a pile |
| Seek the bound at which the rate begins to fall | It needs no judgement of users, but cannot probe. Not built |
| A credit of twice the pile | In the model, a user whose load turned into a flood took others' writes to 140 ms |
| A smaller credit in place of the pardon, as soon as a pile has grown from 50 ms of writes to 90 | The model's load waited 125 ms at most. But beside a real flood of 3,000 puts, another user's median was 29 to 67 ms in four runs, against 5.6 and 7.2 before |
| **That credit beside the pardon, and only once 2,048 writes are waiting** | Chosen |

A trace of that flood showed why the quick test failed. Its client was the limit, so its writes came at an even 7,000 a second for each replica until all 1,000 were outstanding. For those 150 ms it *was* a load.
Only the end of a pile's growth tells the two apart, so the test must let a pile grow larger than a likely flood. Floods of under 2,048 writes at a replica are now treated just as before, unless a load has heaped up there in the last five minutes.

The credit is one user's: twice its usual writes under way. It doubles if the pile grows under it, and is lost if 2,048 does not help twice in a row.

| In the model | Before | After |
|---|---|---|
| A load of 6,000 a second, at 60% of the capacity | Over 5% refused | p75 21 ms, longest 387 |
| The same, 5 s after an overload | Refused | Under 25 ms |
| Another user's median beside a flood that follows such a load | Under 14 ms | Under 63 ms, which is three times the load's, for up to five minutes |

The last row is the price. An open overload also passes for a second or two in every ten, with up to 2,048 writes under way.

Beside the real flood of 3,000 puts, another user's median is now 7.0, 9.7 and 9.5 ms, in turns with 5.4, 7.0 and 7.6 for 286cadd5. The aim is under 12. The builds differ in their pacing too, so the cause of that gap is not known.
On a very busy machine, two earlier runs gave 15.5 and 20.3 ms, where a put alone took 4. The second missed the aim.

## A flood that earned a credit

A flood of over 2,048 writes grows like a load while its client gets going, and so earned a credit. Its pile then stood still, so it kept that credit for five minutes.
In the first remedy (2a237905), a pile that had not shrunk for 2 s under a credit counted as growing. The credit doubled to its largest and was then lost.
A shorter time was not tried, since it would also take the credit from a load in the middle of a wave.

| Another user's writes beside 6,000 puts of 4 KB, after the first 3 s; one run each | 286cadd5 | With credits | With this rule |
|---|---|---|---|
| Three replicas on two cores, which limit the flood: median | 4 ms | 72 to 103 ms | 4 ms |
| On four cores, where its client limits it: median, p90 | 3, 6 ms | 4 to 5, 35 to 51 ms | 3 to 4, 28 to 35 ms |

In the second row the cluster carries all that the client can send, so the flood still passes for a load. That is a known issue, with the first seconds. The rule was not run at full size.

A second reading found two faults in that rule, both shown in the model:

| Fault | Before | Now |
|---|---|---|
| A flood that had shrunk once was compared with its first height for ever, and kept its credit | Another user's write took 137 commits, 17 s on | 2 commits. A pile that has shrunk is measured anew |
| The doubling made a flood worse before it ended. That took `TestALoadThatTurnsIntoAFloodIsHeldBack` over its limit of 63 ms in a fifth of the runs | 59 to 66 ms, and 55 with no rule | 16 to 54 ms in 312 runs |

**Now a pile that stays within a sixteenth for 2 s has its credit cut to a quarter.** A load that is taken for a flood piles up again and earns it back, where the first rule locked it out for 10 s. This form was not run on real processes.

## Many equal users

On slow volumes, writes took 50 ms, and each of the fleet's eight users had 64 under way. One that then piled up alone waited long for its credit: 8% of two seconds' writes were late.
Holding back one of many equals spares nobody. So a user is no longer suspect if the others together get as many writes done in 25 ms. Eight equals are left alone until writes take 175 ms.

## At full size

Single runs of the fleet at 250,000 machines, through a swap. The builds differ in other work too, and the last two ran on other machines.

| | Write p99, steady; after the return |
|---|---|
| Before | 217; 352 ms, and 44; 336 ms |
| After | 92; 164 ms |
| After, with the disk in its slow mode until the return | 2.9 s; 250 ms |

## What is left

A load still waits once for as long as 2,048 of its writes take to come: 186 ms in a wave of 250,000 machines, and longer at lower rates.

## Wrong guesses

- **That a flood's writes all arrive within 50 ms once it is held back.** The model's do, having no client. It now has a slow one too.
