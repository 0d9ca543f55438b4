# Our own client and proxy

**What these bugs share.** The client hides moves and repeats from its caller, and so must judge what each answer proves. It took codes, silence and any success for more than they say, in three loops that disagreed.

**What answers them today.** [One loop](../../decisions/api/one-loop-in-the-client.md) weighs and judges every attempt. An outcome is unknown unless a replica has marked it, and whatever waits is bounded.

| Entry | About | Status |
|---|---|---|
| [put-overwrites-a-successor](put-overwrites-a-successor.md) | A registration overwrote its successor's key | fixed |
| [refused-write-applies-through-its-hedge](refused-write-applies-through-its-hedge.md) | A write that was reported as refused applied through its hedge | fixed |
| [large-reply-passes-for-a-refusal](large-reply-passes-for-a-refusal.md) | An applied write was called refused over its reply's size | fixed |
| [early-etcds-progress-drops-events](early-etcds-progress-drops-events.md) | Pointed at an early etcd 3.5, the client dropped events | fixed |
| [watch-outlives-a-restore](watch-outlives-a-restore.md) | A watch with a password outlived a restore, or was told too low a revision | fixed |
| [confirmation-sets-node-back](confirmation-sets-node-back.md) | Behind the proxy, Node's client heard events twice | fixed |
| [watches-cross-behind-grpc-proxy](watches-cross-behind-grpc-proxy.md) | Behind `etcd grpc-proxy`, one watch got another's events | fixed |
| [password-acts-as-certificate](password-acts-as-certificate.md) | A client with a password acted as its certificate | fixed |
| [proxy-lends-its-certificate](proxy-lends-its-certificate.md) | The proxy lent its certificate to an idle stream | fixed |
| [good-token-is-dropped](good-token-is-dropped.md) | A move while the issuer was down cost a lease and its watches | fixed |
| [brief-refusal-ends-a-registration](brief-refusal-ends-a-registration.md) | After an outage, two seconds of refusals ended a registration | fixed |
| [restart-after-a-restore](restart-after-a-restore.md) | After a restore, a program's next restart lost its registration | fixed |
| [dark-read-replicas-slow-a-move](dark-read-replicas-slow-a-move.md) | Read replicas behind a firewall made each move take 6 s | fixed |
| [storm-of-dials](storm-of-dials.md) | A fleet kept a congested network full | fixed |
| [watch-cancels-the-back-off](watch-cancels-the-back-off.md) | In an outage, one watch cancelled the back-off of dials | fixed |
| [proxy-keeps-the-old-authority](proxy-keeps-the-old-authority.md) | The manual's change of CA stopped every proxy | fixed |
| [short-deadlines-never-move](short-deadlines-never-move.md) | A client with short deadlines never left a failed replica | fixed |
| [status-keeps-a-cut-off-replica](status-keeps-a-cut-off-replica.md) | Status calls kept the proxy at a replica that was cut off | fixed |
| [one-name-sticks-to-a-paused-replica](one-name-sticks-to-a-paused-replica.md) | A name with several addresses stuck to the first | fixed |
| [write-is-hedged-once](write-is-hedged-once.md) | A write waited 11 s when its hedge met a second replica that was cut off | fixed |
| [hedge-drops-credentials](hedge-drops-credentials.md) | A hedge lost its caller's credentials | fixed |
| [serializable-reads-stop](serializable-reads-stop.md) | Without a majority, serializable reads stopped after a move | fixed |
| [archiver-draws-the-fleet](archiver-draws-the-fleet.md) | One archiver drew the whole fleet | fixed |
| [nameless-proxy-discovers-nothing](nameless-proxy-discovers-nothing.md) | With authentication on, a proxy with no certificate discovered nothing | fixed |
| [keep-alives-pile-up](keep-alives-pile-up.md) | Keep-alives piled up in an outage | fixed |
| [fragments-fill-the-proxy](fragments-fill-the-proxy.md) | One large deletion took the proxy to gigabytes | fixed in part |
| [waiting-calls-fill-the-proxy](waiting-calls-fill-the-proxy.md) | Calls that waited for the store filled the proxy | fixed |
| [too-many-streams](too-many-streams.md) | With 17,000 streams the proxy changed replica every second | fixed |
| [large-write-on-a-thin-link](large-write-on-a-thin-link.md) | On a thin link, a large write never finished | fixed |
| [watch-from-now-is-compacted](watch-from-now-is-compacted.md) | A watch from now ended as compacted before its start | fixed |
| [quiet-watch-falls-behind](quiet-watch-falls-behind.md) | A quiet watch fell behind compaction | fixed |
| [sync-hangs-after-a-move](sync-hangs-after-a-move.md) | After a move, requests for progress hung until somebody wrote | fixed |
| [streamed-list-does-not-move](streamed-list-does-not-move.md) | A streamed list failed when its replica died | fixed |
| [waiters-stay-at-a-cut-off-replica](waiters-stay-at-a-cut-off-replica.md) | `Observe` and `Lock` stayed in silence at a replica that was cut off | fixed |
| [cap-ends-a-stream-for-good](cap-ends-a-stream-for-good.md) | One watcher over a cap ended its stream with `PermissionDenied` | fixed |
| [one-stream-moves-everybody](one-stream-moves-everybody.md) | One caller's lost right moved the whole proxy | fixed |
| [idle-stream-misses-no-leader](idle-stream-misses-no-leader.md) | An idle stream was not told that there was no leader | fixed |
| [proxy-refuses-gzip](proxy-refuses-gzip.md) | The proxy refused compressed calls | fixed |
| [writes-over-2-mib](writes-over-2-mib.md) | The client could not send over 2 MiB | fixed |
| [closed-mirrors-file-is-behind](closed-mirrors-file-is-behind.md) | `Mirror.Close` could leave its file behind | fixed |
| [registration-hangs](registration-hangs.md) | A test of `Register` hung once | fixed |
| [new-voters-are-missed](new-voters-are-missed.md) | The client missed new voters for two minutes | fixed in part |
| [put-after-close](put-after-close.md) | A closed registration overwrote its successor | fixed |
| [etcds-full-store-applies](etcds-full-store-applies.md) | A write that etcd refused for space was applied | fixed |
| [half-renewed-certificate](half-renewed-certificate.md) | A half-renewed certificate stopped the proxy | fixed |
| [waiting-writes-end-watches](waiting-writes-end-watches.md) | Waiting writes ended other callers' streams | fixed |
| [guests-reads-need-a-majority](guests-reads-need-a-majority.md) | Callers on TCP got no serializable read without a majority | fixed |
| [joined-fragments-keep-a-false-header](joined-fragments-keep-a-false-header.md) | Fragments from two replicas could be joined under a false header | fixed |
| [stall-leaves-patience-behind](stall-leaves-patience-behind.md) | A brief stall left the client patient for half a minute | fixed |
| [request-on-its-way-has-every-right](request-on-its-way-has-every-right.md) | A guest's request had every right if authentication was turned off on its way | fixed |
| [refused-reads-hide-a-lost-key](refused-reads-hide-a-lost-key.md) | A registration whose reads were all refused never learnt that its key was gone | fixed in part |
| [flood-delays-its-own-keep-alives](flood-delays-its-own-keep-alives.md) | A caller's flood delays its own keep-alives to the proxy | not ours |
