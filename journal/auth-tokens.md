# Auth that needs nothing rebuilt after a swap

etcd keeps tokens and merged permissions in memory and rebuilds them after an install. It has got that wrong twice
(etcd#14648, #13205), and replicas then decided one entry differently. Swapline also forwards requests between replicas
and has read replicas outside raft, so a token must be good wherever it lands.

## Tokens

| Option | Why not, or why |
|---|---|
| A table in memory, as etcd's simple tokens | Lost on a swap or restart. Every login is a log entry. |
| A table in the file | Every login is a write, and so is every expiry. |
| JWT with a key file, as etcd's other kind | A key to distribute. etcd's carry the auth revision, so adding one user logs out the fleet. |
| **HMAC with a replicated secret** | Login is a read. Nothing is stored. |

Only the last was built. The secret is drawn when `AuthEnable` is encoded, since Apply may not draw. The signature covers
the user's password hash and the auth revision at which it was set. The hash alone would revive a token if a tool set the
same hash again; the revision alone can repeat after a restore.

Expiry is checked where a request enters, by reading the token's own claim; the signature check later covers that claim.
An expired token is replaced by an invalid one and not refused on the spot, because etcd ignores tokens while auth is
off, and only the view that answers knows whether it is.

The cost: the secret is in every backup. The docs say so.

## The cache

Checking a signature and merging a user's roles takes 9 to 11 us, too much for each read. The result is cached, and the
question was what to key it by.

- The view or the file: views are replaced thousands of times a second, and a file outlives changes of permissions.
- The auth revision: two histories can reach one number with different rights, as a cluster and its restored backup do.
  `TestRightsFollowTheFileAndNotItsCounters` builds that case.
- **A SHA-256 chained over every auth command**, stored in the file. Equal digests mean equal auth state, so an entry is
  right wherever its key matches and nothing is ever invalidated. Leaving the command's body out of the digest fails that
  test; ignoring the digest fails four.

With 40,000 users, each with its own token and range, taken in a scattered order, a check costs 1.4 to 1.7 us, mostly in cache
misses, and no allocation
(`BenchmarkMayRead`, a busy shared machine). Any change to auth empties the cache: 40,000 x 11 us, spread over the next requests.

## Leases with many keys

A put with a lease, and every keep-alive, needs write permission on all the lease's keys. etcd checks each key, so
attaching n keys costs n squared. A lease's keys are stored in order here, so the check seeks from the end of each
permitted range to the next key, and costs at most one seek for each range.

## A wrong guess

We first took logins to be rare. etcd's Go client authenticates again for every stream that it opens, so 40,000 machines
with a watch and a keep-alive stream would cost 80,000 bcrypt runs on reconnecting: over an hour of one core, at an
assumed 50 ms each. A replica now remembers a keyed digest of each pair of hash and password that matched. The first
login of each user on each replica still pays, which is why the docs recommend certificates for a fleet.
