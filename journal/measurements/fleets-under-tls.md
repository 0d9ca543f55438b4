# The fleets with TLS and authentication

**Status:** current, for the builds that it names.

The aim was that both together cost at most a quarter of 250,000 machines, so 190,000 must be held. No fleet had been.
Unless it says otherwise, the replicas had 24 cores and the load 8. No swap had a wrong answer.

| Fleet, at 190,000 | Build | Read p99, steady and after the return | Held |
|---|---|---|---|
| Kubernetes | afa046f7 with the notes below | 6, 13 ms | Yes |
| | 5e5a5b35 | 12, 20 ms | Yes, barely: 0.91% of events were over 1 s late, and 1% may be |
| Proxied | Near a5da3349 with the notes, while the host kept 3.1 processors waiting | 14, 21 ms | Yes |
| Direct | afa046f7, beside other work | 13, 164 ms | No: 9.2% of reads were late, and 1% may be |
| | With the notes, traced, beside other work | 15, 82 ms | No |
| | 5e5a5b35, three runs on a quiet machine | 10, 58 ms; 10, 61 ms; 9, 70 ms | **No:** 1.7, 1.5 and 2.0%. Every other gate passed |

The first two fleets had been tried only at 250,000, so they may have been held at 190,000 before. The larger batches of 37461618 came after these runs.

## A keep-alive's permission check

Only a user who may write all of a lease's keys may renew it. Every replica's applier searched the file for those keys at each keep-alive: 10 µs, where [the renewal takes 2](../decisions/leases/cheap-keep-alives.md).
That was 5.6% of the direct fleet's CPU, and would be half a core of the one applier in the proxied fleet at 250,000.

The applier now notes which of the user's spans held the keys (`backend/notes.go`, 18897c71). A note says nothing about who may write those spans, so no change of users or roles has to drop it.
Any change to the lease's list of keys does. While a job runs, notes are not used, since a job parks keys elsewhere.

| Three voters on three cores, with 30,000 keep-alives a second, alternating | Keep-alive p50, ms | p99 | CPU a request, µs |
|---|---|---|---|
| Before | 14.3, 13.8, 12.3 | 50, 49, 61 | 85, 85, 83 |
| After; its third run was cut off | 5.1, 5.4 | 60, 33 | 81, 81 |

The CPU fell less than the profile promised, probably because quicker commits make smaller batches. The cost is about 25 bytes for each lease. A lease's first renewal after a start or a swap still searches.

## What gives way in the direct fleet

It is the servers. In a run with a read p99 of 164 ms after the return, the bystander's was 160 ms and the generator's lag 8 ms. Serializable reads were as late, so no round was at fault.

| At 190,000 machines, before that change | Cores |
|---|---|
| The steady load | 16.4 |
| While 6,000 clients a second reconnect, list and watch again. Handshakes are about 2.8 of the rise | 19 to 20 |
| While one of the six replicas also collects | 21 to 22, and no sample was over 22.3 |

A handshake takes 470 µs: 110 for ML-KEM, 100 for X25519, 40 to 65 for the signature, and the rest for hashing, allocating and system calls. It also leaves 50 KB of garbage.
So a replica collects every 1.8 s in those seconds, for half a second of CPU each time. Most late reads fell in a quarter second in which some replica collected and its memory grew by 10 to 35 MB.
In an execution trace, tasks of microseconds then showed as running for 15 to 30 ms. Their threads had lost their cores or waited for new pages; the trace cannot say which.

The reconnections do not scale with the machines. So a fleet that is a quarter smaller saves none of this.

## Remedies for the reconnecting clients

One cluster with 210,000 machines and no swap met the reconnecting third every 6.75 s, with a variant drawn for each turn. The figures are each turn's reads over 50 ms. About 6,000 would fail the gate.

| Variant | While the host kept 1.3 processors waiting | On a quiet host | A connection's p99, ms | Cores, quiet |
|---|---|---|---|---|
| As it is | 3,496; 5,160; 24,563; 9,477 | 1,465; 590; 2,623; 453; 354; 5,516 | 22-108 | 18.2 |
| One handshake at a time while reads wait 6 ms, for up to 250 ms | 4,790; 40,587; 4,102; 9,893 | | 81-376 | |
| That, and none while reads wait 12 ms | 12,850; 8,648; 6,662; 3,333 | | 311-401 | |
| That, and `GOMAXPROCS` kept at 6 | 4,870; 15,757; 8,744; 4,835 | | 172-376 | |
| `GOGC=200` | 13,842; 14,178; 10,145; 11,565 | | 90-286 | |
| Passes and batches twice as far apart | 2,193; 5,174; 10,158; 3,477 | 2,619; 1,412; 11,697; 0; 2,625; 11 | 17-98 | 17.7 |
| **Three times** | | 1,161; 3,892; 253; 4,236; 307; 111 | 24-32 | 17.7 |
| Five times | | 9,213; 1,597; 756; 1,092; 55; 276 | 17-47 | 17.3 |
| Three times, and handshakes that give way | | 196; 4,345; 2,594; 1,867; 0; 0 | 47-143 | 17.7 |

**Kept:** a busy replica that accepts over 400 connections a second spaces its passes and batches three times as far apart (37461618). That saves half a core of 18, and by arithmetic adds 1 ms to a read meanwhile.
Its effect on late reads is not shown: they halved on the busy host, where every lingering stage was slowed, and were within the noise on the quiet one. Nothing else here was landed.

I had expected most from handshakes that give way. They made connections wait several times as long, for no gain beyond the noise, as [pacing the accepts](whose-delay.md#letting-a-crowd-in-slowly-not-kept) had.
Fewer collections were worse in every turn than the usual median, which points at first touches of memory. The host mattered more than any variant.

Not built: **session resumption.** etcd's Go client keeps no sessions unless its program adds a cache, so only the benchmark would gain. TLS 1.3 would still exchange keys, and save the server little more than the signature.
