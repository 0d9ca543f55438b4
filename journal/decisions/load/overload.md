# Refusing calls under overload

**Status:** replaced in part by [one admission table](one-admission-table.md).

## The problem

The front end began with one limit, 32,768 calls in progress. Under overload it was never the one that
mattered. The poller yields to its handlers, so the excess waited unread in the sockets, with keep-alives
behind it. Calls were then served after their clients had given up, and read rounds timed out in the
scheduler's queues. Those failures were `Unavailable`, which clients retry, so the load grew.

## Options

- **A lower limit on calls.** 20,000 concurrent reads are a load that we must hold.
- **The count of runnable goroutines.** One write to a key that 8,000 clients watch makes 8,000 of them.
- **The time that a poller takes to get round its ready sockets.** That is how long input waits. Three slow
  laps in a row rule out a pause and its backlog. Chosen (`f6b0f03`), and the only one built.

A refusal is etcd's `too many requests`. Clients do not retry it, and for a write it means "no effect",
which `Unavailable` does not. The price is that a read refused by one overloaded replica does not move to
another by itself.

## Measured

Three replicas sharing two cores of a busy machine, 6,000 connections, 35,000 requests/s offered for 10 s.
One run each.

| | Before | After |
|---|---|---|
| Requests answered a second | 7,599 | 12,200 |
| Keep-alive p50, p99 | 8.9 s, 17.3 s | 0.59 s, 3.4 s |
| Calls that ran into their deadline | 269,598 | 77 |
| Anonymous memory of a replica | 284 MB | 163 MB |

A refusal still needs a read and a write, so it is not much cheaper than a one-key read. Reads waited up to
5 s in both runs: the 500 ms limit does not hold on a replica that is this far short of processors.

## Writes give way first

Twice the full load still collapsed, with an election, and the first design had three faults.

- It refused reads and writes alike. A read costs one replica about 45 µs, and refusing it saves little. A write is applied,
  flushed and matched against watchers on all five.
- It saw only the sockets. In a profile at twice the load the pollers waited for input half the time, while reads were
  being forwarded because the applier was 15 ms behind. Forwarding to helpers that are behind too makes more work, and ends
  in `Unavailable` and a retry.
- Its 100 ms of admissions was fixed. Taking a call is cheap for the poller and the work comes later, so a replica whose laps
  took 600 ms still took about three calls in four.

| Option | Verdict |
|---|---|
| Refuse a share of writes when reads are slow | Not built. Closed-loop readers keep reads slow whatever the writes do, and would starve a trickle of writes |
| Watch a read's whole latency | Not built. A distant leader or an election would look like overload |
| Watch the kernel's CPU pressure | Not built. A busy neighbour would cause refusals while nothing was late |
| Bound the writes in progress while a queue stands | Chosen (`c5e3229`). A trickle never meets the bound, and the rate that it allows falls as latency rises |

A queue stands when every delay for 100 ms is over 50 ms, either in the sockets or between a round's index and its last answer. The
first floor was 64 writes a replica. Writes were then refused hardly more often than reads (16% against 14%), so the floor now
falls with the delay, to 8. The admission time shrinks too, to keep laps near 150 ms (`015fb41`).

**That second change was wrong for reads.** On two cores of a busy machine it had cut the longest read from 1.54 to 1.16 s. At full
size it halved the goodput and left the longest read as it was. A trace showed slow laps and quick calls: the poller writes each refusal
itself, so refusals made laps longer, which caused more refusals. Since `e57814f` a slow lap refuses only what no inline handler
takes, and one-key reads only after a whole second.

**A squeeze.** Five replicas on four cores of a busy shared machine, a quarter of the rates on 5,000 connections. For 8 s
all five were moved onto one core. The figures are for the squeeze.

