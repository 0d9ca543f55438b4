# Keeping clients off the peer port

**Status:** current.

The peer port asks for no password, so authentication is worth only as much as its guard. Outside checks got past that guard in five ways.

## Chains

The guard compared the two files of authorities at the start, for a direct signature. Peers that trust a root, with clients issued
two levels below it, passed: the intermediate between them is in neither file. The caller brings it.

| Option | Verdict |
|---|---|
| Follow longer chains through the files | Cannot see an intermediate that is in no file |
| Always demand `--peer-cert-allowed-cn` | Breaks every cluster set up by the manual |
| Refuse a chain through the clients' authority only while authentication is on | A wiped or lagging replica does not know that it is on, and a connection outlives the switch |
| **Always refuse it, unless the authority is plainly shared** | Chosen. A shared authority is the common way to run without authentication, and still refuses `auth enable` |

Authorities are matched by public key, so a renewed or cross-signed one counts. One case is beyond any check: an issuer that both
roots have signed is a peers' authority, whatever else it issues.

## Reloads

The comparison now runs at each reload. Stopping the replica, as at a start, would let one pushed file stop the cluster. Refusing the
shared certificates at the handshake would cut real peers off when their authority is added to the clients' file. So the new files are
treated as a half-finished rotation is, and are tried again when the other side's change.

## Open connections

A certificate was checked only at the handshake, and a watch can last for months. The first fix gave each peer connection a goroutine
that repeated the check every 2 s. It missed clients, and it missed a removed authority, since it looked only at the chains that the handshake had verified.

| Option | Verdict |
|---|---|
| That goroutine for clients too | Not tried. 40,000 goroutines and 20,000 looks at the files a second, where an idle connection has no goroutine |
| Check at each request | Not tried. It slows every read, and an open watch makes no request |
| Close every connection when the files change | Not tried. A routine renewal would make the whole fleet reconnect |
| **One timer for each side, which checks new connections, and all of them after a reload** | Chosen, for both ports |

With 40,000 connections, on a shared machine, a pass took 17 to 41 µs while the files were unchanged, and 0.23 to 0.32 s of one core after a reload. It holds
no lock while it checks. A new connection is checked once because its handshake may have begun before a reload and ended after the pass.

## The rest

- The loopback guard looked at the caller's address, but a local process may bind any of the machine's. It now looks at both ends.
  Reading it for other cases found that any certificate skipped it, a client's too if the authority was shared.
- Allowed names were checked only by the listener. A client with a certificate could listen in a stopped replica's place.
- Blank keys are skipped, because etcd's sample file is full of them. A blank authority or revocation list is now refused where TLS is on.
