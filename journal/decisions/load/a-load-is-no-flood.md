# A load is no flood

**Status:** current. It replaces the pardon of [containing a client](containing-a-client.md#a-load-is-no-flood).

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
| **A credit of twice the user's usual writes under way, once its pile has grown twice over** | Chosen |

The pile is first measured 50 ms into the wait, when a flood's writes have all arrived. Only a load can add three quarters as much again.
The credit is one user's and lasts a minute. It doubles if the pile grows under it, and is lost if 2,048 does not help twice in a row.

| In the model | Before | After |
|---|---|---|
| A load at 60% of the capacity: p95; longest | Refused | 21; 125 ms |
| The same, 5 s after an overload | Refused | Under 25 ms |
| Another user's median beside a flood of 3,000, with commits of 2, 20 and 80 ms | Within its test's limits | 4.9, 41 and 162 ms |
| The same, where the flood follows a load that took 21 ms | Within 14 ms | 55 ms, for up to a minute |

The last row is the price. An open overload also passes for about a second in every ten, with up to 2,048 writes under way.