| Commit | Reads answered a second, of 13,500 | Writes, of 1,500 | Longest keep-alive | Longest read with its retries |
|---|---|---|---|---|
| `80e89cc` | 294-8,625, mostly under 1,900 | 243-1,557 | 6.1 s, and 82 unanswered | 6.5 s |
| `d5046be`, first run | 12,657-13,758 | 528-1,518 | 1.3 s | 3.2 s |
| `d5046be`, second run | 3,675-13,633 | 103-1,337 | 1.6 s | 2.9 s |
| `e57814f`, first run | 11,422-13,215 | 42-1,081 | 2.7 s | 6.6 s |
| `e57814f`, second run | 10,733-13,389 | 50-1,075 | 2.6 s | 6.5 s |

Every run was back to normal within a second of the end. The longest single attempt was 1.2 s in the second run of
`d5046be`, and 2.1-2.2 s at `e57814f`.

**Through a swap,** on a 32-core VM that ran nothing else, with 40,000 connections. One run each, no election in any.

| Commit | Load, replicas' cores | Answered in the swap | Longest read | Read, write p99 | Catch-up |
|---|---|---|---|---|---|
| `dd9010c` | 1.5 times, 24 | All | 131 ms | 19, 34 ms | 9.4 s |
| `dd9010c` | Twice, 24, contended host | All | 250 ms | 63, 80 ms | 26.5 s |
| `dd9010c` | Three times, 20 | 201,000 of 210,000/s | **1.85 s** | 573, 401 ms | **Not in 30 s** |
| `dd9010c` | Twice, 8, 300 MB | 105,000 of 140,000/s | **617 ms** | 328, 328 ms | 16.0 s |
| `a76cc3e`, shrinking admissions | Twice, 24, contended host | All but 519 writes | 283 ms | 109, 139 ms | 19.2 s |
| `a76cc3e` | Three times, 20, very contended host | 114,000 of 210,000/s | **4.23 s** | 3.8, 3.8 s | 27.0 s |
| `a76cc3e` | Twice, 8, 300 MB | 59,000 of 140,000/s | **605 ms** | 344, 344 ms | 7.5 s |
| `e57814f`, reads spared | Three times, 20 | 207,000 of 210,000/s: every read, 75% of writes | 447 ms | 221, 242 ms | **Not in 30 s** |
| `e57814f` | Twice, 8, 300 MB | 131,000 of 140,000/s: every read, 21% of writes | **2.83 s** | 819, 770 ms | 12.0 s |

On five cores and with no swap, `e57814f` answered every read of twice the load and 2% of the writes. Its longest read was 869 ms.

## What was still missed then

- With 1.6 cores a replica at twice the load, no version kept the 500 ms limit. Refusing reads gave the shorter tail and
  sparing them the higher goodput. The run with 2.83 s also had 7,999 watches cancelled by compaction, as the one with 1.85 s
  had 15,998. Each cancelled watcher lists its keys again, which may be the cause; it was not traced.
- Nothing slows writes for the sake of a replica that is catching up. At three times the load it did not catch up in 30 s.
- Far past its capacity a replica refuses nearly all writes, and many scans.

## With reads first

[Reads-first](reads-first.md) keeps handlers and bulk work out of the reads' way. Twice the load on eight cores needs more load
generators than were at hand, so most runs were at half that size: the full rates on 20,000 connections, five replicas on four cores of a
busy shared VM. The host's load moved the steady stretch's longest read between 0.11 and 1.0 s.

| Design | Longest read through a swap | Catch-up |
|---|---|---|
| Before `f00518d` | 2.08 s, with 4,000 watches compacted; 908 ms | 8.3, 11.8 s |
| `ec7afca`, where applying rests for up to 200 ms | 1.02 s | Not in 20 s |
| Applying never rests | 541 ms; 873 ms with `GOMAXPROCS=2` | 8.4, 9.4 s |
| Bulk work rests even when Go has a free processor | 591 ms | Not in 15 s |
| `2be5dac` | 599, 653 ms | 11.6, 14.2 s |
| `39fa1de`, which ships: a line refuses after 200 ms | 566, 691, 655, 630 ms | Not in 15 s; 14.1, 13.5, 11.5 s |
| The write throttle's floor falls with the square of the delay | 617, 599 ms | 12.6, 14.1 s |
| The time for forwarding is cut by the last lap | 486, 825 ms | 11.6, 15.3 s |

