# Names from URIs and JWTs, and one role for a fleet

**Status:** current.

A fleet's machines have SPIFFE certificates or JWTs already, and Swapline knew only common names, each with a user and a role.
[docs/operate/security.md](../../../docs/operate/security.md#one-role-for-a-fleet) has the result.

## Choices

Only the first of each was built.

| Question | Chosen | Against |
|---|---|---|
| Who checks a JWT | The replica that takes the call, as for a certificate | The state machine has no clock and no files. Trading a JWT for a session costs a write for each renewal, and clients that etcd's libraries do not have |
| How the name travels | In the token's field, in a form that clients cannot present | A new field changes every command, keep-alive and forwarded read. As a common name, it could collide with one. An earlier release refuses this form by itself |
| A user who is named `jwt:x` | The outsider is shut out | Refusing such users cannot reach those that exist already |
| Where `{user}` lives | In rules beside etcd's permissions | In them, a stored prefix would change its meaning with an upgrade |
| Backups and monitoring | Powers that a role is given | With built-in names, an existing role called `backup` would gain every value |
| `{user}` | Fills one whole part of the prefix | With only a slash after it, `b` under `/x{user}/` meets `xb` under `/{user}/` |
| Two prefixes with `{user}` in different parts | The second is refused if some name would bring them together, as `config` does `/m/{user}/` and `/m/config/{user}/`. At first it was accepted, which [leaked](../../reviews/breaking-request-ids-and-identities.md) | Shutting out such names would have a new rule take a machine's rights away unasked |
| Deleting a user whose name fits a pattern | Refused until the name is blocked | Allowing it breaks the promise that a deleted user's certificate opens nothing. Blocking unasked would shut out a fleet whose users are being cleared away |
| Ending streams | A timer for each, tied to the JWT's key | Going through 90,000 streams twice a second costs when nothing expires. Closing the connection hits a proxy's other callers |

A stream whose JWT is refused also ends, after 2 s. Its JWT could pass later, when its key arrives, and nothing would then watch for the expiry.

## What naming costs a read

A verdict is kept with the connection's metadata, so a call costs a look at the clock. A signature is never checked on the poller: the first call with a new JWT goes to a worker.

One replica on one core answered linearizable reads of one key over mutual TLS, on 8 connections. The five kinds of caller took turns. These are the median microseconds of the server's CPU for a read, on a busy machine whose quartiles lay about 10% to each side.

| Caller | grpc-go, header table of 1 KiB (21 rounds) | grpc-go, 4 KiB (21 rounds) | Frames encoded beforehand, 4 KiB (61 rounds) |
|---|---|---|---|
| Common name | 11.5 | 15.1 | 8.41 |
| URI | 12.2 | 14.6 | 7.99 |
| A login's token | 12.6 | 15.6 | 8.69 |
| JWT of 228 bytes | 12.7 | 16.2 | 8.44 |
| JWT of 1,040 bytes, as Kubernetes issues | **26.1** | 17.0 | 8.94 |

Compare only within a column. The guess was that the verdict's look-up would be the cost. It was HPACK: the server asks for a table of 1 KiB to save memory, a long JWT never fits, and so every call brought it again in Huffman code.
With `--jwt-keys-file` the table now stays at 4 KiB, which costs up to 4.5 KiB a connection.

In the first two columns the client is the bottleneck, and a longer header slows it, so the server's batches shrink. The last has equal batches. There a URI and a short JWT cost nothing that shows, and a long JWT 6% more than a common name, or 3% more than a login's token.
That misses the goal of 5% by less than the noise. Profiles agree: decoding headers, naming and finding rights took 9.0% of the samples for a common name, and 13.6% for the long JWT.
What is left is the clients' doing. Each new `grpc-timeout` enters the table, and pushes the JWT out about every 50 calls.

So a connection now keeps its last long value beside that value's encoding, and compares instead of decoding. `BenchmarkHeadersWithALongToken` went from 304 to 385 ns a call to 160 to 215, in four alternate runs: about 2% of a read.
The encoding takes 0.8 KB a connection, and spares a second copy of the JWT. No other connection shares it, since it is a secret.

The table has what a JWT of 998 bytes then cost beyond a common name, with both builds and both callers in random turns, 101 rounds a run.

| Run | Before: grpc-go; raw frames | After |
|---|---|---|
| First, by the ratio of medians | 2.1%; 3.3% | **5.9%**; 0.8% |
| Second, the same | 3.8%; -0.4% | 4.0%; 0.4% |
| Second, by the median of each round's ratio | 4.9%; 5.8% | 3.5%; 3.4% |

The machine was very busy, and the quartiles lay 10 to 15% to each side. So the cost is probably under 5%, but these runs neither prove that nor tell the builds apart. That needs a quiet machine.
What remains is a look at the clock, and 15 more bytes a call to decrypt. The server cannot stop a client from indexing its timeouts.

A fleet of 250,000 distinct names has not been run.

## A bug on the way

A reply's kind was written as a byte and read as a varint. The list of rules was the first reply with a kind above 127, and a partial replica that asked a peer for it said that it was catching up.
