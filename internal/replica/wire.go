package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/balance"
	"github.com/swapline/swapline/internal/cluster/follow"
	"github.com/swapline/swapline/internal/cluster/join"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/status"
	"github.com/swapline/swapline/internal/storage/archive"
	"github.com/swapline/swapline/internal/storage/snapshot"
	"github.com/swapline/swapline/internal/upkeep"
	"github.com/swapline/swapline/internal/watch"
)

// wire builds the parts, each after those that it depends on, and opens the peer port.
func (r *Replica) wire() error {
	c := &r.config
	r.health = newJudge(*c, r.store, r.routes)
	r.admission.Cluster = clusterLoad{health: r.health, routes: r.routes, heartbeat: c.HeartbeatInterval}
	counters := newMetrics(r)
	r.network = peer.New(peer.Options{
		Identity: func() peer.Identity {
			id := r.store.Identity()
			return peer.Identity{Cluster: id.Cluster, Member: id.Member}
		},
		Version:         r.store.Version,
		ElectionTimeout: c.ElectionTimeout, Sockets: c.PeerSockets,
		ServerTLS: c.PeerServerTLS, ClientTLS: c.PeerClientTLS, Certificates: c.PeerCertificates,
		LocalUser: c.PeerLocalUser, Authorities: c.Authorities, Logger: c.Logger, Metrics: c.Metrics,
	})
	if len(c.Follow) > 0 {
		r.wireReadReplica()
	} else if err := r.wireMember(); err != nil {
		return err
	}
	r.roster = roster{r.store, r.network}
	r.upstream = &upstream{
		routes: r.routes, courier: route.Courier{Routes: r.routes, Life: r.life, ElectionTimeout: c.ElectionTimeout},
		network: r.network, health: r.health, node: r.node, follower: r.follower, shortcuts: counters.shortcuts,
	}
	r.reads = read.New(r.life, read.Options{
		Store: r.store, Sound: r.sound, Network: r.network, Upstream: r.upstream, Load: &r.admission, Memory: r.memory,
		ReadReplica: len(c.Follow) > 0, ElectionTimeout: c.ElectionTimeout, SpacingFactor: r.upstream.spacingFactor(), Forwarded: counters.forwardedReads, Metrics: c.Metrics,
	})
	r.guard = &authGuard{config: c, store: r.store, roster: r.roster, peerPort: r.peerPort, closePeerPort: r.closePeerPort}
	r.members = &Members{config: c, store: r.store, reads: r.reads, roster: r.roster, upstream: r.upstream, node: r.node}
	r.maintenance = &Maintenance{store: r.store, reads: r.reads, sound: r.sound}
	r.times = &upkeep.Timekeeper{
		Store: r.store, InTouch: func() bool { return r.node != nil && hasLeader(r.routes) },
		AskOthers: func(ctx context.Context, take func(time.Time, []byte)) {
			for _, a := range r.roster.askOthers(ctx, peer.CallTimeline) {
				if a.err == nil {
					take(a.at, a.reply)
				}
			}
		},
	}
	r.wireUpkeep()
	r.wireWrites(counters)
	r.wireWatches()
	r.reporter = &Reporter{
		config: c, store: r.store, routes: r.routes, network: r.network, roster: r.roster,
		reads: r.reads, quota: r.quota, feeds: r.feeds, node: r.node, timers: r.leases.timers,
	}
	r.wirePeerService()
	if c.Archive != "" {
		if err := r.wireArchive(); err != nil {
			return err
		}
	}
	for _, url := range c.ListenPeerURLs {
		listener, err := r.network.Listen(url)
		if err != nil {
			return fmt.Errorf("listen for peers: %w", err)
		}
		r.listeners = append(r.listeners, listener)
	}
	return r.guard.check()
}

func (r *Replica) wireFeeds(position func() follow.Position) {
	r.feeds = follow.NewServer(follow.ServerOptions{
		Store: r.store, Network: r.network, Routes: r.routes, Health: r.health, Position: position,
		FanOut: r.config.FanOut, Zone: r.config.Zone, Metrics: r.config.Metrics,
	})
}

