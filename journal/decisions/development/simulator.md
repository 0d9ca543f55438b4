# Simulating the whole cluster

**Status:** current.

## The problem

Most of the bugs that lost data were in joining, identity and rollbacks. Torture's real processes get through a minute of faults in a minute, on several cores.
They cannot stop at a chosen instant, move to another address or be restored. One reverted disk could lose an acknowledged write in three releases, and torture never showed it.

The unreleased commit b32ac4e had a simulator. It was ported and extended, and [the manual](../../../internal/lab/sim/README.md) describes the result. That commit's version of this entry has its own findings and figures.
All figures here are from four cores of a shared machine.

## Decisions

**Real replicas, whole.** Each machine runs `replica.Open` and `api.Serve`, and the clients are gRPC's. Calling the replica's methods would be quicker, but the API's streams and
headers would need a second implementation. The cost is one more way into `rpc`: a connection with no descriptor (`rpc/memory.go`).

**Torture's clients, faults and checker.** Its faults go through a `Machine`, so they are the same code for both.

**Files by path.** `vfs.Mount` claims a prefix, and each simulated process gets a directory under it. A file system in every option would have touched a dozen constructors.
That also solves killing: goroutines cannot be stopped, but a dead process's paths, sockets and counters fail.

**One process for each seed.** A panic then names its seed, and nothing has to be wound down.

**The stock Go runtime.** b32ac4e made nine edits to a copy of the runtime, so that runs would repeat. Even then between 3 of 8 and 19 of 21 did. Here a seed fixes only the faults.
Naming the faults brought rare failures back well enough: one went from 1 seed in 120 to 7 in 24. Another, seen once, did not return in 60 seeds of its story, and was diagnosed from its log.

**The operator does only what a replica asks for.** It runs `swapline resume` when one names it, and one story forbids that, so a majority that waits needlessly fails the seed.

**The cheapest bcrypt.** Users are added by a hash of cost 4, since a run adds dozens of them.

## What it found

| Found | How often | Outcome |
|---|---|---|
| One reverted voter loses a write at a full restart (known) | 8 of 8 seeds of `revert-at-restart` | A restarted voter proves its disk |
| An undone revert spreads the false history (known) | 3 of 8 of `revert-first-voter` | [Epochs](../membership/epochs.md) |
| A read replica skips events after a rollback (known) | 2 of 160 of the full mix; 6 of 16 of `revert-all-voters`, once that aimed at it | The same |
| A read replica with retired seeds loses its way, by two causes | 7 of 24 of moves and restores | [Mended](../../bugs/stale-membership/read-replica-loses-its-way-after-moves.md) |
| Both sides of a fork admit one blank disk, which then answers from the false history | 1 in several hundred of the full mix | A blank member is held to the history that admitted it |
| A watcher that resumes a lost history below the floor is told that the floor is 1 | 1 of 32 of `revert-all-voters`; 7 of 8 with a check for it | It is told the floor |
| A client with a token that is sent away from its only endpoint waits 558 ms for a read's refusal | 1 of 48 | [Mended](../../bugs/cut-off-replicas/client-that-is-sent-away-waits-for-reads.md#the-absence-added-to-a-reads-own-limit) |
| A copy of a voter's volume starts while that voter is cut off, and takes its place. The original then sets its disk aside, and a cluster of three waits for an operator | 1 in over 1,000 | [A known issue](#a-copy-beside-a-silent-original) |

## A copy beside a silent original

Seed 1798 started one voter on an image of another's volume, while link noise hid the original. `wrong-volume` has run on sound links since. The case was then staged on real processes,
with the original as leader and as follower, once each for both builds:

| | 9055fe2 | Now |
|---|---|---|
| While the original is cut off | The copy and the third voter serve | They wait, since the copy has no counter |
| When it returns | It sets its disk aside, and is refused its place | It sets its disk aside, and the wait goes on |
| If the copy is then wiped | No majority | No majority |

So the displacement is old, and the wait is new. The wait is right: the original and the overwritten disk could have saved a write after the image was taken.
`TestClusterOutlastsACopyThatStartsWhileItsOriginalIsCutOff` expects the fault, and then requires that the README's remedy brings back all three voters with their data. Two fixes were considered, and neither was built.

- **Refuse an ID at another member's address.** Voters whose volumes were exchanged look the same, and are promised to resume.
- **Let the proven original win.** Its counter shows that its disk was not reverted, but not that the copy has promised nothing under their ID.

