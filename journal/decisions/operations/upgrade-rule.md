# Run beside one release, and open the data of all

**Status:** replaced by [serving only from version 5](serve-from-version-5.md), which extends this rule to releases 3 and 4.

## The problem

The third release could run beside both earlier ones. Keep-alives, borrowed events, scans, standings and reports each had up to three forms,
and every change to membership or leases had to keep them all. Six known issues existed only because of it:

| Issue | Why it could not be mended beside those builds |
|---|---|
| A replica that differed went on serving | They have no dispute |
| A long write cost leases | The first release's leader answers no keep-alive while it applies one |
| Elections took a second | They count terms by ones |
| A backup could sign tokens for one TTL | The first release's tokens have no record, and had to last through the upgrade |
| A wrong disk and its copies were favoured | Disks of unknown origin were presumed originals, or a wrong old replica would have been left to serve alone |
| A store that was founded again was spared | An update of addresses had no time, so it might have been a mistake |

## Options

| Option | Verdict |
|---|---|
| Keep every form | The six issues stay |
| Require version 3 on disk too | It would also remove the reader of format 2 and the old commands, but what users stored must open in every later release |
| Talk to the third release only, and open every disk | Chosen. The first two need a full stop, or a pass through the third |

The first deletion removed 566 lines and added 162. Everything that `Apply` reaches stays, since replicas replay one log from different indexes.

## The rule

1. **Each hello states at least version 3.** Refusing low hellos does not work: a hello gives a disk's version, and the third release says 1 in every inquiry and on an empty disk.
   In a trial, a wiped voter of that release could not heal, in 2 runs of 2. But both older builds hang up on a 3 by themselves, and log why.
2. **A refused hello is not silence.** In that trial a wiped founder founded an empty store beside two running voters of the second release, in 2 runs of 2.
   A failed handshake with a cluster that is too old or too new now counts as an invitation, and is saved as one. Blocking only while the peer is heard would not do:
   the log tells the operator to stop those very peers.
3. **A leader raises older data to 3 with no survey, and nobody is served before.** With one voter down, the third release stayed below 3 in 8 runs of 8.
   A build that waited likewise would need every old form for its own clients.

## Wrong guesses

- **That only the first release sends keep-alives without credentials.** The third does too while it has no file, since it then takes the cluster to be at version 1.
  The serving half stays, in `replica/thirdrelease.go`.
- **That a staged file needs converting only for a donor of the first release.** A restore stages its backup in the same way. Removing it failed every restore of format 2, and it went back.
- **That the receiver's check for a donor that can resume was free to go.** The tests' stand-in donors do not set that mark, and one then hung. It stays.

## What it costs

- A wrong address that was given on the first or second release can stop a store with the same names and token. That is a refusal, in place of an empty store that answered.
- Disks of the first release that no audit has confirmed count as one witness. If one differs among mixed builds, all are in dispute.
- The first release's tokens end at the upgrade.

Below version 4 an upgraded leader refuses a long write. Letting it expire a huge lease in one entry kept keep-alives waiting for 636 ms, with 153,600 keys.
So that expiry [waits for version 4](../writes/proposing-steps.md#what-a-rolling-upgrade-lacks).

## Samples

Each release's own build made three voters' directories and a backup, of 29 to 45 KB together. A kill leaves unapplied entries only by luck, so the generator copies a storage file
during a restart and puts it back at the end. One voter then replays everything, one starts midway, and both must reach the hash that the release gave.
The long command is a transaction of 307,200 comparisons over 128 keys, which takes almost no room.
Copied directories must be accepted, so the upgrade in place is tested with the real builds instead.

## Holding the version

| Where the hold is kept | Verdict |
|---|---|
| In the log | Chosen from version 4. The third release would stop at the entry |
| In each member's identity file | It works at version 3, but an upgrade that replaces every machine loses it |
| In the settings | Chosen for version 3 |

The setting names a version, so one that is left behind does not hold the next upgrade. Members report it in the survey, which needs all of them anyway. So one member is enough, whoever leads.
A leader may decide to raise just before it applies a hold, so `Apply` drops a raise that follows one. No build has version 5 yet, so only a test of the state shows the stored hold stopping a raise.
