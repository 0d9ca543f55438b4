# A preferred voter's slow disk kept deposing leaders

**Status:** fixed.

**Found by** a model-run test of leases on real processes.

**How it showed.** One voter of five had the highest priority and syncs of 260 ms. Each hand-over to it failed and elected another voter, which tried again. Writes stopped for 10.2 s of 40, over five terms.

**Cause.** The leader allowed for the syncs of a majority, and not for the successor's. Each leader kept the rest between tries for itself.

**Fix.** Members report their last sync, and a hand-over allows for the successor's. Every voter notes a successor's request for votes, and passes it over until it leads or restarts, for 20 s and then twice as long each time.
A voter whose log has lately faltered is not handed the lead for its priority, since writes would wait for about six of its syncs. In the same test writes stopped once, for 1.4 s.

**On an idle cluster** a model-run test of that fix still saw nine changes of leader in 75 s, with syncs of 1 s. The voter counted as slow for only 3 s after a sync, took the lead, stalled and gave it up.
Its last sync now counts, however old. The leader appends an empty entry before it hands over, so that there is a sync to time, and another every 2 s while it passes a preferred voter over, so that one hiccup does not count for ever. A first try had the voter sync by itself, which did nothing: a sync with no news writes nothing.
`TestAPreferredVoterOfAnIdleClusterLeadsOnlyOnceItsDiskIsQuick` failed without this.

**Cost.** A member's report has two more fields at its end. Release 6 ignores them, and counts as quick.

**Tests.** `TestAPreferredVoterWithASlowDiskTakesTheLeadOnceOrIsPassedOver` (simulator) failed without the fix, with 12 elections in a minute. `TestEveryVoterRemembersAFailedHandOverUntilThatSuccessorLeads` covers the rest.
