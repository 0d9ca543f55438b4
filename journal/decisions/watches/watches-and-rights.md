# Watches that lose their rights

**Status:** current.

## Ending one so that its client notices

Widening a role by a revoke and a grant cancelled the one watcher, with `permission denied` as the reason. That is a legal
message, but etcd never sends it for an open watch, and its clients show it. We read three of them:

| What the server does | Go 3.7 | python-etcd3 | npm etcd3 1.1.2 |
|---|---|---|---|
| Cancels an open watcher, with a reason | Closes the channel, with no error | Ignores it | Error |
| Cancels it as compacted | Error | Error | Error |
| Refuses a create | Error | Takes it for a watch with ID -1 | Error, but its queue of creates never moves again |
| Ends the stream with `Unavailable` | Logs in again, and resumes every watcher | Error for every watcher | Resumes |
| Ends the stream with another code | Error for every watcher | The same | Resumes |

Calling it a compaction would reach all three, but it is a lie, and makes a client list again. So the stream ends. The Go client is
moved, as when its replica is cut off: its other watchers get their progress first and go on, and the one without permission is
refused when it resumes. If the grant has arrived by then, it misses nothing. Other clients get the real error.

The third row is a second silent case, which etcd has too. By its code, npm's client would resume, be refused the lost key, and
never ask for the others. Python and Node, known by their user agent, now have their stream ended after the refusal. For
everyone else a refusal leaves the stream open, as on etcd.

## A stream that is older than its token

A stream's credential was checked for expiry only when it opened. Now each create is checked, and an open watcher is held to the
user instead of the token. Refusing as etcd does would break Go programs that worked: the Go client never logs in again for
a stream that is open, so after an idle hour every new watch would fail. Its stream is moved instead, once.

## A user and a role for each of 40,000 machines

| | Before | After |
|---|---|---|
| Enrolling one machine (five changes) beside 40,000 watches, `BenchmarkEnrol` | 2.4 s | 94 us |
| Heap for each new token, 100 users of a role with 1,000 permissions, `TestTokensShareTheirRolesPermissions` | 139,075 B | 229 B |
| A cached check among 40,000 users, `BenchmarkMayRead` | 2.3 us | 1.9 us |
| The first check after a change | 13 us | 17 us |

One run each, on a busy shared machine, so the last two rows say little.

Against one real replica, with 40,000 users who each have a role, a token and a watch (two runs of each build, sharing seven cores with the client):

| | `16c61bb` | `0f46c50` |
|---|---|---|
| The longest wait for an event while 25 more are enrolled | 8.9 and 6.8 s | 6.6 and 2.8 ms |
| 40,000 logins, all with one cheap hash | 0.9 and 0.9 s | 2.0 and 1.8 s, each now a write |
| Memory with the watches open | 187 and 203 MiB | 283 and 291 MiB |
| 200,000 reads with 200 in flight | 4.7 and 4.3 s | 6.9 and 5.9 s |

The index of streams is 22 MB of that memory, before the collector's doubling. The later build has many other changes, so we ran the commit that brought sessions (`c71df73`)
against its parent. 400,000 reads took 10.7 and 11.7 s against 11.0 and 10.4 s, and 37 and 42 us of the server's CPU each against 37 and 40. So sessions cost the slower
logins and about 40 MiB, and little of the reads' time. We did not find the rest of that. The machine was overloaded throughout.

A command now names the users that it changed and the roles that it narrowed, and the hub finds streams by both. A new permission on a
shared role rechecks nobody. A revocation from one, or a swap across a change, still checks everyone concerned.

Merging permissions once for each user, not each token, was the obvious fix. But 40,000 users who each hold their own role and one large
shared role would still copy the large one 40,000 times. So sets belong to roles, and a check walks the union.