**Wrong turn.** At first 9055fe2 did not serve during the cut either. That cut was the test proxy's black hole, which still acknowledges packets, so probably the link to the original never timed out. With resets it served.

## False alarms

- Six seeds waited for a voter because a story stopped one more before a rebooted one was proven. Another asked for `swapline resume` only at a voter that did not name it, while two others did.
- Stories that revert a sole voter, or all, were exposed by counters on a second device. They now move to a new host.
- `accept` waited for read replicas that earlier stories had started and dropped. The operator gives those up by name.
- With one write in four run as a job, 15 ms links and 20 ms syncs, no write finished within its 3 s. Jobs run one at a time, so that is overload. Slow hardware now gets one in 16.
- Looking into that showed clients' connections breaking every 20 s. I suspected the server's handling of cancelled calls. The cause was the seam: a simulated connection kept its greeting's deadline.

## Planted bugs

`.ci/plants` builds each patch into the simulator alone. The number is the first seed that failed. A star marks a plant that ran with only the fault that exposes it.
They ran on several commits of one day, and the seeds' schedules changed between those.

| Area | Plant and seed |
|---|---|
| The proof of a disk | `any-majority-elects` 5 and earlier 12, `counter-exposes-nothing` 2\*, `stale-counter-proves` 11\*, `unproven-voter-helps-any-leader` 1\* |
| Histories and founding | `histories-never-fork` 31, `younger-history-wins` 1\*, `store-id-founds-again` 6\*, `accept-ranks-clusters` 15\*, `later-backup-wins` 4\*, `mixed-flags-found` 2\* |
| Reads | `read-before-index` 1, `helper-before-index` 2, `poll-without-majority` 1, `serve-before-catching-up` 1, `late-refusal` 1 |
| Writes and jobs | `ack-before-sync` 1, `write-sent-again` 1, `job-shows-its-steps` 2 |
| Watches and leases | `watchers-skip-swap` 1, `hub-not-told` 6, `lease-ends-early` 1, `expiry-ignores-renewal` 3, `timers-not-rebuilt` 12 |
| Logins | `any-password-logs-in` 2, `token-outlives-restore` 2\* |
| Members and addresses | `no-call-back` 9, `spelling-matters` 3, `only-listed-addresses` 1\*, `mistype-is-final` 1\*, `missed-move-is-final` 1\*, `removal-trusts-heartbeats` 1\*, `start-counts-old-voters` 1\* |

`any-majority-elects` takes out the rule that a restarted voter proves its disk, and the full mix then loses a write.

Two were missed in 60 seeds. `accept-ranks-clusters` was covered by a second guard, the comparison of histories, and now disables both. `clones-share-an-id`, which lets read replicas
from copies of one disk keep one ID, was missed with its own story too. I did not find out whether it still does harm, and dropped it. Eleven more of b32ac4e's plants no longer applied, and were not made again.

The stories were written with these faults in mind. So this shows that they work, and says little about faults of other kinds. Patches go out of date within hours, so they are not part of `.ci/run`.

## Fresh seeds

Seeds 2000 to 2499 ran after the last of these fixes to the server. None lost a write or gave a wrong answer. One failed, as the last false alarm of the first kind, and passes since its story was mended.

Seeds 3000 to about 3400 then passed, all from 3121 on with the whole verdict on freezes. Of seeds 10000 to 11999, which are 47 simulated hours, two failed. None lost a write or gave a wrong answer.

Seeds 11349 and 11465 said that a watcher heard nothing after a quiet swap. I first searched the hub for a stall, but there had been no watcher. The story passed over a refused create.
Once it reported those, both seeds failed with `invalid auth token`, within 13 and 8 runs. By their schedules the operator's token had been idle for about 33 s, with a TTL of 30 s, so it was free to end.
The story now logs in first, and the two seeds passed 80 and 32 runs.

A read had accepted that token just before. By reading, the report of that use moves the token clock before it extends the session, and so can end a token in the last of its slack.
That is left: the token had outlived its TTL, and another order would need a new kind of command.

The fixed seeds and stories of `go test` passed 23 runs of 23, and 7 of 7 under the race detector.

## Speed

The full mix runs at 19 to 26 times real time, which is 3 to 4.5 s of CPU for a seed. The race detector makes that about ten times as long, so it gets two seeds.
In two profiles, 16 and 24% of the time went on searching logs that had been set aside or accepted, mostly for an allocation at every byte. That allocation is gone. I did not measure the gain.
