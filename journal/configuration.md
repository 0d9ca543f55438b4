# Configuration: etcd's names, and nothing ignored in silence

An operator arrives with etcd's unit file or YAML. The worst outcome is a start that succeeds with some of it ignored:
without mutual TLS, say, or on a new, empty directory.

## Settings that only etcd has

| Option | Verdict |
|---|---|
| Accept and ignore them | The easiest move, but `--wal-dir` or `--unsafe-no-fsync` would seem to work. |
| The parser's "unknown flag" | It gives one flag a run, and suggests a flag with a similar name. |
| Refuse them by name, all at once, each with its reason | Kept. A test reads `etcd --help`, and requires each flag to be either taken or refused. |

`ETCD_*` variables first got a warning. But with URLs given as flags and `ETCD_TRUSTED_CA_FILE` in the environment, the
replica would have served everyone. They now stop the start. Unknown `SWAPLINE_*` variables cannot, because Kubernetes
injects `SWAPLINE_PORT` and its like. For the same reason as the first, a certificate without an `https` URL is an error.

## Order of sources

etcd ignores flags and variables once there is a file. Here a flag beats a variable, which beats the file. Kong's own
support puts a file above variables, and would give `SWAPLINE_DATA_DIR` to every subcommand, so `serve` has one resolver
for both. It passes YAML scalars on as text, which keeps a token such as `007` intact and gives all three sources one
parser.

I rewrote a sample file in 28 ways (line endings, byte-order marks, quoting and so on). 24 read the same, and three were
invalid YAML and refused. An empty file started a replica on the defaults, and is now refused too.

## Reloading certificates

| Option | Verdict |
|---|---|
| On SIGHUP | Needs a hook in whatever renews them. |
| Watch the files | Misses swaps of a parent symlink, which is how Kubernetes updates a secret. |
| Load them at each handshake | Fails handshakes between the write of a certificate and that of its key. |
| `stat` them at each handshake, and keep the last set that loaded | Kept. No goroutine and no timer. |

A `tls.Config` has no hook for the dialling side's authorities. The usual trick is to turn verification off and redo it
in a callback, but that callback is not told the host when it is an IP address. The transport asks for a fresh
configuration at each dial instead.

## The peer port and authentication

Peers are never asked for a password. The first rule was "mutual TLS or loopback". That is not enough when one authority
signs both clients and peers, a common set-up: any machine's certificate then opens the peer port. The rule now needs
separate authorities or a list of peer names. etcd also checks a peer's source address against its certificate. That does
not help here, since a fleet machine's certificate may well name its own address.

An exposed replica stops when it learns that authentication is on. So enabling it through one safe replica could have
stopped the majority. `AuthEnable` now asks every member first. Loopback alone was
[not enough either](unsafe-defaults.md#the-peer-port-on-loopback).

## Memory

Go follows a cgroup's CPU quota by itself, but not its memory limit. The heap gets half, because the file is read through
the page cache and that is charged to the same cgroup. The half is a judgement, not a measurement.
