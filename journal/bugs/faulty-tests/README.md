# Faulty tests

**What these bugs share.** The fault was in a test or a checker. It checked less than it claimed, or failed on a sound store.

**What answers them today.** The [simulator](../../decisions/development/simulator.md) runs on a virtual clock, and planted bugs show that its checks fire. Changes to fault tests get [a separate, model-made check](../../reviews/test-changes.md).

| Entry | About | Status |
|---|---|---|
| [freezes-were-never-judged](freezes-were-never-judged.md) | No test judged a freeze, and other fault tests checked less than they claimed | fixed |
| [margins-of-tests-on-processes](margins-of-tests-on-processes.md) | Tests on real processes failed by chance, for ten faults of the product and several of their own | fixed |
| [found-by-dithering](found-by-dithering.md) | Tests on processes failed once in hundreds of runs, for five faults of the product and a few kinds of false premise | fixed |
| [python-test-mixes-its-lines](python-test-mixes-its-lines.md) | The Python test of lost rights failed now and then | fixed |
| [recorder-takes-its-certificate-for-no-credential](recorder-takes-its-certificate-for-no-credential.md) | The recorder reported answers without a credential on a sound cluster | fixed |
| [tests-that-failed-by-chance](tests-that-failed-by-chance.md) | Three tests that failed now and then | fixed |
| [archive-tests-lost-their-reach](archive-tests-lost-their-reach.md) | Two tests of the archive checked less after a fix | fixed |
| [simulator-gives-up-a-shared-name](simulator-gives-up-a-shared-name.md) | The simulator gave up replicas by a name that two had | fixed |
| [archive-test-outran-the-trimming](archive-test-outran-the-trimming.md) | A test of the archive outran the trimming of the logs | fixed |
| [four-gentler-tests](four-gentler-tests.md) | Four tests checked less than they seemed to | fixed |
| [read-was-not-the-first-question](read-was-not-the-first-question.md) | Three tests took a read for the node's first question | fixed |
| [uncommitted-flush-taken-for-a-write](uncommitted-flush-taken-for-a-write.md) | A test took an uncommitted flush for a saved write | fixed |
| [unproven-voter-passed-for-whole](unproven-voter-passed-for-whole.md) | A voter passed for healthy before its disk was proven | fixed |
| [scripted-operator-missed-two-steps](scripted-operator-missed-two-steps.md) | The simulator's operator missed two steps of the runbooks | fixed |
| [race-detector-crashes-on-a-due-timer](race-detector-crashes-on-a-due-timer.md) | The race detector crashed in the client's tests | fixed |
| [background-probe-meets-a-bare-inlet](background-probe-meets-a-bare-inlet.md) | A test of elections crashed now and then | fixed |
| [a-thinned-crowd-passed](a-thinned-crowd-passed.md) | The benchmark passed runs whose crowd its load generator had thinned | fixed |
| [transfer-tests-raced-the-clock](transfer-tests-raced-the-clock.md) | The tests of transfers raced a real clock | fixed |
| [long-reads-lay-in-the-load-generator](long-reads-lay-in-the-load-generator.md) | The longest reads beside 20,000 readers lay in the load generator | fixed in part |
