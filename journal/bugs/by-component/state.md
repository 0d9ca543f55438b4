# Bugs in the state machine

**Status:** fixed.

| Found by | Bug | Fix |
|---|---|---|
| The differential test | `RangeStream` with a sort target and no order streamed in key order, while `Range` sorted | It is refused, like other sorts |
| The differential test | A backward range was permitted if its start was; etcd refuses it. It returns nothing, so nothing leaked. | Both ends must lie in one permitted range |
| Reading the code against etcd#12342 | Each reply had a size limit, but nothing bounded a hundred at once | Large reads take turns (`Budget`) |

The model test and the fuzzers have found nothing. To see whether that means anything, twelve safeguards were removed one
at a time, and each removal failed a test:

| Removed | Failed |
|---|---|
| A deletion at the floor is kept | `TestDeletionAtTheFloorIsStillReplayed`, the model |
| The next sweep returns to the old floor | the same two |
| A version superseded within the floor's revision is kept | the model |
| An index entry is swept only if the deletion is still its newest change | the model |
| A past read stops at a key's creation | the model |
| Hashes skip what is not yet swept | the model, and two others |
| Cached rights are keyed by the auth digest | `TestNothingDerivedSurvivesASwap`, and three others |
| That digest covers each command's body | `TestRightsFollowTheFileAndNotItsCounters` |
| An expiry names the renewal that it saw | the model |
| A transaction's ranges are checked before its writes | `TestReplicasDecideATransactionAlike`, the model |
| Jump links | `TestPastReadOfAHotKeyTakesFewHops` |
| `ignore_value` reads from before the transaction | the model |
