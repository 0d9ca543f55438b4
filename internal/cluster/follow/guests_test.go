package follow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestAReplicaStandsInForOnlySoMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, room := &Server{guests: guests{}}, uint64(guestsPerCore*cores.Most())
		const appointment = 10 * time.Second
		crowded := func(id uint64, req request) bool {
			reply := answer{Appointment: appointment}
			s.considerGuest(id, req, &reply)
			return reply.Crowded
		}
		unfed := request{Unfed: true}
		for id := range room {
			storetest.Equal(t, "crowded while there is room", crowded(id, unfed), false)
		}
		storetest.Equal(t, "crowded for one more", crowded(room, unfed), true)
		storetest.Equal(t, "crowded for one that has a feed", crowded(room, request{}), false)

		crowded(0, request{Unfed: true, HasStandIn: true})
		storetest.Equal(t, "crowded once a guest has another stand-in", crowded(room, unfed), false)

		time.Sleep(appointment)
		storetest.Equal(t, "crowded for a guest that keeps its appointment", crowded(room, unfed), false)
		storetest.Equal(t, "crowded for another meanwhile", crowded(room+1, unfed), true)
		time.Sleep(2 * guestTime)
		storetest.Equal(t, "crowded once the others have stayed away", crowded(room+1, unfed), false)
	})
}

func TestASearchTakesNoCrowdedStandIn(t *testing.T) {
	current := beat{Position: Position{Current: true}}
	free := answering(t, 1, func(string) answer { return answer{Beat: current} })
	crowded := answering(t, 1, func(string) answer { return answer{Beat: current, Crowded: true, Below: []string{free}} })
	s := &search{network: networkOf(t, 1), request: request{Unfed: true}, unhurried: true}
	for s.standIn == nil { // a search that got no answer in time is repeated
		s.asked = nil
		s.run(t.Context(), []string{crowded})
	}
	storetest.Equal(t, "the stand-in", s.standIn.address.URL, free)
}

func TestAnEmptyReplicaHasAnAppointmentFromItsFirstQuestionOn(t *testing.T) {
	for name, c := range map[string]struct {
		req  request
		want bool
	}{
		"an empty one":                          {request{Unfed: true}, true},
		"one that asks for a file":              {request{After: 5, TakesFile: true}, true},
		"one that has yet to hear it needs one": {request{After: 5, Unfed: true}, false},
	} {
		storetest.Equal(t, name, c.req.awaitsFile(answer{TooOld: true}), c.want)
	}
}
