package sim

// The failures that a fleet must ride out, within set times. `swapline bench` plays the same ones under a fleet's load.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/swapline/swapline/internal/api"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/wait"
)

// fleetFailures each need a whole cluster. One of them ends the rounds of every seed.
var fleetFailures = []torture.Fault{
	failure("fail-leader", scene.failLeader),
	failure("dark-zone", scene.darkenZone),
	failure("rolling-restart", scene.rollThrough),
	failure("cold-start", scene.startCold),
}

func failure(name string, tell func(scene)) torture.Fault {
	return torture.Fault{Name: name, VotersOnly: true, Alone: true, Run: story(func(s scene) {
		s.awaitProven(s.voters()...)
		s.requireAllServe()
		tell(s)
	})}
}

func isFailure(name string) bool {
	return slices.ContainsFunc(fleetFailures, func(f torture.Fault) bool { return f.Name == name })
}

func (s scene) nodes(machines ...*machine) []*torture.Node {
	return slices.DeleteFunc(s.episode.Nodes(), func(n *torture.Node) bool { return !slices.Contains(machines, machineOf(n)) })
}

// away runs a part of a story during which machines need not answer.
func (s scene) away(machines []*machine, during func()) {
	s.must(s.episode.Away(s.nodes(machines...), func() error { return s.try(during) }))
}

// writeWithin requires a new write to succeed in time. The limits are for quick elections, and links and disks that take no time.
func (s scene) writeWithin(limit time.Duration, m *machine) {
	const steps = 20
	if limit += steps * (s.Latency + s.SyncTime + s.ApplyTime); !s.QuickElections {
		limit += 4 * m.config.ElectionTimeout // the longest, twice
	}
	began := time.Now()
	if s.write(m); time.Since(began) > limit {
		s.must(fmt.Errorf("%s took a write only after %v, and not within %v", m.name, time.Since(began), limit))
	}
}

// keepWriting holds the survivors to a limit for some seconds, since a disk that hangs may hold writes up only later.
func (s scene) keepWriting(limit time.Duration, survivors []*machine) {
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		s.writeWithin(limit, pick(s.random, survivors))
	}
}

// failLeader kills the leader, freezes it or hangs its disk. Where a majority can spare it, another replica may be taking a file.
func (s scene) failLeader() {
	leader := s.leaderAmong(s.voters())
	survivors := except(s.machines, leader)
	if swapping := pick(s.random, survivors); (s.Voters >= 5 || swapping.readReplica) && s.random.IntN(2) == 0 {
		lagging, others := []*machine{swapping}, except(s.machines, swapping)
		s.connect(lagging, others, cluster.Link{Cut: cluster.Reset})
		for range min(3*s.LogLength, 60) {
			s.write(leader)
		}
		s.connect(lagging, others, cluster.Link{BytesPerSecond: 1 << 20})
		defer s.connect(lagging, others, cluster.Link{})
		s.write(swapping)
		survivors = except(survivors, swapping) // the checker judges its writes, which have a slow link to wait for
	}
	s.episode.ExpectKnownFates(s.nodes(leader)...)
	s.away([]*machine{leader}, func() {
		switch s.random.IntN(3) {
		case 0:
			s.cutPower(leader)
			s.keepWriting(time.Second, survivors)
			s.must(s.episode.Start(s.nodes(leader)...))
		case 1:
			leader.Pause()
			defer leader.Resume()
			s.keepWriting(time.Second, survivors)
		default:
			node := s.nodes(leader)[0].Index
			s.must(s.episode.Disks.Set(node, torture.HungDisk))
			defer func() { s.must(s.episode.Disks.Set(node, torture.Healthy)) }()
			s.keepWriting(3*time.Second, survivors)
		}
	})
}