func (r *Replica) wireReadReplica() {
	c := r.config
	follower := follow.New(follow.Options{
		Seeds: c.Follow, URL: c.PeerURLs[0], Zone: c.Zone, Streams: func() balance.Tally { return r.balancer.own() },
		Store: r.store, Network: r.network, Routes: r.routes, Health: r.health, Logger: c.Logger, Metrics: c.Metrics,
	})
	r.source, r.follower = follower, follower
	r.wireFeeds(follower.Position)
	follower.Below = r.feeds
}

func (r *Replica) wireMember() (err error) {
	c := r.config
	r.wireFeeds(func() follow.Position {
		return follow.Position{Path: []uint64{r.store.Identity().Member}, Current: r.health.Fit(), Audit: r.audit.Agreed()}
	})
	r.node, err = raftnode.New(raftnode.Options{
		Settings: join.Settings{
			Name: c.Name, PeerURLs: c.PeerURLs, ClientURLs: c.ClientURLs, Founders: c.InitialCluster, Existing: c.Existing, Token: c.Token, Boot: c.Boot,
		},
		HeartbeatInterval: c.HeartbeatInterval, ElectionTimeout: c.ElectionTimeout, QuickElections: c.QuickElections, Hold: r.feeds.Hold,
		Store: r.store, Network: r.network, Routes: r.routes, Health: r.health, Logger: c.Logger, Metrics: c.Metrics,
	})
	if err != nil {
		return err
	}
	r.source = r.node
	return nil
}

// wireArchive is for a read replica, which then keeps its log until the archive has it.
func (r *Replica) wireArchive() (err error) {
	c := r.config
	r.archiver, err = archive.Open(archive.Options{
		Dir: c.Archive, Retention: c.ArchiveRetention, Store: r.store, Ready: r.reads.CaughtUp, Recall: r.follower.Recall,
		Committed: func() (uint64, error) { return r.reads.AwaitIndex(batch.Relaxed) }, Logger: c.Logger, Metrics: c.Metrics,
	})
	if err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	r.follower.Hold = r.archiver.Hold
	return nil
}

func (r *Replica) wireUpkeep() {
	c := &r.config
	self := upkeep.Replica{Store: r.store, Leading: r.upstream.leading, Propose: r.upstream.proposeAhead, Logger: c.Logger, Metrics: c.Metrics}
	r.quota = upkeep.NewQuota(self, c.Quota, c.KeepAllHistory)
	r.audit = upkeep.NewAudit(self, upkeep.AuditOptions{
		Interval: c.AuditInterval, Resign: r.resign, Ballots: r.source.Ballots,
		Build: func() string { return fmt.Sprint(c.Version, " ", compat.Newest) },
	})
	metric.In(c.Metrics).GaugeFunc("swapline_kept_directories", "Directories under kept/, which only an operator may delete.",
		func() float64 { return float64(len(r.store.Dir.Kept())) })
	upgrade := upkeep.NewUpgrade(self, func(ctx context.Context) status.Cluster { return r.reporter.Survey(ctx) })
	retention := upkeep.NewRetention(self, c.CompactPeriod, c.CompactRevisions)
	r.housekeeper = &housekeeper{
		store: r.store, reads: r.reads, logger: c.Logger,
		periodicTasks: []periodicTask{r.members.publish, upgrade.Tend, r.quota.Tend, retention.Tend, r.audit.Tend, r.times.Tend},
	}
}

