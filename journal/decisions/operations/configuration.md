# Configuration: etcd's names, and nothing ignored in silence

**Status:** current.

An operator arrives with etcd's unit file or YAML. The worst outcome is a start that succeeds with some of it ignored:
without mutual TLS, say, or on a new, empty directory.

## Settings that only etcd has, at first

| Option | Verdict |
|---|---|
| Accept and ignore them | The easiest move, but `--wal-dir` or `--unsafe-no-fsync` would seem to work. |
| The parser's "unknown flag" | It gives one flag a run, and suggests a flag with a similar name. |
| Refuse them by name, all at once, each with its reason | Kept. A test reads `etcd --help`, and requires each flag to be either taken or refused. |

`ETCD_*` variables first got a warning. But with URLs given as flags and `ETCD_TRUSTED_CA_FILE` in the environment, the
replica would have served everyone. They now stop the start. Unknown `SWAPLINE_*` variables cannot, because Kubernetes
injects `SWAPLINE_PORT` and its like. For the same reason as the first, a certificate without an `https` URL is an error.

## Taking them after all

Tried as a new operator would, that was too strict. The settings of kubeadm, Bitnami's chart, Debian's unit, Milvus and etcd's own sample
were all refused, mostly for harmless tuning. `member add` printed `ETCD_*` variables that `serve` then refused. Worse, the advice could
harm: "remove it" turned kubeadm's `--experimental-watch-progress-notify-interval=5s` into ten minutes.

The question is now asked of each value: would going without it weaken security or lose data? If not, it gets one log line.
`--unsafe-no-fsync` and `--wal-dir` pass by that test. `--auto-tls=false` passes and `--auto-tls` does not.

| Option for the other spellings | Verdict |
|---|---|
| Hidden kong flags and aliases for each | Not built: some 80 fields, and kong reads `-name` as four short flags. |
| Parse with Go's `flag`, as etcd does | Not built: a second parser, and other errors for the same mistake. |
| Respell the arguments once, before kong | Kept. Flags, variables and the file then meet in one resolver. |

- `ETCD_*` variables rank below the file. etcd ignores them beside one, and Debian's unit always sets `ETCD_DATA_DIR`, so the other order would move a store.
- Accepting `--wal-dir` opened a hole: etcd's directory was known by `member/wal`, which such a member lacks. It is now known by `member/snap` too.
  With no `--data-dir`, a `NAME.etcd` nearby stops the start, since the store would be empty.
- Bitnami's default sets `ETCD_ROOT_PASSWORD`, which its script turns into authentication, with peers in plaintext. We refuse that pair by design, so the variable is refused by name.
- A listed cipher suite that Go calls insecure is left out. Offering fewer suites weakens nothing.

The first version of this, in b32ac4e, took more. These parts were left out:

| It took | Why not |
|---|---|
| A blank value for any choice, as its default | `--initial-cluster-state=` from a failed template would mean `new`. Only `--tls-max-version` may be blank, as it is in etcd. |
| `cipher-suites` without TLS, as in etcd's sample | [Whoever sets it expects protection](../../bugs/credentials/tls-settings-with-no-effect-pass.md). |
| Port 0, and `0.0.0.0` as a lone voter's advertised peer URL | The URL goes into the list of members, where a later replica could not dial it. |
| gRPC on `--listen-client-http-urls` with the gateway off | In etcd such a port gives no access to the store, and may have no TLS for that reason. |

The installations' settings in the tests are written out by hand. Neither kubeadm nor Helm was run.

Of 32 rewritings of etcd's sample file, 27 read the same. Three were invalid YAML, one was empty and one had commas in the name. Of 30 of our own sample, 17 read the same, and 13 were refused with their cause. None was misread.

## Foreseeing the move

`--check` read only the settings, so it passed expired certificates, etcd's own directory, and a snapshot with authentication on
behind a shared authority. The last was found with etcd already stopped. It now runs the start's own tests, on the snapshot if one is named.
Only then does it try the ports and the directory's rights. The first version always did, which would have failed a check of another machine's file, as the manual allowed.

`--keep-revision` is right only for etcd's last state, and an expiring lease is enough to spoil that.

| Way to stop etcd's writers | Verdict |
|---|---|
| A firewall, or other client URLs | It stops keep-alives too, so leases expire and keys go. |
| A `NOSPACE` alarm | Deletes and expiries go on. |
| A `CORRUPT` alarm | Kept. Puts, deletes and revocations are refused, a snapshot still works, and `alarm disarm` undoes it. A lease of 6 s outlived 7 s of it. |
| Stop etcd and import its `db` | Kept as the fallback, since `etcdctl` cannot raise an alarm. |

Neither is taken on trust. `--last-state-of` compares the revision, the authentication revision and the lease IDs with the stopped member's file.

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
