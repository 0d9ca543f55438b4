//go:build faults || external

package scenarios

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

// Promises: restore-3.
func TestFoundersAskBeforeTheyDropADiskThatIsTooOldToCompare(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.Voters(), s.addOutpost()
	s.put(voters[0], "early", "yes")
	s.converged(s.Nodes()...)
	for _, n := range []*node{voters[1], reader} {
		s.must(n.Terminate(s.within(patience)))
	}
	write := func(rounds int) {
		var writers errgroup.Group
		for range 32 {
			writers.Go(func() error {
				for saved, ctx := 0, s.within(patience); saved < rounds; {
					if _, err := s.tryPut(voters[0], &pb.PutRequest{Key: []byte("filler")}); err == nil {
						saved++
					} else if ctx.Err() != nil {
						return err
					}
				}
				return nil
			})
		}
		s.must(writers.Wait())
	}
	write(10)
	_, err := pb.NewKVClient(voters[0].Conn()).Compact(s.within(patience), &pb.CompactionRequest{Revision: s.put(voters[0], "saved", "yes")})
	s.must(err)
	write(70) // compacted digests go every 2,048 entries
	s.wipe(voters[2])
	s.acceptEach(voters)
	s.run(s.Nodes()...)
	s.awaitLogNotService(voters[0], `move away the data directory of \"`+voters[1].Name)

	s.wipe(voters[1])
	s.acceptEach(voters[1:2])
	s.run(voters[1])
	s.awaitLogNotService(voters[0], "--give-up "+reader.PeerURL)

	s.acceptEach(voters, "--give-up", reader.PeerURL)
	s.run(voters...)
	s.expect("saved", "yes", s.Nodes()...)
}
