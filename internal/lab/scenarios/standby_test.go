package scenarios

import (
	"strconv"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The leader sends most batches at once to only two followers, and does not say which.
func TestWritesGoOnWhicheverTwoFollowersStopAndOutliveAnyTwoVoters(t *testing.T) {
	s := start(t, 5)
	leader, followers := s.roles()
	written := 0
	write := func() {
		for range 20 {
			written++
			_, err := s.tryPut(leader, &pb.PutRequest{Key: []byte("count"), Value: []byte(strconv.Itoa(written))})
			s.must(err)
		}
	}
	for i, one := range followers {
		for _, other := range followers[:i] {
			write()
			one.Pause()
			other.Pause()
			write()
			one.Resume()
			other.Resume()
		}
	}
	s.converged(s.Nodes()...)

	write()
	leader.Kill()
	followers[0].Kill()
	s.expect("count", strconv.Itoa(written), followers[1:]...)
}
