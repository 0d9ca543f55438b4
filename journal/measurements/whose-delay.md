# Whose delay it is: crowds, logins, TLS and overloads

**Status:** current, for the builds that it names.

Unless it says otherwise, a figure is from one run with the replicas on 24 cores and the load on 8. No run had a wrong answer or lost a lease.

## The problem

In the `crowd` scene the longest read took 1.3 to 5 s, while the load generator was 0.6 to 3.2 s late. So nobody could say what the servers did. Logins, recovery from an overload and the fleets under TLS had not been measured.

## The generator

With 20,000 readers that never pause, whichever side is slower is full, so cheaper calls cannot empty the generator's cores. Only its stalls can be cut.

| Change (13b7b75) | Why |
|---|---|
| A *bystander* outside the workers reads from each replica every 20 ms | Its wait has none of the workers' |
| A worker's heap stays within the memory that it has touched, and a reply is not copied | Page faults were 12% of a worker's time, and copies 5%. First touches in a virtual machine probably made the stalls of seconds |
| Dials and TLS handshakes run on the loop, in the time that calls leave | A worker dialled thousands of clients without reading a reply |

They were measured together, on builds that also have other work on the server.

| `crowd --data 2GB` | Longest read, steady and swap | The bystander's, in the swap | The generator's lag in the swap, p99 | Refused |
|---|---|---|---|---|
| eadf1a9, while the host kept 1.9 processors waiting | 474, 341 ms | | 78 ms | 0 |
| After | 334, 350 ms | 190 ms | 35 ms | 0 |
| After | 287, 329 ms | 200 ms | 14 ms | Not noted |
| After, while the host kept 0.6 waiting | 408, 406 ms | 136 ms | 78 ms | 0 |
| After, while the host kept 4.0 waiting | **1,310, 624 ms** | 268 ms | 70 ms | 3,842 |

A worker's lap alone reaches 170 to 220 ms, so eight cores cannot show 250 ms. Half of a worker's time is system calls.

**Cost.** A crowd now arrives only as fast as the workers' spare time allows, and the report shows that as their backlog. It was up to 0.1 s in the direct fleet, and 5 s under TLS.

## Logins

40,000 clients reconnected and logged in as 200 users, whose passwords no replica had seen. Each of five replicas hashed on 12 of the 24 shared cores. A read's median was 98 ms and the longest 524 ms, while the host kept 3.6 processors waiting.
A hash cannot give way once begun. So three quarters of the slots now close while reads wait over 6 ms, and open again one by one.

| 14,000 clients as 70 users, and five replicas on nine cores. Two alternating pairs | Read p50 | p99 | Longest | Longest wait for a connection | Last login |
|---|---|---|---|---|---|
| Before | 44, 29 ms | 246, 250 ms | 353, 345 ms | 587, 513 ms | 4.6, 3.9 s |
| After | 12, 14 ms | 74, 80 ms | 169, 129 ms | 216, 149 ms | 4.7, 4.9 s |

With all 40,000 and 200 users, one later run beside other work had a longest read of 352 ms, and a median of 7 ms. The last login took 6.8 s. A new connection waited up to 1.8 s, which fails that gate.

Threads at a low priority were not tried: one that is starved holds up every collection.

## Letting a crowd in slowly: not kept

1dd1d05f accepted 500 connections a second while reads waited over 6 ms. 10,000 clients reconnected to three replicas on four cores, in three alternating pairs:

| | Read p99 | Longest wait for a connection |
|---|---|---|
| At full speed | 86, 90, 84 ms | 218, 306, 435 ms |
| Paced | 59, 78, 70 ms | 519, 589, 551 ms |
| TLS, at full speed | 96, 82, 102 ms | 2.4, 2.5, 2.5 s |
| TLS, paced | 115, 98, 96 ms | 2.9, 2.6, 2.2 s |

It traded a fifth of one figure for a broken limit on another. In a swap of the direct fleet its effect was within the noise.

## The fleets

| Fleet | Machines | Read p99, steady and after the return | Held | Processors that the host kept waiting |
|---|---|---|---|---|
| Direct | 250,000 | 10, 44 ms | Yes | |
| Direct, beside other work on three cores | 250,000 | 14, 34 ms | Yes | |
| Direct, a later build | 250,000 | 8, 15 ms | Yes | |
| Direct | 300,000 | 18, 72 ms | No | 1.9 |
| Direct, paced | 300,000 | 12, 43 ms | Yes | |
| Direct | 350,000 | 23, 100 ms | No | |
| Direct, TLS and a token | 250,000 | 25, 242 ms | No | |
| The same; and paced | 190,000 | 19, 168 ms; 14, 119 ms | No | 2.4; 1.7 |
| Proxied, TLS and a token | 250,000 | 25, 39 ms | Every latency. 100,000 watches were cancelled, probably since `--steady 6s` made the outage outlast the history | |
| Kubernetes, TLS and a token | 250,000 | 9, 16 ms | No: 1.5% of events were over 1 s late | |

The direct fleet's late reads come in the first half second after the return, and where a collection or a broadcast meets the reconnecting clients. Each of those takes two or three cores for a moment.

**TLS costs the direct fleet more than a quarter.** A handshake takes a replica 400 µs, of which 220 are the key exchange. 10,000 a second are four cores, however few the machines.
Leaving out the post-quantum half would save about 120 µs, and weaken it. [Later runs](fleets-under-tls.md) held the other two fleets at 190,000.

## Overload

`--fault overload` multiplied the rates for 6 s. Three replicas had 6,000 connections.

| Cores; steady reads and writes a second | Times | Linearizable reads, writes and keep-alives served, against the steady rate | Longest read | Recovery |
|---|---|---|---|---|
| 3; 30,000 and 3,000 | 2 | 200, 202, 200% | 141 ms | At once |
| | 5 | 485, 211, 498% | **674 ms** | 0.5 s |
| 2; 25,000 and 2,500, which was already a little over what they hold | 2 | 199, 147, 200% | 491 ms | 3.3 s |
| | 5 | 343, 150, 418% | **1.59 s** | 2.3 s |

## Three known issues

- **A list behind thousands** waited up to 3 s, and then went on without a turn. It is now refused after 200 ms. A client that does not retry loses an answer that would have come late.
- **A sorted list with no room on the disk** kept the one place for large replies. Up to 1 GiB of built replies now step aside, and the next gets what they leave of half the memory limit. Past that, one keeps the place as before.
- **Halting peers that all go silent** stays open. At 500 ms they look the same as links that deliver in bursts, over which [refusing made lists take 7 to 33 s](../bugs/slow-or-silent-peers/silent-peer-delays-a-list.md).
