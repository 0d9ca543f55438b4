# Seeing who does what

## The problem

On the first release, adding 39,900 users, removing a member, deleting 10,000 keys and a flood of lists left nothing in the log, and a client with an
expired certificate was dropped at debug level. Nothing said which client was hurting a replica. The bound was 1% on a one-key read or a write.

## Where the log listens

| Option | Verdict |
|---|---|
| In `Apply` | Every replica would log every change, again at each replay, and the log entry has no address. |
| In each handler | Misses the calls that never reach one, which are the refused ones. |
| In the transport for failures and slow calls, and in the API for changes | Chosen. The transport already takes each call's time and code for its histogram, so the usual call pays one comparison. |

By the time that a call ends its request is gone, or was only lent. Keeping the decoded request would race with the handler and pin its value. So the stream
keeps the first 95 bytes as they came, and a reader that tolerates truncation takes the key from them only if a line is written.

Each topic has its own allowance, since one limit would let a flood of refusals hide the removal of a member. The gate is one atomic addition.
`x/time/rate` takes a mutex and reads the clock, and under overload a refusal must not cost more than an answer.

`by` is read from the token without checking it. A check needs a view of the file under the connection's lock, and afterwards it fails for just the calls of most
interest: one that changes its own password, or turns authentication off. For a change that succeeded, the state machine has checked that token.

A logger that blocks stopped raft's loop. Plain buffering would lose the last lines before a crash, so a line is still waited for, but for 20 ms at most, and not at all
once the reader has stalled.

## top

A tally that is always on would cost every call three map updates under locks. So the transport has a tap only during a sample, and `top` cannot look into the past.
Open watches are counted at the end, by a walk of the hub in steps of 4,096.

The tally is Space-Saving, pruned in batches, with three measures in one table. Keeping just the highest counts fails when the table is full of early, busy names:
a later, busier one never gathers enough between prunings. The test has that case. A tally by token was rejected, since 20,000 clients of one user have 20,000 tokens.

## Read replicas in status

They could report upward in their acknowledgements, at a standing cost for a page that is rarely open. A survey walks down the tree instead. `/status` needs no login,
so it stops at 64 and after a second.

Asking them later made every member seem to lag under load, by 256 entries in the first look at the page. Lag is now measured against the members.

## What it costs

One replica on two processors of a shared machine, with 256 callers on 32 connections and values of 256 bytes. Server CPU in µs a call, over 200,000 calls, in five alternating rounds:

| | One-key read | Put |
|---|---|---|
| Before (51e80ef) | 14.1, 14.4, 11.3, 12.7, 14.1 | 20.0, 21.4, 18.4, 15.9, 20.3 |
| After | 12.7, 13.2, 12.4, 13.9, 14.5 | 17.5, 18.4, 18.1, 19.0, 20.8 |
| While `top` runs | 13.8, 12.4, 15.2, 15.3, 15.4 | 21.6, 16.7, 19.9, 20.9, 21.5 |

The noise is far above 1%, and the machine had no instruction counter. So the bound comes from profiles, three of each kind with about 100,000 samples. The new functions have at most 0.16% of a read's
samples and 0.12% of a put's. A stream grew from 416 to 512 bytes of heap. In one profile of reads, allocating streams had 2.1% and the collector 1.3%. Charging the growth 19% of both
gives 0.64%, which is too much, since part of an allocation's cost is fixed. Together that is under 0.8%. An idle stream holds those 96 bytes too.

## Clients

With one of three replicas paused, 20 copies of `examples/agent` kept their leases. With the same test and `DialKeepAliveTime` left out, it failed with a lost lease.
