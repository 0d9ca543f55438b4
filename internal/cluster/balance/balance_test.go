package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// play sends each moved stream to any replica, and returns the moves and the round of the last.
func play(counts []int, rounds int) (moves, last int) {
	balancers, random := make([]Balancer, len(counts)), rand.New(rand.NewPCG(1, 1))
	for round := range rounds {
		var group Tally
		for _, n := range counts {
			group = group.Plus(Of(n))
		}
		for i := range counts {
			for range balancers[i].Round(counts[i], group) {
				counts[i]--
				counts[random.IntN(len(counts))]++
				moves, last = moves+1, round
			}
		}
	}
	return moves, last
}

func TestAnUnevenGroupComesWithinAFifthAndRests(t *testing.T) {
	for _, counts := range [][]int{{377, 275, 225, 123, 0}, {240, 240, 240, 240, 40}, {40000, 0, 0, 0, 0}, {300, 175, 175, 175, 175}} {
		total := 0
		for _, n := range counts {
			total += n
		}
		mean := total / len(counts)
		if _, last := play(counts, 1000); slices.Min(counts) < mean*4/5 || slices.Max(counts) > mean*6/5 || last > 600 {
			t.Errorf("they have %v, and the last move was in round %d", counts, last)
		}
	}
}

func TestNothingMovesInAGroupThatIsEvenOrSmallOrOnlyJustUneven(t *testing.T) {
	for rounds, counts := range map[int][]int{100: {239, 161, 200}, 101: {20, 0, 0}, 102: {5000}, patience: {1000, 0}} {
		if moves, _ := play(counts, rounds); moves > 0 {
			t.Errorf("%d moves in %d rounds left %v", moves, rounds, counts)
		}
	}
}
