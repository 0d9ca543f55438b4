# Leads on voters and their changes

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

| Lead | Outcome |
|---|---|
| Appends below the commit index are not compared | [Showed, and fixed](../bugs/forked-history/reverted-volume-forgets-writes.md) |
| A removed first voter is started from a volume of its time alone | [Showed, and fixed](../bugs/forked-history/replaced-first-voter-serves-for-good.md). One with only learners takes the same path, and was not tried apart |
| A stranger's change goes on after a rights check that ends in `Unavailable` | [Showed, and fixed](../bugs/stale-auth-state/strangers-change-reaches-the-leader.md) |
| A majority restarts while a change's marker is missing | Did not show after the fixes. See below |
| A replica swaps in a file from between a change and its marker | Not tried. Its log lacks the change, so it would list the members without waiting. A donor that waited for the marker could hang a cluster that needs the receiver to commit it |

**A restart inside a change.** Clusters of two to four voters, on links with a delay of 30 ms, were killed at a random moment of a removal, of the leader in half of 48 runs.
In 16 the removal had been reported, and the others resumed without that member. In the other 32 all were restarted, and resumed: 23 with the removal, whose member then exited, and 9 without.
A change that was not reported may or may not count, so only a set of voters that is a majority both before and after it is sure to resume.
