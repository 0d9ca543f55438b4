# One loop in the client

**Status:** current.

## The problem

Calls, streams and downloads each decided on retries, strikes, overload and logins, and they disagreed. [Most of the client's bugs](../../bugs/own-client/README.md) came from that, or from taking an answer for more than it proves.

## The design

`client/attempt.go` has the one loop. Each attempt is *weighed*, which says what it shows of its link. One that has failed is *judged*, which says whether another follows.

| Outcome | For its link |
|---|---|
| A write, a linearizable read or a renewal is answered | A proof, which clears its strikes |
| Any other answer, or a refusal | Nothing |
| A passing error, a hedge that wins, or a caller who gives up after 100 ms | A strike, unless there has been a proof since the attempt began |

**One counter for dials, hedges and repeats was not built.** Repeats in an overload would spend what the client needs to leave a dark replica. A quiet client earns too little to pay for one dial. And the manual promises a share of its own for reads' hedges, and for repeats.
So those two keep their allowances, which downloads now use too, and dials have one pace (`pool.awaitRound`) in place of two counters.

## A congested network

One machine ran three voters with TLS, and 600 clients in one process. Each client held a lease of 20 s and a quiet watch, and made a call every 3 s with a deadline of 5 s. All their traffic shared one class of `tc`, with a queue of 500 packets.
Its rate fell from 5 Mbit/s to 0.8 for 40 s. That is less than either fleet needs: ours takes 1.04 Mbit/s, and etcd's clients 0.90. Those had one endpoint each, and pings every 10 s. Others were using the machine.

| Client | Runs | Dials in the 40 s | Handshakes | Calls that failed 10 to 20 s after it | Leases left of 600 |
|---|---|---|---|---|---|
| etcd's | 3 | 463 to 500 | 223 to 254 | 0 | 391 to 399 |
| Release 6 | 3 | 8,756 to 8,851 | 1,025 to 1,165 | 515 to 533 | 225 to 266 |
| Patient once pings to two replicas were slow | 1 | 8,764 | Not counted | 484 | 194 |
| That, and no handshake after a slow dial if the link in use is as slow | 1 | 6,591 | 1,085 | 0 | 272 |
| That, with a dial that hangs counted as slow, and a longer wait for the link in use | 3 | 2,484 to 2,818 | 413 to 650 | 0 or 1 | 348 to 368 |
| **That, with probes that wait four times the lag** | 3 | 2,601 to 2,673 | 664 to 723 | 0 | 377 to 381 |

**The first try passed the test on a virtual clock, and did nothing on the shaped link.** It learnt of the congestion from a handshake, and 600 handshakes are half a minute of that link. The evidence had to cost one packet.

With only 1.5 Mbit/s afterwards, etcd's clients had recovered after 20 s. Ours still filled the link after 60 s, with a ping for each late answer. Waiting four times the lag before a probe, and not once, ended that after about 40 s. One run each.
With [the last fix](../../bugs/own-client/stall-leaves-patience-behind.md), three such runs recovered after about 40 s and left 345 to 347 leases, where etcd's clients had left 362.

**What is left.** Ours still dial more than etcd's, though most dials end at their first packet. They need 16% more in a steady state, probably for their requests for progress and their anchors.
So at 1.0 Mbit/s ours were overloaded and lost over a quarter of their leases, and etcd's lost none. At 1.2 neither failed a call. The benchmark's lean copy of the client has none of these changes.

## What it costs

`BenchmarkACall`, three runs of each in turn, on a busy machine. The times differ by about as much as the runs do.

| | Release 6 | Now |
|---|---|---|
| A read | 191 to 258 µs, 105 to 109 allocations | 215 to 231 µs, 109 |
| A put | 0.91 to 1.19 ms, 106 or 107 | 1.11 to 1.27 ms, 110 |
