//go:build faults || external

package scenarios

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

// inZones starts three voters and then read replicas, each in its zone.
func inZones(t *testing.T, zones ...string) *stage {
	t.Helper()
	s := layOut(t, cluster.Options{Size: 3, NodeFlags: func(i int) []string { return []string{"--zone=" + zones[i]} }})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	s.lead(s.Node(0))
	for range zones[3:] {
		_, err := s.AddReadReplica()
		s.must(err)
	}
	return s
}

func (s *stage) awaitLeaderAmong(nodes ...*node) (leader *node) {
	s.t.Helper()
	s.eventually("a preferred voter leads", func() error {
		if leader, _ = s.roles(); !slices.Contains(nodes, leader) {
			return fmt.Errorf("%s leads", leader.Name)
		}
		return nil
	})
	return leader
}

func TestTheFitVoterWithTheHighestPriorityLeads(t *testing.T) {
	priorities := []int{0, 0, 1, 5, 9}
	s := layOut(t, cluster.Options{Size: 5, NodeFlags: func(i int) []string { return []string{fmt.Sprint("--leader-priority=", priorities[i])} }})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	s.underLoad(torture.Load{Rate: 200}, func() {
		s.awaitLeaderAmong(s.Node(4)).Kill()
		s.must(s.awaitLeaderAmong(s.Node(3)).Terminate(s.within(patience)))
		s.awaitLeaderAmong(s.Node(2))
		s.run(s.Node(3), s.Node(4))
		best := s.awaitLeaderAmong(s.Node(4))
		term := s.status(best).RaftTerm
		s.throughout(longEnough, func() error {
			if now := s.status(best).RaftTerm; now != term {
				return fmt.Errorf("the term went from %d to %d", term, now)
			}
			return nil
		})
	})
}

// It hears the leader and so is fit, but it could not win an election.
func TestAPreferredVoterThatHearsNoMajorityIsNotGivenTheLead(t *testing.T) {
	const preferred = 4
	priorities := []int{1, 0, 0, 0, 2}
	s := layOut(t, cluster.Options{Size: 5, NodeFlags: func(i int) []string { return []string{fmt.Sprint("--leader-priority=", priorities[i])} }})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	s.awaitLeaderAmong(s.Node(preferred))
	lost := s.Nodes()[1:preferred]
	s.SetLinks([]*node{s.Node(preferred)}, lost, cluster.Link{Cut: cluster.Reset})
	s.SetLinks(lost, []*node{s.Node(preferred)}, cluster.Link{Cut: cluster.Reset})
	term := s.status(s.awaitLeaderAmong(s.Node(0))).RaftTerm
	s.awaitMetric(s.Node(preferred), "swapline_fit", 1)
	s.throughout(2*longEnough, func() error {
		if now := s.status(s.Node(0)).RaftTerm; now != term {
			return fmt.Errorf("the term went from %d to %d", term, now)
		}
		return nil
	})
	s.Heal()
	s.awaitLeaderAmong(s.Node(preferred))
}

func TestAVoterTakesItsFileFromItsOwnZone(t *testing.T) {
	zones := []string{"a", "b", "b", "c", "c"}
	s := layOut(t, cluster.Options{Size: 5, Flags: shortLog, NodeFlags: func(i int) []string { return []string{"--zone=" + zones[i]} }})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	s.lead(s.Node(0))
	const sent = "swapline_snapshot_sent_bytes_total"
	for _, pair := range [][2]int{{1, 2}, {3, 4}, {2, 1}, {4, 3}} {
		laggard, neighbour := s.Node(pair[0]), s.Node(pair[1])
		before := s.metric(neighbour, sent)
		s.lag(laggard)
		s.Heal()
		s.awaitMetric(laggard, installs, 1)
		if s.metric(neighbour, sent) == before {
			t.Errorf("%s did not take its file from %s", laggard.Name, neighbour.Name)
		}
		s.converged(s.Nodes()...)
		s.awaitMetric(laggard, "swapline_fit", 1)
	}
}

var followed = regexp.MustCompile(`following an upstream" url=(\S+) depth=\d+ needsFile=(\w+)`)

func TestTheLogEntersEachZoneOnceAtMost(t *testing.T) {
	zones := []string{"east", "east", "west", "north", "south", "east", "west", "north", "south", "west", "north"}
	s := inZones(t, zones...)
	zoneAt := map[string]string{}
	for _, n := range s.Nodes() {
		zoneAt[n.PeerURL] = zones[n.Index]
	}
	// crossings waits for so many feeds to enter each zone, and returns a replica that one of them reaches.
	crossings := func(want map[string]int) (inlets map[string]*node) {
		t.Helper()
		s.eventually("the tree follows the zones", func() error {
			got := map[string]int{}
			inlets = map[string]*node{}
			for _, n := range slices.DeleteFunc(s.Nodes()[3:], func(n *node) bool { return !n.Running() }) {
				feeds := followed.FindAllStringSubmatch(n.Log(), -1)
				if len(feeds) == 0 || s.metric(n, "swapline_tree_depth") == 0 {
					return fmt.Errorf("%s has no upstream", n.Name)
				}
				if zone := zones[n.Index]; zoneAt[feeds[len(feeds)-1][1]] != zone {
					got[zone], inlets[zone] = got[zone]+1, n
				}
			}
			if !maps.Equal(got, want) {
				return fmt.Errorf("the log enters %v, want %v", got, want)
			}
			return nil
		})
		return inlets
	}
	inlets := crossings(map[string]int{"north": 1, "south": 1})
	s.awaitMetric(inlets["north"], "swapline_upstream_in_other_zone", 1)

	wiped := inlets["south"]
	s.must(wiped.Wipe())
	crossings(map[string]int{"north": 1, "south": 1})
	before := len(followed.FindAllString(wiped.Log(), -1))
	s.run(wiped)
	s.awaitMetric(wiped, installs, 1)
	if feed := followed.FindAllStringSubmatch(wiped.Log(), -1)[before]; zoneAt[feed[1]] != "south" || feed[2] != "true" {
		t.Errorf("a wiped replica began with %q", feed[0])
	}

	// The west loses its follower, since a leader is spared, and the north its inlet.
	inlets["north"].Kill()
	s.lead(s.Node(2))
	crossings(map[string]int{"north": 1, "south": 1, "west": 1})
	s.put(s.Node(0), "saved", "yes")
	s.expect("saved", "yes", s.Others(inlets["north"])...)

	if table, err := s.callAt(s.Node(0), "status"); err != nil || !strings.Contains(table, "Zone east has so many voters") {
		t.Errorf("status ended with %v: %s", err, table)
	}
}