// wireWrites builds the write path and its two users, clients' writes and leases.
func (r *Replica) wireWrites(counters metrics) {
	path := write.New(write.Options{
		Courier: r.upstream.courier, Upstream: r.upstream, Quota: r.quota, Memory: r.memory, Spacing: r.upstream.spacing(writeLingers),
		Weigh: func(command state.Command) (int, error) { return write.Weigh(command, r.store) },
		Show:  r.reads.ShowIndex, LastLong: r.store.Applier.LastLong, Forwarded: counters.forwardedWrites,
		Fates: write.Fates{
			Ledger: &r.store.Applier.Ledger, Following: r.health.Following, Ask: r.upstream.askFate,
			Stamps:    func() bool { return r.store.Version() >= state.StampsSince },
			Committed: func() uint64 { return max(r.store.Applier.Applied(), r.health.Newest()) },
		},
	})
	r.writes = &write.Requests{Store: r.store, Path: path, MayEnableAuth: r.guard.mayEnable, Admission: &r.admission, Throttled: counters.throttledWrites}
	r.leases = &Leases{store: r.store, reads: r.reads, writes: path, upstream: r.upstream, health: r.health, node: r.node}
	r.leases.wireRenewer(&r.config)
	if r.node != nil {
		r.leases.wireMember(&r.config)
	}
}

func (r *Replica) wireWatches() {
	c := &r.config
	r.watchCluster = &watchCluster{
		life: r.life, store: r.store, network: r.network, reads: r.reads, upstream: r.upstream, sound: r.sound, conns: watch.NewPeerConns(r.network),
	}
	r.watches = watch.NewHub(watch.Options{
		Pin: r.PinLocal, Ready: r.reads.CaughtUp, Revision: r.reads.Revision, Index: r.reads.Index, MayRead: r.reads.Authorizer().MayRead,
		FetchPiece:       r.watchCluster.fetchPiece,
		ProgressInterval: c.WatchProgressInterval, Memory: r.memory, Logger: c.Logger, Metrics: c.Metrics,
	})
	r.balancer = &streamBalancer{config: c, reads: r.reads, health: r.health, watches: r.watches, feeds: r.feeds, roster: r.roster}
}

// wirePeerService registers what this replica does for others.
func (r *Replica) wirePeerService() {
	s := &peerService{config: &r.config, store: r.store, network: r.network, upstream: r.upstream, reads: r.reads, writes: r.writes.Path}
	r.peers = s
	reads := r.reads.ForPeers()
	lender := &lender{store: r.store, reads: r.reads, watches: r.watches}
	s.handle(map[peer.Method]callHandler{
		peer.CallRead:          reads.ServeRead,
		peer.CallReadWithin:    reads.ServeReadWithin,
		peer.CallReadKeys:      reads.ServeKeyReads,
		peer.CallScan:          reads.ServeScan,
		peer.CallEndScan:       reads.ServeEndScan,
		peer.CallReport:        r.reporter.serveReport,
		peer.CallTimeline:      r.times.Serve,
		peer.CallStreams:       r.balancer.serve,
		peer.CallExposure:      r.guard.serveExposure,
		peer.CallEvents:        lender.serveExcerpt,
		peer.CallEventPiece:    lender.servePiece,
		peer.CallFate:          r.writes.Path.ReportFate,
		peer.CallConsent:       r.leases.serveConsent,
		peer.CallReadIndex:     s.forLeader(s.serveReadIndex),
		peer.CallTimeToLive:    s.forLeader(r.leases.serveTimeToLive),
		peer.CallChangeMembers: s.forLeader(s.settling(r.members.serveChange)),
	})
	s.startForLeader(peer.CallRenew, r.leases.serveIDs)
	s.startForLeader(peer.CallKeepAlives, r.leases.serveKeepAlives)
	s.startForLeader(peer.CallWrite, s.serveWrites)
	donor := snapshot.NewDonor(snapshot.DonorOptions{
		Backend: r.store.Backend, Ready: s.mayDonate, Logger: r.config.Logger, Metrics: r.config.Metrics,
		Term: func() uint64 { return r.store.Log.HardState().GetTerm() },
	})
	r.network.Handle(peer.Events, lender.lendEvents)
	r.network.Handle(peer.Snapshot, func(ctx context.Context, conn *peer.Conn) {
		_ = donor.Serve(ctx, conn) // both ends have logged it
	})
}