`39fa1de` took the write p99, refusals included, from 0.9-1.2 s to 0.5 s. At full size on a quiet machine, one pair gave 540 ms at
`b9ed5fa` and 607 ms at `bd2eebb`: **no gain there**, and more writes were refused. The 2.83 s did not recur on either.

**The limit is still missed by 10 to 40%.** A profile of all five under that load has 37% answering reads of one key, 22% in the poller, 6%
applying, 5% in other handlers and 3% flushing. Of the whole, 26% is the sockets' system calls, which a refusal needs too, and 13% is
looking keys up. So reads alone nearly fill the cores, and laps settle near 300 ms, where a socket holds enough requests to share a call.
With five processes on four cores the queue is also the kernel's, where a yield does nothing.

**Recovery.** In the squeeze above, the longest attempt was 861 ms before and 584 ms at `39fa1de`. 11,560 linearizable reads failed
before, and none after. Both were back under 20 ms in the next second, with no election or lost lease.

## A least share for writes

Far past its capacity a replica refused nearly all writes: 140 a second were left of 6,000. There were two causes.

- The throttle bounds writes in progress, and a queue that reads alone keep standing took that to 8, each of which lasted hundreds of milliseconds.
- A method's queue started 16 handlers and then rested for up to 200 ms, which is 80 calls a second.

| Floor | Verdict |
|---|---|
| The rate that was served before the overload | Not built. A replica that starts under overload has none |
| A share of the writes offered | Not built. It grows with a flood of writes, which it should stop |
| One write for each 16 calls of any kind | Chosen. It follows the machine and the load, and is about a quarter of the calls' cost |

The queue now rests for 30 ms at most once a shortage has lasted, and then starts one more handler for each 125 µs that it waited.

Three replicas on two cores with 300 connections hold 30,000 reads and 3,000 writes a second. One run of 4 s each, with two cores for the load, which were full in the last two:

| Load | Build | Linearizable reads answered a second | Writes a second | Read p99 |
|---|---|---|---|---|
| Twice | a8a9fc5 | 53,900 | 5,560 | 172 ms |
| Twice | One in 16 | 53,900 | 5,980 | 135 ms |
| Four times | a8a9fc5 | 107,900 | 2,100, and still falling | 1.25 s |
| Four times | One in 16 | 66,100 | 6,590 | 2.36 s |

At four times the load that share was too large: writes got twice their held rate, and reads were refused for it. It is now one in 25, and past a delay of 250 ms it shrinks with the delay's square.
The limit also grew between the ends of long laps, since only those can cut it. It now waits for the lap's verdict.

With 6,000 connections, the same two cores hold 25,000 reads and 2,500 writes a second. Six cores made the load. The host's speed varied, so compare only within a pair. The later builds also have other work on writes.

| Load | Build | Linearizable reads answered a second | Writes a second | Longest attempt at a read |
|---|---|---|---|---|
| Twice | a8a9fc5 | 45,000 | 390 | 453 ms |
| Twice | One in 25 | 45,100 | 1,990 | 437 ms |
| Five times | a8a9fc5 | 37,400 | 80 | 1.8 s |
| Five times | One in 25 | 50,700 | 1,790 | 5.0 s |
| Five times | No share, in turn with the next | 55,600, 27,900 | 720, 790 | 1.6, 4.2 s |
| Five times | One in 25 | 48,400, 40,000 | 1,180, 1,050 | 1.2, 4.2 s |

I blamed the share for the waits of seconds, but they came without it too. A log of the laps put them at the flood's start: nothing was refused until two slow laps had ended, and the second took up to 3.5 s.
That lap now counts from 500 ms on. A pause of the process, which any stop of 400 ms is taken for, still refuses nothing.
In two pairs at five times the load, the longest attempt was 0.9 and 2.9 s with that, and 0.8 and over 5 s without. A single pass can take 400 ms on such cores, and then passes for a pause. The 500 ms are still missed there.
