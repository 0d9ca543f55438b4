package backup

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// voters returns those of the etcd that the snapshot is of.
func (f etcdFile) voters() (datadir.EtcdVoters, error) {
	bucket := f.tx.Bucket([]byte("members"))
	if bucket == nil {
		return nil, nil
	}
	var voters datadir.EtcdVoters
	err := bucket.ForEach(func(_, stored []byte) error {
		var member struct {
			datadir.EtcdVoter
			IsLearner bool
		}
		if json.Unmarshal(stored, &member) != nil {
			return fmt.Errorf("%w: a malformed entry in etcd's members bucket", vfs.ErrDamaged)
		}
		if !member.IsLearner {
			voters = append(voters, member.EtcdVoter)
		}
		return nil
	})
	return voters, err
}

func (s *source) etcdVoters() (voters datadir.EtcdVoters, _ error) {
	err := s.read(func() error { return nil }, func(f etcdFile) (err error) {
		voters, err = f.voters()
		return err
	})
	return voters, err
}

// EtcdVotersIn returns the voters that a snapshot of etcd lists, or none for a backup of Swapline.
func EtcdVotersIn(ctx context.Context, path string) (datadir.EtcdVoters, error) {
	s, err := openSource(ctx, path, true)
	if err != nil {
		return nil, err
	}
	defer s.file.Close()
	return s.etcdVoters()
}