// darkenZone gives the machines zones, and the lead to the largest zone that can be lost. That one then
// falls silent, returns as after a power cut, and must get the lead back.
func (s scene) darkenZone() {
	dark, _ := s.spareVoters()
	for i, m := range s.machines {
		defer func(was health.Place) { m.config.Place = was }(m.config.Place)
		if m.config.Place = (health.Place{Zone: fmt.Sprint("lit", i%2)}); slices.Contains(dark, m) {
			m.config.Place = health.Place{Zone: "dark", Priority: 1}
		}
	}
	s.rollThrough()
	s.leaderAmong(dark)
	s.awaitProven(s.voters()...)
	s.episode.ExpectKnownFates(s.nodes(dark...)...)
	s.away(dark, func() {
		for _, m := range dark {
			m.Pause()
		}
		s.keepWriting(3*time.Second, except(s.machines, dark...))
		s.reboot(dark...)
		s.must(s.episode.Start(s.nodes(dark...)...))
	})
	s.leaderAmong(dark)
	s.requireAllServe()
}

// rollThrough drains and restarts every machine, while a client that has them all as endpoints writes. No write may fail.
func (s scene) rollThrough() {
	client := &session{bare: s.dialAll()}
	defer client.bare.Close()
	rolling, stop := context.WithCancel(s.ctx)
	defer stop()
	var writes errgroup.Group
	writes.Go(func() (err error) {
		for err == nil && wait.Sleep(rolling, 20*time.Millisecond) {
			err = s.call(func(ctx context.Context) error {
				_, err := pb.NewKVClient(client).Put(ctx, &pb.PutRequest{Key: []byte(markerKey + "-rolling")}, grpc.WaitForReady(true))
				return err
			})
		}
		return err
	})
	for _, m := range slices.Backward(s.machines) {
		s.away([]*machine{m}, func() {
			s.drain(m)
			s.must(m.Terminate(s.ctx))
			s.must(s.episode.Start(s.nodes(m)...))
		})
		s.read(s.write(m), m)
	}
	if stop(); writes.Wait() != nil {
		s.must(fmt.Errorf("a write failed in a rolling restart: %w", writes.Wait()))
	}
}

// drain does what `swapline drain` does.
func (o operator) drain(m *machine) {
	m.note("is to be drained")
	pages := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return sockets{o.network, o.clients}.Dial(ctx, address, callTimeout)
	}}}
	o.await(m, "become safe to stop", func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.config.ClientURLs[0]+api.DrainPath, nil)
		o.must(err)
		response, err := pages.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var state api.DrainState
		switch err := json.NewDecoder(response.Body).Decode(&state); {
		case err != nil:
			return err
		case state.Obstacle != "":
			return errors.New(state.Obstacle)
		case state.Begun:
			return nil
		}
		err = m.conn().Invoke(ctx, api.BeginDrain, durationpb.New(between(o.random, 0, 300*time.Millisecond)), new(emptypb.Empty))
		return errors.Join(errors.New("the drain has only begun"), err)
	})
}

// dialAll returns a connection that takes the machines in turn, as etcd's client does.
func (w *world) dialAll() *grpc.ClientConn {
	var all resolver.State
	for _, m := range w.machines {
		all.Addresses = append(all.Addresses, resolver.Address{Addr: netip.AddrPortFrom(m.address, clientPort).String()})
	}
	endpoints := manual.NewBuilderWithScheme("all")
	endpoints.InitialState(all)
	return w.dialTarget("all:///", grpc.WithResolvers(endpoints), grpc.WithDefaultServiceConfig(`{"loadBalancingPolicy":"round_robin"}`))
}

// startCold cuts every machine's power. Once all are back, they must serve unaided, with all that was saved.
func (s scene) startCold() {
	saved := s.write(s.victim)
	s.away(s.machines, func() {
		s.reboot(s.machines...)
		s.pause(time.Second)
		s.must(s.episode.Start(s.nodes(s.machines...)...))
	})
	s.writeWithin(10*time.Second, s.victim)
	s.read(saved, s.machines...)
}
