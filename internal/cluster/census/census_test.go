package census

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func readReplica(id uint64, zone string, fit bool) Card {
	return Card{ID: id, Zone: zone, ReadReplica: true, Fit: fit}
}

// among returns the census of the first replica, whose upstream knows of all.
func among(cards ...Card) *Census {
	return New(Options{
		Own: func() Card { return cards[0] }, Below: func() []Card { return nil },
		Ask: func(context.Context) ([][]byte, error) { return [][]byte{Encode(cards)}, nil },
	})
}

func endpointIDs(t *testing.T, c *Census, host string) (ids []uint64) {
	t.Helper()
	cards, err := c.Endpoints(t.Context(), host)
	if err != nil {
		t.Fatal(err)
	}
	for _, card := range cards {
		ids = append(ids, card.ID)
	}
	return ids
}

func TestEndpointsAreTheNearestFitReadReplicas(t *testing.T) {
	voter := Card{ID: 9, Zone: "a", Fit: true}
	partial := Card{ID: 7, Zone: "b", ReadReplica: true, Fit: true, Prefixes: []string{"p"}}
	a1, a2, a3 := readReplica(1, "a", true), readReplica(2, "a", true), readReplica(3, "a", true)
	b4, a5, c6 := readReplica(4, "b", true), readReplica(5, "a", true), readReplica(6, "c", true)
	unfit := func(card Card) Card { return readReplica(card.ID, card.Zone, false) }
	for name, c := range map[string]struct {
		cards []Card
		want  []uint64
	}{
		"its zone":           {[]Card{a1, a2, unfit(a3), b4, a5, voter}, []uint64{1, 2, 5}},
		"filled up":          {[]Card{a1, unfit(a2), b4, c6, voter}, []uint64{1, 4, 6}},
		"not by other keys":  {[]Card{a1, partial, voter}, []uint64{1}},
		"not itself":         {[]Card{unfit(a1), a2, b4, voter}, []uint64{2, 4}},
		"another zone":       {[]Card{unfit(a1), b4, voter}, []uint64{4}},
		"itself, not voters": {[]Card{unfit(a1), voter}, []uint64{1}},
	} {
		if got := endpointIDs(t, among(c.cards...), "host"); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestHostsShareALargeZoneEvenly(t *testing.T) {
	var cards []Card
	for id := range uint64(100) {
		cards = append(cards, readReplica(id+1, "a", true))
	}
	c, picks := among(cards...), map[uint64]int{}
	for host := range 2000 {
		ids := endpointIDs(t, c, fmt.Sprint(host))
		if len(ids) != mostEndpoints || !slices.Equal(ids, endpointIDs(t, c, fmt.Sprint(host))) {
			t.Fatalf("host %d gets %v, or others the next time", host, ids)
		}
		for _, id := range ids {
			picks[id]++
		}
	}
	for _, card := range cards {
		if n := picks[card.ID]; n < 240 || n > 400 {
			t.Errorf("replica %d has %d hosts, against a mean of 320", card.ID, n)
		}
	}
}

func TestASmallZoneIsFilledUpToThreeFromAllOthers(t *testing.T) {
	cards := []Card{readReplica(1, "a", true), readReplica(2, "a", true)}
	for id := range uint64(5) {
		cards = append(cards, readReplica(id+3, "b", true))
	}
	c, fillers := among(cards...), map[uint64]bool{}
	for host := range 200 {
		ids := endpointIDs(t, c, fmt.Sprint(host))
		if len(ids) != 3 || ids[0] != 1 || ids[1] != 2 {
			t.Fatalf("host %d gets %v", host, ids)
		}
		fillers[ids[2]] = true
	}
	if len(fillers) != 5 {
		t.Errorf("only %v fill up", fillers)
	}
}

func TestAFailedCensusLeavesTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := among(readReplica(1, "", true), readReplica(2, "", true))
		works, fails := c.Ask, func(context.Context) ([][]byte, error) { return nil, errors.New("cut off") }
		c.Ask = fails
		if _, err := c.Endpoints(t.Context(), ""); !errors.Is(err, ErrUnknown) {
			t.Fatalf("before any census: %v", err)
		}
		for _, c.Ask = range []func(context.Context) ([][]byte, error){works, fails} {
			time.Sleep(2 * freshFor)
			if got := endpointIDs(t, c, ""); !slices.Equal(got, []uint64{1, 2}) {
				t.Fatalf("got %v", got)
			}
		}
	})
}

