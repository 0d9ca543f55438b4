# After an outage, leases wait for clients to dial again

**Status:** current.

**Problem.** gRPC waits 1.6 times longer after each dial that fails, up to 120 s and a fifth. With the voters down for 130 s, over 140 of 150 machines lost leases of 30 s, half a minute after the voters' return. etcd loses them too.

**The rule.** The next dial comes within about 0.9 of the time that a client has been trying. So no lease from before an outage ends until the cluster has served for as long as the outage lasted, up to 144 s, plus 4 s (`lease/redial.go`).
That holds from 3 s of outage, and after any restart of all voters. The least wait, 7 s, also outlasts the 5 s for which Node's client shuns an endpoint.

| Weighed | Why not |
|---|---|
| Wait until nine in ten machines are back | After a blip, a fleet with a tenth dead would wait for minutes |
| Begin a replicated hold | It stops the clock, so a dead lease would last for the wait and then its TTL. Its end also makes the automatic hold forget the fleet |
| Cap the clients' pause in the manual | It helps only those who read it |

**How long was it?** A running member sees that itself. A restarted one needs the wall clock: each member sets the time of an empty file, `served`, once a second, with no sync.
A disk with no such file goes by its log's last write. A wrong clock costs a wait of up to 148 s, or shortens one to 7 s.
A member cannot tell an outage from its own absence, so it takes the leader's wait with [the leader's timers](borrowed-timers.md).

## What went wrong at first

A model-run tester found the first two within minutes.

| First version | Result | Now |
|---|---|---|
| A second outage during the wait counted from the start of the first | Served time added to the wait. With links down for 4 s now and then, waits grew to 8, 18, 34 and 55 s, and a dead lease of 5 s lived on after 110 s of service | Only unserved time adds, and service pays it off. A lease ends once it is overdue by the longest wait. That lease ends after 14 s of service |
| Every lease waited | After a night's stop, a new lease of 2 s lasted 148 s | One that is granted after the outage does not wait |
| A leader lent its wait before it had noticed that it served | By reading, that wiped out a follower's wait | It refuses until then |
| No wait without the file | A cluster that was killed in its first 400 ms, or stopped on release 5, got none | The log's time stands in |

A renewal does not end a lease's wait, though that was suggested. Keep-alives lie in the sockets of a paused replica, and are renewed when it wakes, long after their clients have hung up.

**Cost.** A lock whose holder died in an outage, or within the wait, fails over up to 148 s late. A timer grew by 8 bytes.

**Left.** A restore has no earlier file, so it needs its hold. A read replica that returns long after the voters begins no wait.

**Tests.** `TestLeaseWaitsForItsHolderToDialAfterARestartOfAllVoters`, `TestNodesShortLeaseOutlastsAnOutage`, and those of `lease/redial_test.go`.
