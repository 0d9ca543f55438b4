# The fleets on separate machines

## The questions

Written before any machine was borrowed. This storage engine has only run with all replicas on one kernel and one disk, where [the shared disk gives way first](toward-250000.md).

1. How many machines do five 8-core voters in three zones, 2 ms apart, hold through a swap? Does the queue of writes after a return go away when each has its own disk, and what does a network put in its place?
2. Do they ride out the loss of the leader's zone, when its packets vanish and its unsynced writes are lost? One machine can only freeze a process, whose kernel still acknowledges.
3. Do one-core read replicas carry a fleet, whole or with `--follow-prefix`?

The first two need the five voters and three machines for the load. The third starts with a few dozen small machines, and gets more only if that leaves a question.
