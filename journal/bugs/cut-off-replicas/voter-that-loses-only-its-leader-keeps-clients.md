# A voter that had lost only its leader kept its lease holders

**Status:** fixed.

**Found by** a model-run test of the fixes for cut-off endpoints.

**How it showed.** The link between one follower and the leader was cut, and both still reached the third voter. Go clients with a password and those two endpoints lost leases of 12 s.
With or without a password, about half lost leases of 3 or 5 s.

**Cause.** The follower hears a majority, so it is not cut off. It takes 2 s to fail a renewal, and did not send away [a client whose login takes the good endpoint's turn](client-with-password-stays-at-cut-off-endpoint.md).

**Fix.** A replica that has had no leader for an election timeout sends such a client away too. That client has just logged in, so another endpoint has a leader.

**Cost.** A Go client with a fixed token is also sent away in a long election.

**Short leases** needed [a second fix](short-lease-lost-with-the-link-to-the-leader.md).

**Test.** `TestClientWithAPasswordLeavesAVoterThatHasLostOnlyItsLeader` failed without the fix.

A model-run test of the fix lost no lease of 5 s with passwords and full processors. It found that a cut in one direction, or a holder with one endpoint, lost leases too. The second fix covers both.
