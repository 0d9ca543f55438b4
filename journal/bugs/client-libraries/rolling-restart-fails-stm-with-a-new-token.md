# A rolling restart failed some calls of a Go client that had just logged in

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** STM, changes of roles and Lock calls got `this replica is catching up`, though the client had healthy endpoints.

**Cause.** A starting replica refuses a token that it cannot judge yet. Go's client sends most refused calls again, and writes of keys wait, but these did neither.

**Fix.** That client gets the one refusal after which it sends any call again, for a transaction that reads and for the Auth, Lock and Election services.

**Cost.** If no endpoint can take the call, its error is `there is no connection available`.

**Test.** `TestGoClientPassesAStartingReplicaThatCannotJudgeItsToken` failed without the fix.
