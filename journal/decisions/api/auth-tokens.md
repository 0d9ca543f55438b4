# Tokens, and auth that needs nothing rebuilt after a swap

**Status:** current.

etcd keeps tokens and merged permissions in memory and rebuilds them after an install. It has got that wrong twice
(etcd#14648, #13205), and replicas then decided one entry differently. Swapline also forwards requests between replicas
and has read replicas outside raft, so a token must be good wherever it lands.

## The first design, and its three faults

| Option | Why not, or why |
|---|---|
| A table in memory, as etcd's simple tokens | Lost on a swap or restart. Every login is a log entry. |
| A table in the file | Every login is a write, and so is every expiry. |
| JWT with a key file, as etcd's other kind | A key to distribute. etcd's carry the auth revision, so adding one user logs out the fleet. |
| **HMAC with a replicated secret** | Login is a read. Nothing is stored. |

The first release (`16c61bb`) built the last. The signature covers the user's password hash and the auth revision at which it was set. The hash alone
would revive a token if a tool set the same hash again; the revision alone can repeat after a restore.

It saved writes, and outside checks found the price:

1. Whoever read a backup could sign root's token for the running cluster.
2. Use did not extend a token, so python-etcd3, which logs in once, failed every call after an hour.
3. Expiry went by each replica's wall clock. With one two hours ahead, 10 of 30 users' watches were cancelled.

## Sessions

| Option | Verdict |
|---|---|
| Blank the secret in backups | A storage file copied as a backup still has it. Mends only the first fault |
| A signing key in each replica's memory, with its public half in the file | Mends only the first |
| Each replica remembers when it last saw a token, as etcd does | A token that is busy on one replica is dead on the next after a failover, and a restart either kills or revives it |
| **The table in the file after all** | Use is a fact about the cluster, so it has to be replicated. Then the file needs only a digest of the token |

These were weighed, and only the last was built. A login is one small entry, keyed by its log index. Each replica gathers the tokens that it is shown, and reports each
once in a twentieth of the TTL: by arithmetic about 220 a second for 40,000 busy machines, in a few batches.

The old signature stays inside the token. It ends the token when the password changes, with no index from users to sessions. It also lets a swapping replica tie
a watch to its user by its old file, which lacks the session. We nearly missed that: the Go client logs in for every stream, so no
watch would have opened during a swap.

Handing one user the same token at each login would bound the table. But then one client's use would keep another's idle token alive. So that starts only after 256
logins by one user at one replica within a period.

## The clock

Sessions expire by a clock in the file, which replicas push forward by their monotonic clocks. That leaves two kinds of outage.

- **No majority, but the replicas run.** Clients are trying and cannot be heard. Catching up afterwards would run the clock at several times its speed, and end
  tokens that are used every half hour. So at most a quarter of the TTL is counted.
- **All the voters are stopped.** Not counting that time would let a restart bring back a token that the first release refused. Only wall clocks know it.
  Comparing the new leader's with the old one's brings back the third fault. Comparing each with itself cancels a steady error, but not a clock that is wrong
  after a reboot. Believing it only in the first entry of a term fails in a rolling restart. So each voter's own comparison is a vote, and the clock goes to what a majority has reached.
  A sole voter is believed.

Until its vote is in, a replica that has just started must hold tokens back. We first did that only if its file showed a long gap, and a test failed once on a loaded machine:
the file had not been flushed since the login, so it showed nothing, and the call passed while the log was replayed. With a client that asks every millisecond, one run in four let an
expired token in. Now tokens wait for the vote's result, which says whether the clock has reached it.

## The upgrade

Bare signatures work for one TTL after the cluster's version is raised, and never in a cluster that was founded or restored at the new version. Turning them into
sessions as they are used would have helped clients that log in once, but also made a forged token last for ever.

The refusal is in `Apply`, by the replicated version, and not where requests enter. A wiped replica knows no version, and would have forwarded a forged write.
A certificate of no user is refused in the same place for the same reason.

## The cache

Checking a signature and reading a user's roles takes over 10 us, too much for each read. The result is cached, and the
question was what to key it by.

- The view or the file: views are replaced thousands of times a second, and a file outlives changes of permissions.
- The auth revision: two histories can reach one number with different rights, as a cluster and its restored backup do.
  `TestRightsFollowTheFileAndNotItsCounters` builds that case.
- **A SHA-256 chained over every auth command**, stored in the file. Equal digests mean equal auth state, so an entry is
  right wherever its key matches and nothing is ever invalidated. Leaving the command's body out of the digest fails that
  test; ignoring the digest fails four.

Logins do not move that digest. An entry holds the expiry that it last saw, which only grows, so the session is read again only once the clock has passed that.
Any change to users or roles empties the cache, at the cost of one first check for each token that is then used.

With 40,000 users, each with its own token and range, taken in a scattered order (`BenchmarkMayRead`, three runs each, a busy shared machine):

| | `16c61bb` | Sessions |
|---|---|---|
| A cached check, with no allocation | 1.4 to 1.6 us | 2.1 to 2.4 us |
| The first check after a change | 8.8 to 9.4 us | 17.5 to 18.0 us |
| Noting the use (`BenchmarkUse`) | | 0.2 to 0.3 us |

So a request with a token pays about 1 us more. A quarter of a microsecond is two more look-ups, of the clock and the cluster's ID; the rest is cache misses.

## Leases with many keys

A put with a lease, and every keep-alive, needs write permission on all the lease's keys. etcd checks each key, so
attaching n keys costs n squared. A lease's keys are stored in order here, so the check seeks from the end of each
permitted range to the next key, and costs at most one seek for each range.

## A wrong guess

We first took logins to be rare. etcd's Go client authenticates again for every stream that it opens, so 40,000 machines
with a watch and a keep-alive stream would cost 80,000 bcrypt runs on reconnecting: over an hour of one core, at an
assumed 50 ms each. A replica now remembers a keyed digest of each pair of hash and password that matched. The first
login of each user on each replica still pays, which is why the docs recommend certificates for a fleet.
