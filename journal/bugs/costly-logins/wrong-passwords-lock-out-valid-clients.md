# Wrong passwords kept other users from logging in

**Status:** fixed.

**Found by** a model-run test of access control.

**How it showed.** With 300 machines on an old password, root's login took up to 5 s or failed.

**Cause.** All logins waited in one queue for a hashing slot, even those whose password was remembered. A slot was also held through a read round, or a whole write.

**Fix.** `token.Gate` holds a slot only for bcrypt. The logins of one name take turns, and a live token has turns of its own. Logins with the same wrong password share a hash.
Names that failed last time enter the queue a few at a time. A new password is hashed only after its caller is found to be root.
A replica whose file is behind still holds a slot while a peer judges the login.

**Other ways.** Only looking at the remembered passwords first would let a guesser hang up on each slow answer and try the next at once. So a miss keeps the turn until it is hashed.

**Cost.** One name's different passwords are hashed one at a time. A hash that has its turn runs even if the caller has gone. Adding a user takes one more small read.

**Tests.** `TestWrongPasswordsHoldUpNoOtherUser` had root wait for all 100 guessers without the fix. In the original case root's longest login took 34 ms. `internal/token/gate_test.go` has the gate's rules.
