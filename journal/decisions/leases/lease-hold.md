# The automatic hold on leases

**Status:** current.

When a firewall or a certificate keeps a fleet out, the cluster is well, so its lease clock runs and every registration ends. b32ac4e had `--lease-hold` for that.
Its journal says why a machine is a connection, and when one is silent. Those rules are kept. The mechanism could not be: it stored each renewal's client and index, and keep-alives now write nothing.

| Question | Chosen | Against (weighed, not built) |
|---|---|---|
| How does the log name a connection? | A pair in kind 40 that was malformed before, only where the client changes | A new kind must be taught to five places, and costs a proxy's burst 5 bytes a lease |
| Which replicas name them? | All, from cluster version 4 | Only those with the setting would hide the clients of read replicas |
| What does a cluster know that restarts into the outage? | The client of each lease's first keep-alive, which writes anyway | Nothing, and it would then hold none |
| When are machines counted? | By the leader, from its timers, when a lease is due | A running count is a second lookup for each keep-alive in every applier |
| When was a machine last heard? | Its timer's deadline less the TTL | A time of its own would miss a loan, after which leases fall due while their machines look lively |

Two keep-alives for one lease in one entry can now differ in what they store, so the sort that orders them breaks ties by place.

## Ending early

b32ac4e's hold lasted its whole time, so a blip stopped locks from failing over for 15 minutes. Now the leader cuts it to two minutes once nine in ten machines have renewed during it.
That is gRPC's longest pause between tries. Machines that came back count for another hold, or a fleet that flapped would be worse off than with the long one.

## Cost

A timer grew from 32 bytes to 40. With 250,000 leases of 90,000 machines, on a shared core, a count takes 3 ms while under 100 leases look silent.
Otherwise it takes 37 to 48 ms, of which the applier waits for 3. There are at most five a second, and none without the setting.

A proxied fleet of 50,000 machines with authentication, on six cores, took 291 µs a request before and 289 with the setting on (one run each).

The simulator's first run held nothing: all its connections came from port 0, and so were one machine.
