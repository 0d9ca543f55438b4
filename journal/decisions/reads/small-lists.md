# Small lists share a round and a call

**Status:** current.

## The problem

A list did not know its size until it was read, so every list was a scan: a goroutine, a claim on memory and, on a lagging replica, a call and [a turn](../../bugs/shared-queues/slow-lists-hold-every-turn.md) of its own.
A list of one key could wait 3 s behind slow ones. On a voter that was replaying its log, each list also waited about 180 ms for the applier before it asked a peer, to spare the link a large reply.
In the proxied fleet, where half of the reads are such lists, the swapping replica's read p99 was 184 ms.

## Options

| Option | Verdict |
|---|---|
| Shorter waits for a turn | [Tried before](../../bugs/memory-budget/listing-again-doubles-memory.md): the crowd then comes all at once |
| Judge a list's size by its request | Not built. Most prefix reads have no limit |
| Answer small lists in the round itself, as reads of one key are | Not built. They would pass the queue that makes clients take turns, and a slow one would space out later rounds |
| Let the index decide, at the helper | Chosen |

A list waits for its round with no goroutine. If the file is current it then joins its method's queue, so the work after a round is paced, where before a round's lists all woke together.
Otherwise 32 of them go in one call. The helper reads at most 512 index entries for each, reads values only if they add up to 32 KiB or less, and else says that the list is large.
Only those take turns. The checks of new watches ride in the same calls, so their turns are gone. A helper of the third release refuses such a call, and each read then goes alone.

**Cost.** A large list on a lagging replica takes one more round and one more call.

**Tests.** `TestASmallListOrANewWatchBehindThousandsOfScansWaitsAtMost500ms`, `TestThousandsOfNewWatchesShareCallsToADistantHelper` (serve/read) and `TestASmallListEqualsTheRangeAndALargeOneIsDeclined` (state).

## Halting peers

When every peer had lately been [taken for silent](../../bugs/slow-or-silent-peers/silent-peer-delays-a-list.md) and proved only slow, the first was waited for until its connection ended, after a second.
Giving it up instead would refuse every list over links that deliver in bursts. Now its silence has the next one asked too, and the first answer counts.
Over such links a first piece can cross up to three times. `TestHaltingPeersThatGoSilentDelayNoListByOver500ms` (serve/read) fails without that.

## Large lists wait while the line moves

A large list was refused once it had waited 200 ms for its turn. So a fleet that listed again had most of its lists refused, and so did anybody who came after it.
Letting them all in by then would only bring back the crowd that turns are for. And 64 at a time already keep a helper busy, so they would finish no sooner.

A list now waits for as long as others are being answered, up to 3 s. It is refused only if none has been for 200 ms, as when no helper answers. Once the line is 100 ms long the newest list goes first, so one that comes after the crowd does not wait for it.

**Cost.** A list in the middle of a crowd can wait for over 200 ms, where its client would have gone to a replica that does not lag. This ran only on a virtual clock: no scene has thousands of lists of over 32 KiB.

**Tests.** `TestAListBehindThousandsIsServed`, which was a known issue, and `TestNoListIsRefusedWhileListsAreAnswered` (serve/read).
