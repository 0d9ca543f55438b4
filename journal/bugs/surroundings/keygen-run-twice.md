# A second run of the manual's `keygen` line emptied the public key

**Status:** fixed.

**Found by** a model-run test of the manual.

**Cause.** The shell empties `backup.pub` before `keygen` refuses to replace `backup.key`.

**Fix.** It still fails and keeps the key, but prints that key's public half.

**Cost.** None.

**Test.** `TestASecondKeygenKeepsTheKeyAndPrintsItsPublicKeyAgain`.
