# Searches overloaded the small replicas at the top of the tree

**Status:** fixed.

**Found by** a model-run [cold start on 500 machines](../../measurements/the-cold-start-again.md#500-machines), once the voters were no longer its limit. After 360 s about half of the whole replicas were ready, and a fifth of reads were refused.

**Cause.** Every search asks seven replicas of each level, from the top down, and each question costs a TLS handshake. So the few one-core replicas at the top answered up to 260 a second, and ran late. Their branches then searched too.

**Fix.** An upstream names each downstream to at most twenty searches a second, after a burst of a hundred. It was run on 244 machines, and not again on 500.

**Test.** `TestACrowdOfSearchesIsNotSentOnToEveryDownstream`.

**Cost.** In a crowd a search sees only a part of the tree, so it can miss a free place. One for a better place may see only the voters.
