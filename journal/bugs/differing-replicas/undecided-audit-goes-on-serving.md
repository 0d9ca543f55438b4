# A replica that differed went on serving if the audit had no verdict

**Status:** fixed.

**Found by** a model-run review of the documents' caveats.

**How it showed.** With one of three voters down and a value changed in another's file, both survivors logged the difference. The wrong one still gave linearizable reads of its value.

**Cause.** Only a verdict stopped a replica, and two that differ give none.

**Fix.** Nothing tells which is right, so both refuse. A member that sees a voter's hash differ, with no verdict, is *in dispute* (`upkeep/dispute.go`), and saves that in its identity file.
It first waits some seconds for the ballots of voters that are up, so that an ordinary outvoting stops nobody else.

| In dispute, a member | Because |
|---|---|
| Treats its file as unsound: no reads, events, files or backups | Any of them may be wrong, and a file would make a second voter with that state |
| Proposes no client's write, and hands the lead to a fit voter | Replies come from the leader's state |
| Reports itself out of touch | Nobody asks it for help, and leases do not age while they cannot be renewed |
| Gives read replicas no read index | Their files are copies of one side's |
| Votes, applies, audits and changes members | These are the ways out |

A verdict ends the dispute, and so does the other side's leaving the membership, which is an operator's choice. Its mere silence does not. The leader audits sooner while any member is in dispute.

**Also considered.**

| Way | What is against it |
|---|---|
| Let a majority of the voters serve, even if they are copies of one file | With a wrong file and its copy, the one right replica would pass its reads to them, and so give wrong answers where it gave right ones |
| Raise the `CORRUPT` alarm | It stops writes, but no read |

**Cost.** An outage in place of answers that may be wrong. One wrong replica stops the cluster if there is no verdict: with two voters, with too many down, or while the others hold copies that no audit has confirmed, as
between a swap or an upgrade from the first release and the next audit. A voter that returns behind the trimmed log gets no file from those in dispute, so an operator must then choose.
A replica in dispute can no longer be read to see which is right: a copy of its directory can. Each report between members has one more byte.

**Left.** [Mixed builds](mixed-builds-differ-and-serve.md) and [read replicas](read-replica-serves-before-its-audit.md) were fixed later. Nothing is known of a difference before an audit finds it.

**Tests.** `TestReplicaThatDiffersWithoutAVerdictGivesNoWrongAnswer`, `TestDisputeEndsNoLeaseAndIsSettledByEmptyingADisk`, and `TestReplicaThatDiffersAmongMixedBuildsGivesNoWrongAnswer` (lab/scenarios);
`TestWhatOpensAndSettlesADispute` (upkeep). `TestCopyOfAWrongFileDoesNotOutvoteTheRightOne` read the right value from the running replica. It now requires that all three refuse, and reads the value from that replica's file.

A model-run test of the fix tried two, three and five voters, authentication, a paused third voter, and audits every second under kills, cuts and an upgrade, where no dispute opened. It found three bugs:
[removals were refused](dispute-refuses-removals.md), [a third voter that needed a file blocked the way out](dispute-and-a-voter-that-needs-a-file.md), and [a wrong read replica served again](read-replica-outlasts-a-dispute.md).
