# Stale authentication state

**What these bugs share.** Whether a token lives depends on replicated time, and on uses that each replica reports. A replica that was late, paused or just started judged a caller by its own part of that state.

**What answers them today.** Tokens are [replicated sessions with a clock of their own](../../decisions/api/auth-tokens.md). Every new watch with a token is [checked by a linearizable read](ended-token-opens-a-watch-at-a-late-replica.md).

| Entry | About | Status |
|---|---|---|
| [ended-token-opens-a-watch-at-a-cut-off-replica](ended-token-opens-a-watch-at-a-cut-off-replica.md) | A token that had ended opened a lasting watch at a replica that was cut off | replaced |
| [ended-token-opens-a-watch-at-a-late-replica](ended-token-opens-a-watch-at-a-late-replica.md) | A token that had ended opened a lasting watch at a voter that heard late | fixed |
| [idle-token-outlives-an-early-outage](idle-token-outlives-an-early-outage.md) | An outage just after `auth enable` did not count against tokens | fixed |
| [paused-replicas-age-tokens](paused-replicas-age-tokens.md) | Each replica that was paused in an outage aged tokens by a quarter of their TTL | fixed |
| [starting-replica-refuses-watch-with-token](starting-replica-refuses-watch-with-token.md) | A replica that had just started refused a watch that had a token | fixed |
| [strangers-change-reaches-the-leader](strangers-change-reaches-the-leader.md) | A stranger's change of members reached the leader's vetting | fixed |
| [token-in-use-ends-when-a-majority-returns](token-in-use-ends-when-a-majority-returns.md) | A token in use at a survivor ended when a majority returned together | fixed |
| [token-use-forgotten-at-stop](token-use-forgotten-at-stop.md) | A replica that stopped forgot the last uses of tokens | open in part |
| [tokens-in-use-end-when-a-voter-returns](tokens-in-use-end-when-a-voter-returns.md) | Tokens in use ended when a second voter returned | fixed |
| [new-token-escapes-read-limits](new-token-escapes-read-limits.md) | At a lagging replica, a new login had no limit on its reads | fixed |
| [watch-outlives-a-role-that-came-by-a-later-bind](watch-outlives-a-role-that-came-by-a-later-bind.md) | A watch outlived a role that came by a later `access bind` | fixed |
