# A relayed scan ended when a peer halted

**Status:** fixed.

**Found by** a model-run test of [the fix that added the relay](../long-commands/read-replica-refuses-behind-a-long-command.md), which caused it.

**How it showed.** A scan two hops down began in a long command, and its state was then compacted. The voters paused for 450 ms. The scan ended after 4,162 of 100,000 keys, as compacted, though a voter still had its pin.

**Cause.** When the peer with the pin was taken for silent, the relay tried other peers and its own file. Those had been compacted, and said so. The asker takes that answer as final from the replica that it thinks has the pin.
The reverse also happened: a relay that had the pin itself passed on a call with a newer index, and handed down a voter's "compacted".

**Fix.** A relay that knows of a pin hands down that answer only from the replica that has it. Otherwise it refuses the call, and the asker tries again, as it does with a peer of its own (`read/relay.go`).

**Cost.** A relayed scan whose pin is gone for good ends 5 s later, with "catching up" as its reason.

**Tests.** `TestRelayedScanOutlastsAHaltOfThePeerWithItsPin` and `TestScanOutlastsAHaltOfARelayThatHasItsPin` failed without the fix.

A model-run test of the fix scanned at two voters, a relay and its downstream under pauses, cuts, long commands and compactions. All 405 scans that began were whole and current. With kills too, 364 were, and none was wrong.
