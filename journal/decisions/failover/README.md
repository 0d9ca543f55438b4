# Failover

Elections, health, links between peers, and restarts.

| Entry | About | Status |
|---|---|---|
| [failover](failover.md) | Quick elections without a short timeout: after a crash, after silence, and on slow disks | current |
| [one-judge](one-judge.md) | Who is fit: stalls timed against the quickest voter, and lag measured in time | replaced in part |
| [peer-transport](peer-transport.md) | Frames on a socket, and calls that say whether they ran | current |
| [full-network](full-network.md) | What a saturated network did to reads and leases, and how the cluster now rides it out | current |
| [late-writes-after-a-failure](late-writes-after-a-failure.md) | What earlier faults left behind, so that a silent leader cost over a second | current |
| [riding-out-failures](riding-out-failures.md) | The scenes and simulator cases for a leader's, a zone's and a restart's failures, and what they found | current |
| [after-a-power-cut](after-a-power-cut.md) | Why a fleet's reads waited seconds after a power cut, and what is left | current |
| [one-route-one-verdict](one-route-one-verdict.md) | Relays for every call, one table of what a replica does with a call, and five ways to lose a short lease | current |
| [the-first-seconds](the-first-seconds.md) | Just after a start: page faults on a cold file, a leader that is soon back, and a crowd that reconnects | current |
| [the-direct-fleet-in-a-failure](the-direct-fleet-in-a-failure.md) | Handshakes that a drained replica wasted, and a load that sent its retries last | current |
