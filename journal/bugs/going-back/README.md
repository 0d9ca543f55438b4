# Going back

A revert, a restore or an export gave another state than the operator had asked for or been told of.
In each, something stood in for the state that did not fix it: a key's absence, a revision, or the time in a file's name.

| Entry | About | Status |
|---|---|---|
| [revert-repeated-a-write](revert-repeated-a-write.md) | A repeat after a lost reply undid deletions | fixed |
| [revert-preview](revert-preview.md) | The preview missed later puts | fixed |
