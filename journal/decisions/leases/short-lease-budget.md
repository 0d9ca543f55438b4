# A short lease's keep-alive goes by its holder's deadline

**Status:** current.

## The problem

[One route and one verdict](../failover/one-route-one-verdict.md) left two ways to lose a lease of 3 s: at a distant read replica whose upstream went silent, and at a sick first endpoint on a busy machine.

Counting losses hid how close every run was. etcd's Go client looks at its deadlines once a second, so an answer that is 50 ms late loses the lease one time in twenty.
So a traced copy recorded every send and answer of every holder, and every call, relay and verdict of every replica. The measure is a run's **longest gap** between two answers for one lease. Over 3 s, the lease can be lost.
The client uses 1.5 s of that before it sends.

## What the traces showed

| Where | Timeline |
|---|---|
| The distant read replica | A commit took 730 ms. The standby was asked only once the straight way was overdue, so the answer came after 1,460 ms or more. The margin was about 10 ms, not the 200 that had been reckoned |
| Its standby | At that distance its own calls went to a relay too, and meanwhile it refused the read replica, by the rule against circles. Each refusal cost 290 ms |
| A muted leader | The verdict needs 400 ms in which the cluster serves, and those begin after the election. After one of 0.9 s, the holder was sent away at 1.27 s. This is probably the loss that had no trace |
| Any sick endpoint on busy cores | Twice the last commit's time is added to the verdict's 800 ms. One commit of 100 ms used up the margin |

Each limit asked whether the way was broken. None asked how long the holder could wait.

## The rule

A Go client's keep-alive for a lease of up to 5 s carries that time, and is meant to be answered 600 ms sooner.

- A relay is asked while its answer can still come by then. Such an early win does not make it the route, or a relay on a shorter path would keep it for good.
- A member sends the holder away while it can still renew elsewhere by then: after 400 ms for a TTL of 3 s. A wrong guess costs the client its pause, and its next stream is not hurried.
  That is not done in an election that the member can see, while most voters are late, if two commits would not fit, or to a holder that would have to log in again.
- A read replica is nobody's relay, so its standby takes its calls as it takes any read replica's.

Longest gaps, with ten copies of the first test or eight clusters of the second on four cores:

| | Before | After |
|---|---|---|
| The distant read replica | 2.84 to 3.11 s in 20 runs | 2.39 to 2.48 s in 40 |
| A sick first endpoint, in the six cases that make holders move | 2.35 to 2.99 s in 30 | 2.39 to 2.45 s in 23, and 2.67 s in one |

**Costs.** Where a commit takes over 450 ms, batches with a lease of 3 s are committed twice. If a voter's commits jump at once to between 0.6 and 0.8 s, the second try is up to 0.2 s late, where waiting would have done.
Read replicas have longer paths, so they send nobody away early. Their holders, and those with passwords, still move by the verdict.

## What failed

| Try | Outcome |
|---|---|
| No early relay while most voters are late | 3 of 30 runs lost a lease: a path that has just grown longer makes the voters late too. Now that holds only where commits should be quick |
| Send the client away when its next stream comes, with `REFUSED_STREAM`, in place of the timed absence | gRPC makes such a call again at once, and a test with a plain client passed. But etcd's client calls the stream's `Context`, which turns that off. 10 of 32 runs lost leases |
| Spare the streams that require a leader | The Go client's keep-alive streams all do, so nothing changed. Sitting out an election does what that was for |

So the absence is still timed, 175 ms to each side of the client's next try. By reckoning, a client that misses it and picks the sick endpoint again is now just in time at its third.
With sixteen clusters and a benchmark on four cores, most voters were late and the old code lost leases. That load was not run again.
