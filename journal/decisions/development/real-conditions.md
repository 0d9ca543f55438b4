# The fleets under real conditions

**Status:** current.

The [three fleets](three-fleets.md) held 250,000 machines in plain text, on a fresh file and over loopback. Nobody runs a fleet that way.
With TLS and users alone, a separate generator found 125,000, 160,000 and under 31,000. Work on speed would have been steered by a benchmark that hid its largest costs.
[Benchmarking](../../../internal/lab/bench/README.md#real-conditions) lists the conditions, and [the runs](../../measurements/fleets-under-real-conditions.md) have the figures.

## Links and distance

| Option | Finding |
|---|---|
| netem | Neither kernel at hand has it, nor `fq`, whose pacing could stand in. They have token buckets, veth and tun |
| The existing TCP proxies | They see only peers, so they cannot cap a link that clients share. They also end TCP, so that no window ever waits for the round trip. They remain for `--link 0` |
| Classes on loopback's ports | Not built. A peer's outgoing connection has no port of its own, and one queue's lock would serve every packet of the machine |
| A namespace for each replica, with token buckets, and a relay on tun devices | Taken. The cap is in the kernel, and only packets between zones reach a process |

The benchmark starts itself again in a namespace of its own, so it changes nothing on the machine and leaves nothing behind.
The relay reads and writes runs of up to 64 KiB with their offloads undone, so it never cuts a packet or adds up a checksum.

| The network by itself, two runs each | Round trip p50; p99, µs | One stream, Gbit/s |
|---|---|---|
| Client to replica | 18; 76-104 | 9.5, 9.6 |
| Within a zone | 23-31; 65-102 | 9.4, 9.4 |
| Between zones, the relay waking for each packet | 2,408-2,432; 2,592-2,644 | 7.0, 6.9 |
| Between zones, the relay looking every 250 µs | 2,212; 2,423-2,471 | 7.5, 7.6 |

One stream between zones stays under the cap. Whether TCP's largest window or the relay's one thread for each replica is the cause was not traced.

**The first relay took 1.8 to 2.1 cores** for about 30,000 packets a second. The guess had been 0.3, at 5 µs a packet. But each packet woke a thread twice, and a wake-up is dear in a virtual machine.
Looking every 250 µs, it takes 1.0 to 1.4. That includes the receiving side of TCP, which a real replica would pay for too.
It runs on the replicas' cores at real-time priority. On the load's cores it would wait behind workers that never yield.
One thread for all replicas would wake less, but at 0.85 of a core for one stream it would cap the whole cluster near one link. That was not built.

One pair of runs of the proxied fleet at 150,000, with the first relay, gives the network's whole effect:

| | Loopback | Links and zones |
|---|---|---|
| Read p50; p99, ms | 3.6; 19 | 5.6; 28 |
| Watch delay p99 from the return on, ms | 262 | 541 |
| The replicas' cores, without the relay | 14.9 | 15.8 |

Clients are at no distance. Delaying a million events a second in a process would cost more than the load itself.

## Users

The generator sent any request over any connection, and borrowed any other when a replica was away. A role that is limited to a prefix forbids both.
Giving every user a role over all keys would have kept that, and would have flattered a server that remembers its last permission check.

So each user now has one rack of keys, and a *team* of connections that covers every endpoint, as one client of etcd does. A request goes to its key's team, and borrows only there.
That decides the count: 1,000 connections make 200 proxies. It also puts a hot key's reads on 90 connections of the direct fleet, where they had been spread over 11,000.

## Values

A body is some text, some noise and more text, all of which follow from the stamp. So every byte is still checked with no memory of the writes.

| Kind | Size and text follow from | Noise | Checking 500 B, in the cache |
|---|---|---|---|
| Unrelated, as before | The key and the write | None | 191 ns |
| Real | The key | 8 B of a heartbeat, or a tenth of an object | 193 ns |
| Encrypted | The key | All | 278 ns |

Slices of a random corpus would repeat, which a store that shares blocks could exploit. AES would allocate for each value. The noise takes one multiplication a word.
Encrypted values are the default, because no change to the store can make them the easier kind.

## The two larger targets

Their sizes were given, and their mixes were not. These are choices:

- **20 million keys.** Idle keys under another prefix would only enlarge the swap, since the fleet's own part of the index would stay small. Shrinking all objects to 500 B would lighten the writes.
  So the fleet keeps its million keys, and its waves go evenly over 19 million more.
- **Large objects.** One object in eight is a Node. Heartbeats stay, and objects make up the rest of the 65 MB/s. There are no waves, so that rate is both the mean and the peak.

## Set-up

Keeping five aged directories would need as much disk again, and would carry members' addresses. A backup is an image of the file, so one replica ages the data, and each run restores its backup.

| Seconds, at 150,000 machines; 60,000 for direct | Kubernetes | Proxied | Direct |
|---|---|---|---|
| Loading, ageing and saving, once | 22 | 18 | 30 |
| Restoring and starting five | 7 | 6 | 7 |
| Writing a minute of history | 19 | 10 | 2 |
| Restarting, adding users and connecting | 3 | 10 | 17 |

The history depends on the machines, so it is not in the backup. It is written in the traffic's mix of sizes, so that each compaction frees what it would have.
Ageing used to stop as soon as the file's size had settled. It now makes one whole rewrite first.

## What the generator cannot do

The direct fleet plans 30,000 reconnections in 3 s. A client's handshake in `crypto/tls` took 600 µs on one busy core: 190 for ML-KEM, 135 for X25519, 100 to verify and 55 to sign.
Eight cores took 4.2 to 5.7 s for the crowd, and longer the more machines they played. So the servers meet a thinner crowd than planned, and the run says so.

| Not built | Why |
|---|---|
| Making the key shares beforehand | It would save a fifth, which is not enough |
| Offering X25519 alone, or resuming sessions | etcd's client does neither, and the server's work would shrink too |
| Dialling on the replicas' idle cores | It would take them just when the replicas need them |

## Mistakes

- The prepared file is made on loopback, which is down in a new namespace. The first run waited five minutes for a healthy replica.
- One authority signed both clients and peers. The server rightly refused to turn authentication on until the peers' name was pinned.
- Three Kubernetes runs failed on writes before their fault, at 150,000 to 225,000 machines. The set-up had just written about 20 GB, so it now waits for the cleaner and syncs the file system. None has failed so since, but that cause is not proven.
