# One row for each method

**Status:** current.

Each handler had to remember its own checks. A review counted root checks in 12 places, rate limits and fairness in 9, the memory claim in 5 and the log of calls in 11.
Six more functions kept lists of methods or of request types, and a new call took whatever their defaults were: the guard's list, for one, left any unknown write out of the rate limits.
Only the tests that walk every method held this together, and many new calls were planned.

Now `api/methods.go` has a row for each method, and a method with no row stops the start. [Calls](../../../internal/api/README.md) describes it.

## Where the row is applied

Only the last option was built. The others lost on reading.

| Option | Verdict |
|---|---|
| A gRPC interceptor, as first planned | A handler has to call it. The generated ones do, but none of Swapline's own did, so a forgetful one would be open to anyone. It costs two allocations a call, and streams need a second kind |
| Everything when the headers arrive | That runs on the poller, and a check of root may wait for a peer. It would also change the order of refusals: a bad peer URL is reported before a missing login |
| A wrapper around each handler at its registration | The same hole as the interceptor, if it waits for the decoded request. The same change of order, if it does not |
| **As the last step of decoding** | Kept. No handler gets a request without it, on a stream or through the gateway. The call points to its row, so there is no look-up |

Rows are written without field names, so a row that lacks a column does not compile. With names, a forgotten column would have been a silent default again.

## What did not fit

The plan was one check in one place. The order of refusals allows two: availability before the request is read, and the rest after.

- **The rate of writes** is counted after the guard's screening, since a denied write must count against nobody. The row only says whether it counts. That replaced the guard's list of types.
- **Observe** counts its read after it has found memory, and still does that itself.
- **Five methods check their own callers.** A region's order may bring a password. An upgrade first needs a current file. A migration's status is open, and its other orders are not. Their rows say `byHandler`, so they can be found.
- **The memory claim** has no column. The gRPC server charges every request, and `query` and `write` charge replies. Handlers that hold more, such as a backup, still claim it themselves.
- **Some requests are validated before their callers are checked,** and others after. Nothing needs that difference, but keeping it was cheaper than showing that no client depends on it. Hence the rows' `precheck`.

Writing out the table found no method that lacked a check. One error changed: when RevisionAt's check of its caller fails with an internal error, that is now Unavailable, as for every other call.
The review expected to save 100 lines. The code grew by about 400, most of it the table and the explanation of its columns.

## Cost

One voter on one core, no users, 256 callers on four connections, 10,000 keys of 256 B. The machine was busy with other tests, so the runs differ more than the versions do.
Each cell is the server's µs of CPU for one request, in three runs of old and new in turn.

| Request | Before | After | Allocations, before and after |
|---|---|---|---|
| Put, inline | 16.7, 19.0, 18.8 | 17.7, 18.5, 18.3 | 12.9 to 13.0 for both |
| Linearizable read of one key, inline | 9.3, 10.8, 9.8 | 9.1, 10.0, 9.6 | 4.6 to 4.7, and 4.6 |
| Txn that reads one key, through the door | 25.3, 29.3, 26.7 | 30.1, 27.2, 27.0 | 49.0 to 50.3, and 49.1 to 50.3 |

No difference shows. A Txn now walks its operations up to three times to see whether it only reads, where it did so once. Large ones were not timed.

## Refusals and retries

"Too many requests" was returned from over 20 places, and its text cannot change, since clients match on it. `refusal.TooMany` now counts each under a reason.

| Option | Verdict |
|---|---|
| An error that carries its reason, counted when the call ends | The reason is lost when a refusal comes back from the leader as a status |
| A counter from each replica's registry | A dozen constructors would take one, the state machine's among them |
| **Counters of the process** | Kept. A refusal counts where it was decided. Replicas that share a process, as in the simulator, share the counts |

The gRPC server's own refusals keep their encoded status and `grpc_server_shed_total`.

Seven loops in `api` that tried, slept and tried again are now `retry` with a named policy, at the same times. The two in a drain and a stop are left: they sleep first, and retry nothing.

This change was timed apart, in the same way. A put took 16.7, 17.2 and 16.4 µs before, and 15.0, 17.3 and 17.3 after. A read took 9.6, 9.4 and 9.1, and then 9.0, 8.5 and 9.4.
One run of the new build made 18,000 puts a second, where the other five made 40,000 to 48,000. Its CPU for each put was as usual. The disk was shared, but the cause was not looked for.
