//go:build faults

package scenarios

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestReadReplicaWithARetiredSeedFollowsARestore(t *testing.T) {
	s := start(t, 4)
	retired, voters := s.Node(3), s.Nodes()[:3]
	reader, err := s.AddReadReplica(retired)
	s.must(err)
	s.must(reader.WaitHealthy(s.within(patience)))
	s.lead(voters[0])
	id := s.whole(retired)
	s.eventually("the seed is removed", func() error {
		_, err := pb.NewClusterClient(voters[0].Conn()).MemberRemove(s.within(requestTimeout), &pb.MemberRemoveRequest{ID: id})
		if errors.Is(err, rpctypes.ErrGRPCMemberNotFound) {
			return nil
		}
		return err
	})
	s.Remove(retired)
	s.put(voters[0], "saved", "1")
	s.expect("saved", "1", reader)

	backup := s.saveBackup(voters[0])
	for _, n := range voters {
		s.restore(n, backup)
	}
	s.runWith(foundersFlag(voters...), voters...)
	s.whole(voters...)
	s.expect("saved", "1", reader)
}