func TestEndpointSyncAtAReadReplicaFindsTheReadReplicasOfItsZone(t *testing.T) {
	s := inZones(t, "a", "b", "c", "a", "a", "b", "a")
	client := s.goClient(s.Node(3))
	expect := func(urls ...string) {
		t.Helper()
		slices.Sort(urls)
		s.eventually("the client learns its zone", func() error {
			err := client.Sync(s.within(requestTimeout))
			got := slices.Sorted(slices.Values(client.Endpoints()))
			if slices.ContainsFunc(s.Voters(), func(n *node) bool { return slices.Contains(got, n.ClientURL) }) {
				t.Fatalf("the client was sent to a voter: %v", got)
			}
			if err == nil && !slices.Equal(got, urls) {
				return fmt.Errorf("it has %v, want %v", got, urls)
			}
			return err
		})
	}
	expect(s.Node(3).ClientURL, s.Node(4).ClientURL, s.Node(6).ClientURL)
	s.Node(3).Kill()
	s.Node(4).Pause()
	client.SetEndpoints(s.Node(3).ClientURL, s.Node(6).ClientURL) // as pings would tell it of the pause
	otherZone := s.Node(5).ClientURL
	expect(s.Node(6).ClientURL, otherZone)
	s.Node(5).Pause()
	client.SetEndpoints(s.Node(3).ClientURL, s.Node(6).ClientURL)
	fallback := func(n int) string {
		url := s.Node(n).ClientURL
		port := strings.LastIndex(url, ":") + 1
		return url[:port] + "0" + url[port:]
	}
	expect(s.Node(6).ClientURL, fallback(3), fallback(4), fallback(5))

	for range 10 { // none goes to a fallback
		_, err := client.Put(s.within(requestTimeout), "k", "v")
		s.must(err)
	}
	s.Node(4).Resume()
	s.Node(5).Resume()
	expect(s.Node(4).ClientURL, s.Node(6).ClientURL, otherZone)

	list, err := pb.NewClusterClient(s.Node(1).Conn()).MemberList(s.within(patience), &pb.MemberListRequest{})
	if err != nil || len(list.Members) != len(s.Voters()) {
		t.Errorf("a voter lists %v, %v", list, err)
	}
}

func TestAReadReplicaPassesRequestsOnWhileItWaitsForADonorInItsZone(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3, NodeFlags: func(i int) []string { return []string{fmt.Sprint("--zone=", min(i, 3))} }})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	s.fill(s.Node(0), "filler/", 320, 100<<10)
	s.put(s.Node(0), "saved", "yes")
	first, err := s.AddReadReplica()
	s.must(err)
	s.must(first.Wipe())
	s.SetLinks(s.Voters(), []*node{first}, cluster.Link{BytesPerSecond: 512 << 10})
	s.run(first)
	s.awaitMetric(first, "swapline_snapshot_transfer_received_bytes", 1)

	second, err := s.AddReadReplica()
	s.must(err)
	s.expect("saved", "yes", second)
	s.put(second, "passed", "on")
	if feed := followed.FindString(second.Log()); feed != "" {
		t.Fatalf("it answered only after %q", feed)
	}
	s.Heal()
	s.awaitMetric(second, installs, 1)
	if from := followed.FindStringSubmatch(second.Log())[1]; from != first.PeerURL {
		t.Errorf("it took its file from %s", from)
	}
}

func TestAReadReplicaThatHasNoFileYetSendsNoClientToTheVoters(t *testing.T) {
	s := start(t, 1)
	voter, reader := s.Node(0), s.startReader()
	s.must(reader.Wipe())
	s.fill(voter, "filler/", fillerValues, fillerBytes)
	s.SetLink(voter, reader, cluster.Link{BytesPerSecond: 128 << 10, PacketBytes: 1500})
	s.run(reader)
	s.eventually("a list of members", func() error {
		list, err := pb.NewClusterClient(reader.Conn()).MemberList(s.within(requestTimeout), &pb.MemberListRequest{})
		if slices.ContainsFunc(list.GetMembers(), func(m *pb.Member) bool { return m.Name == voter.Name }) {
			t.Fatalf("it lists %v", list.Members)
		}
		return err
	})
	fetching{s, voter, reader}.finish()
}
