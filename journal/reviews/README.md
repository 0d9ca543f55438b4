# Reviews

Model-made reviews of the design, the code, the tests and the manual. The `leads-` entries have what was suspected, and did not show or was left.

| Entry | About | Status |
|---|---|---|
| [breaking-identity](breaking-identity.md) | A model-run test of proofs, epochs and the store ID on real processes, and its five finds | current |
| [breaking-jobs](breaking-jobs.md) | A model-run test of jobs and leases on real processes, and what the writes that wait for a job did to other calls | current |
| [cancel-after-begin](cancel-after-begin.md) | Why one of gRPC's interop cases was replaced, and a check of that | current |
| [contradictions](contradictions.md) | How each of 24 contradictions in the documents was settled | current |
| [design-review](design-review.md) | Four model-made reviews of the design, its assumptions and the manual, and what stands | current |
| [first-use](first-use.md) | A model-made trial of the manual by a newcomer: what worked, what confused and what was mended | current |
| [second-use](second-use.md) | A model-run trial of identities, a shipped archive, recovery and replacement from the manual alone | current |
| [known-failures](known-failures.md) | 35 failures of similar systems, each with the test or the reason that rules it out | current |
| [leads-access](leads-access.md) | Leads about access | current |
| [leads-founding](leads-founding.md) | Leads on which cluster a disk joins | current |
| [leads-leases](leads-leases.md) | Leads on leases and long commands | current |
| [leads-revisions](leads-revisions.md) | Leads on the delivery of revisions | current |
| [leads-storage](leads-storage.md) | Leads in storage that were left | current |
| [leads-voters](leads-voters.md) | Leads on voters and their changes | current |
| [lease-stream-promises](lease-stream-promises.md) | Whether the early move and the detour of keep-alive streams keep their promises | current |
| [promise-check](promise-check.md) | Every promise listed afresh, and the final runs under faults | current |
| [promise-check-version-4](promise-check-version-4.md) | A model-made check of every promise beside the last release's, and of recorded traffic under faults | current |
| [review-of-changed-tests](review-of-changed-tests.md) | A model-made review of every changed test and gate: what was restored, and what was accepted | current |
| [review-of-leases-and-writes](review-of-leases-and-writes.md) | A model-made review of stamps, the fate of writes and the code for upgrades | current |
| [review-of-packing-and-pacing](review-of-packing-and-pacing.md) | A model-made review of packed frames, paced backlogs, previews and changed tests: three faults and a lost warning | current |
| [review-of-rounds-replies-and-partial-replicas](review-of-rounds-replies-and-partial-replicas.md) | A model-made review of read rounds, rebuilt replies, quick elections and partial replicas: two small faults | current |
| [review-of-the-applier](review-of-the-applier.md) | A model-made review of the applier, the overlay and the cleaner: a stall and a leak | current |
| [review-of-the-archive-and-revert](review-of-the-archive-and-revert.md) | A model-made review of continuous backup and `swapline revert` | current |
| [review-of-the-guard-and-migration](review-of-the-guard-and-migration.md) | A model-made review of the guard and the live migration | current |
| [review-of-the-log](review-of-the-log.md) | A model-made review of one sync, reused files and the codec: two faults, and what one sync risks | current |
| [review-of-the-split-and-steadier-tests](review-of-the-split-and-steadier-tests.md) | A model-made review of the split, the automatic hold and changed tests: three were made strict again | current |
| [review-of-the-standby-region](review-of-the-standby-region.md) | A model-made review: five faults, two unsteady tests, and the pause measured | current |
| [review-of-the-swap](review-of-the-swap.md) | A model-made review of the difference, overtaking, zones and draining: three faults | current |
| [review-of-watches-and-reads](review-of-watches-and-reads.md) | A model-made review of watch groups, the shelf and the read path | current |
| [test-changes-version-4](test-changes-version-4.md) | The tests that changed with cluster version 4, checked for strictness | current |
| [test-changes](test-changes.md) | Each change to a fault test, checked for strictness | current |
| [features-together](features-together.md) | What the checks catch when features are drawn together, the race detector, and two suspicions of the swap | current |
| [features-drawn-together](features-drawn-together.md) | Which pairs of version 6's features the simulator and `torture` draw, 1,700 fresh seeds, and each failure | current |
| [breaking-the-fixes-since-f7ed10af](breaking-the-fixes-since-f7ed10af.md) | Model-run tries at breaking the newest fixes, changed tests, and leads | current |
| [leads-at-f7ed10af](leads-at-f7ed10af.md) | What became of the guesses that the tests of the fourth release left | current |
| [changed-tests-since-b933dafb](changed-tests-since-b933dafb.md) | The tests that changed since b933dafb, checked for strictness | current |
| [automatic-retries](automatic-retries.md) | A model-made pass over the automatic retries, and why a repeat is harmless | current |
| [jobs-and-fast-paths](jobs-and-fast-paths.md) | A model-run pass over every reader that can meet a job, and over the bounds of the fast paths | current |
| [leads-about-clients](leads-about-clients.md) | Ten leads about clients and proxies, run by a model on real processes | current |
| [breaking-version-6-leases-and-streams](breaking-version-6-leases-and-streams.md) | Trying to break cluster version 6: upgrades, leases, streams and revert | current |
| [breaking-the-five-rules](breaking-the-five-rules.md) | Breaking the five rules on rollbacks and forks | current |
| [breaking-request-ids-and-identities](breaking-request-ids-and-identities.md) | Trying to break request IDs, the client and identities | current |
| [breaking-differences-and-format-4](breaking-differences-and-format-4.md) | Trying to break differences, drafts and file format 4 | current |
| [breaking-the-serving-path](breaking-the-serving-path.md) | Trying to break the serving path | current |
| [breaking-replacements](breaking-replacements.md) | Model-run tries at breaking `swapline replace` and spares | current |
| [breaking-referrals-and-the-lagging-file](breaking-referrals-and-the-lagging-file.md) | Model-run tries at breaking referrals, the lagging file and the last changes to serving, and a second reading of changed tests | current |
| [sixth-release-cases](sixth-release-cases.md) | A model-run pass over the cases that earlier reviews wrote, the upgrade from release 5, and the data of five releases | current |
| [sixth-release-promises](sixth-release-promises.md) | A model-made check of the promises against recorded traffic under faults, with the client, the proxy and replacement | current |
| [breaking-the-last-fixes](breaking-the-last-fixes.md) | Model-run tries at breaking the last fixes, and a second reading of the load generator and of changed tests | current |
| [what-release-6-gave-up](what-release-6-gave-up.md) | The promises that became narrower since release 5, and the tests that became weaker | current |
| [uses-of-the-wall-clock](uses-of-the-wall-clock.md) | A model-made list of what the wall clock deletes or picks | current |
| [breaking-release-6-and-its-fixes](breaking-release-6-and-its-fixes.md) | Ten model-run tests on real processes, the earlier cases, a check of changed tests, and the leads | current |
| [breaking-the-redesigns](breaking-the-redesigns.md) | A model-run test of the work on memory, overload and the tree, a check of its changed tests, and the leads | current |
