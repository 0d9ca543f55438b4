# Trying to break proofs, epochs and the store ID

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that had written none of this code tested it on real processes, with a checker of its own.

## Promises, and how each was judged

Clients on every replica wrote a shared key and a new one in each transaction, read the shared key, and watched it. Each call was recorded with its times.

| Promise | Judged by |
|---|---|
| No acknowledged write is lost, or applied twice | Every replica ends with each write that any client saw, at that revision |
| A linearizable read is current, and there is one history | No answer is older than one that had ended before it began. No revision has two values |
| A watch skips nothing in silence | The key's version rises by one with each event, up to the final state, unless the watch ends as compacted |
| An empty, copied or reverted disk heals, and no sound one is set aside | All become ready, no other member changes its ID, and `kept/` stays empty |
| A killed majority resumes alone. After a reboot it takes one more voter, `resume` or `--unproven-wait` | Which replicas become ready, and each gap of over 3 s between writes |
| A store is founded once, and joins no other | What replicas serve and log after each slip |
| Until the version rises, any replica can go back | Faults while members change builds at random under a hold |

As a control, all three voters were reverted with their counters, which nothing promises to survive. The checker reported the lost writes.

## What held

Eight runs drew 387 faults on three, four or five voters and two read replicas: kills, reboots, pauses, cuts, reverts, copies, wipes, and members removed and added. Three runs mixed this build with 9055fe2.
Their 169,000 writes, 189,000 linearizable reads and million events broke no promise. The longest gap between writes was 4.3 s.

These held too, each tried once: the runbooks for a waiting majority, a lost majority, a restore and a hold; a fork after `resume` on two reverted disks; growing from one voter to five and back with a reboot after each change;
a backup from a hold restored by 9055fe2; `init` twice and beside a live store; IDs that YAML could take for numbers; a full data volume; and counter directories that were shared, full, read-only or truncated.

## What broke

| Find | Cause | Fix |
|---|---|---|
| A reverted sole voter exited and advised `swapline accept`, which then accepted it as empty | The counter's verdict took the path of a peer's, which marks a sole voter's disk to be kept. `accept` reads that mark as outvoted. The test had stopped at the advice | No mark. The comparison of histories still keeps a disk that has forked |
| A sole voter's volume went back to just after `init`. It founded an empty store and denied its keys, though its counter had survived | Counters are named by cluster and member, and such a disk has neither yet | `init` draws a number, and a counter under it says that the order is spent. The disk then counts as empty |
| Of two `swapline resume` at once on a healthy cluster, one reported success | It took the other's withdrawal of the file for the replica's consent | A name for each request |
| `serve --check` passed a mistyped `--counter-dir`, on which the start exits | It did not look | It makes the start's check |
| After `init` on every voter, two were told to correct `--store-id`, which gives three stores that wait for each other | One message for every kind of disk | Advice for a prepared disk, and for a restored one |

For the spent order, a counter under the store's ID would have refused a deliberate `init --store-id`. Exiting would have kept one voter of three from healing by itself.

## Left as it is

- A read replica that has later writes does not stop voters that were all reverted with their counters. It keeps its disk and follows them. The guarantees said "peer" where they meant a member, and now say so.
- An upgrade with one voter of three down needs `resume` at each step, and a read replica does not follow an `accept` that gives up most voters. Both are by design, and the runbooks now say them.
- With one voter of three emptied and a follower rebooted, writes stopped for 5 to 7 s. The voters look for emptied peers only once the leader has stepped down.

Not tried: real reboots and power cuts (a reboot here deleted the runtime directory), systemd, TLS, logins, `swapline host`, and a standoff.
