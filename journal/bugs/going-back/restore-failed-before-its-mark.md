# After a failed restore, voters started as an empty store

**Status:** fixed.

**Found by** a model-run test of restores from a bucket.

**How it showed.** The file of `--decrypt-with` was missing. A script went on, and the voters bootstrapped an empty store.

**Cause.** Flags were checked and the source was opened before the data directory was marked.

**Fix.** The command marks the directory as soon as it knows its name. A first try left out command lines that cannot be parsed, and a model-run test of the fix found four such ways to an empty store. Those are now searched for `--name` and `--data-dir`. A second test found an empty `--name`, which now marks a given directory too.

**Cost.** A mistyped restore leaves a marked directory. `TestAURLIsRefusedInPlaceOfAPath` now allows that one.

**Test.** `TestARestoreMarksItsDirectoryWhateverFails`.
