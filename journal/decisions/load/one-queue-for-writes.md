# One queue for writes

**Status:** current. It replaces the gate of [containing a client](containing-a-client.md#fairness) and the credits of [a load is no flood](a-load-is-no-flood.md).

## The problem

A write could wait at the gate for floods, then in the throttle's line, and then for the leader's window, each with a deadline of its own.
The gate had a bound, probes that all replicas made at the same time of day, a pardon, two exceptions to that, credits, and a cut of the credits. Each had been added to correct the one before.
Three tests were expected to fail: [a flood on slow processors](../../bugs/shared-queues/a-flood-on-slow-processors-slows-others.md), [a large flood](../../bugs/shared-queues/a-large-flood-earns-a-credit.md) and [a late refusal](../../bugs/shared-queues/a-write-is-refused-after-its-deadline.md).

## Why no fixed window does

The aim was one fixed rule. But the manual promises two things: others' writes take at most three times as long beside a flood, or 10 ms more, and a steady load that the cluster can carry passes.
On busy processors a write's time grows with the rate, with no queue to blame. So a load at 60% of the capacity may take 21 ms where one write takes 3, and a rule that allows 13 ms starves it.
Until its backlog stops growing, a flood sends just what such a load sends. These options were weighed by arithmetic on the earlier measurements, and not built:

| Option | Why not |
|---|---|
| Users in turn at the leader's window alone | That window holds 25 ms of applying and more. Beside a flood it gave 94 to 151 ms, and the order of entry removes only part of that |
| A fixed number under way, even one that follows the cores | Three voters on two cores need about 80 in all. A fleet has 500 to 5,000, and a window that is too small refuses it for good |
| A fixed share of the applier's time | A flood that fills two cores uses about 30% of the applier, and an honest fleet on 24 cores about as much |
| A delay in proportion to the excess time | It never starves a load, but makes it ten times as late as it would be |
| A target of three times the usual, learnt only while nobody waits | A load that starts at once never teaches it, and a flood that rises slowly does |

So one guess stays, and it is the only one: whether the backlog grows.

## The design

- **One queue** at each replica (`serve/fair`), for floods and the throttle alike. Users are served in turn, so the throttle no longer keeps one user behind another's thousands.
- **One deadline** of 3 s, which the leader continues.
- **One rule for a flood's window.** Each write that ends gives back its place times the target, over the time that it took. The target is a commit and a half and 2 ms. A commit's time comes from the syncs and round trips that the replica measures anyway, so there is no probe.
  A write's time is multiplied by its user's share of all writes, so eight equal users are left alone until writes take eight times as long.
- **The target has four levels,** each four times the last. It rises while the backlog passes its highest mark. It falls to the least when the backlog has stood for 600 ms, or still grows at the top level.

## What failed on the way

Each of the first three passed in the model, and showed only on real processes.

| First form | What happened | Now |
|---|---|---|
| The rule for the window alone | The leader's writes are the quickest, so it took the whole flood, and the followers' windows fell to one. 43 writes were refused after 3 s | Two units more in each round, as in FAST TCP. The longest wait was then 1.1 to 1.4 s |
| A backlog grows if it is larger than at the last look | A client sends in fits: 1,000, 695, 896, 1,000. The flood rose to the top level, and another user's median was 23 ms | Only a new highest mark counts |
| No least rate | By arithmetic, on processors that others keep full, a window of two would have had a plain bulk load refused | A user keeps a quarter of its best rate |
| The best rate of any 100 ms | Writes end in batches, so it was 18,000 a second where 10,000 could be carried, and an overload passed for a load | Rates are counted over 500 ms |
| Refused writes count as backlog | After an overload the backlog was so large that no growth showed, and the load was refused for ever | A refusal counts as growth |
| The time of a commit as a read replica's calls allow for it, with six round trips | A flood there would be slow only at nine times the usual | Two round trips |