// A moved stream lands on any replica, the one that it left included.
func TestWatchesEvenOutAndThenRest(t *testing.T) {
	for _, counts := range [][]int{{932, 568, 0}, {240, 240, 240, 240, 40}, {22500, 22500, 22500, 22500, 0}} {
		random := rand.New(rand.NewPCG(1, 2))
		cards, balancers := make([]Card, len(counts)), make([]balancer, len(counts))
		total, lastMove := 0, 0
		for i, count := range counts {
			cards[i], total = Card{ID: uint64(i), Fit: true, Watches: count}, total+count
		}
		for round := range 200 {
			census := slices.Clone(cards)
			for i := range cards {
				for range balancers[i].excess(cards[i], census) {
					cards[i].Watches--
					cards[random.IntN(len(cards))].Watches++
					if lastMove = round; round < patience {
						t.Fatalf("%v: a move in round %d", counts, round)
					}
				}
			}
		}
		mean := total / len(cards)
		if lastMove > 90 || slices.ContainsFunc(cards, func(c Card) bool { return c.Watches < mean*8/10 || c.Watches > mean*12/10 }) {
			t.Errorf("%v became %+v, with the last move in round %d", counts, cards, lastMove)
		}
	}
}

func TestOnlyReplicasThatShareClientsAreEvenedOut(t *testing.T) {
	own := Card{ID: 1, Fit: true, Zone: "a", ReadReplica: true, Watches: 1000}
	all := []Card{own, {ID: 2, Fit: true, Zone: "a"}, readReplica(3, "b", true), readReplica(4, "a", false)}
	var b balancer
	for range 3 * patience {
		if count := b.excess(own, all); count != 0 {
			t.Fatalf("it moves %d streams", count)
		}
	}
}

func TestFallbacksAreTheStartingAndLatelyStoppedReadReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		at := func(url string, card Card) Card { card.ClientURLs = []string{url}; return card }
		own := at("own", readReplica(1, "a", true))
		stopping := func(card Card) Card { card.Stopping = true; return card }
		starting := func(card Card) Card { card.Starting, card.Started = true, 1; return card }
		c := among(own, starting(at("starting", readReplica(2, "a", false))), at("reused", readReplica(3, "b", true)), at("unfit", readReplica(8, "a", false)))
		stopped, back := at("stopped", readReplica(4, "a", true)), at("back", readReplica(9, "a", false))
		c.Saw(each([]Card{stopped, back, at("reused", readReplica(5, "a", true)), at("far", readReplica(6, "b", true))}, stopping))
		c.Saw([]Card{stopped, starting(back), at("silent", readReplica(10, "a", true))})
		expect := func(endpoints []Card, want ...uint64) {
			t.Helper()
			if got := each(c.Fallbacks(endpoints), func(card Card) uint64 { return card.ID }); !slices.Equal(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		}
		endpointIDs(t, c, "host")
		expect([]Card{own, readReplica(7, "a", true)})
		expect([]Card{own}, 2, 4, 6)
		time.Sleep(restartTime + time.Second)
		expect([]Card{own}, 2)
	})
}

func TestAStoppedReadReplicaStaysAFallbackThoughItsUpstreamRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, stopped := readReplica(1, "a", true), readReplica(2, "a", true)
		stopped.Stopping, stopped.ClientURLs = true, []string{"stopped"}
		c := among(own)
		expect := func(after time.Duration, fallbacks int, gone ...Card) {
			t.Helper()
			time.Sleep(after)
			c.Ask = func(context.Context) ([][]byte, error) { return [][]byte{encode([]Card{own}, gone)}, nil }
			endpointIDs(t, c, "host")
			if len(c.Fallbacks([]Card{own})) != fallbacks {
				t.Errorf("the fallbacks are %v, want %d", c.Fallbacks([]Card{own}), fallbacks)
			}
		}
		expect(0, 1, stopped)
		expect(time.Minute, 1)
		expect(restartTime, 0)
	})
}
