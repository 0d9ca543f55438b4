package client_test

import (
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/client"
)

func TestAClosedMirrorsFileHasAllThatTheMirrorHas(t *testing.T) {
	options := client.FollowOptions{File: filepath.Join(t.TempDir(), "mirror")}
	perform(t, []string{"a:1"}, func(p *play) {
		p.watches(func(_ *actor, call grpc.ServerStream, request *pb.WatchRequest) error {
			create := request.GetCreateRequest()
			err := confirm(call, request)
			for revision := create.GetStartRevision(); create != nil && err == nil; revision++ {
				err = call.SendMsg(eventAt(revision, create.WatchId))
			}
			return err
		})
		c, offline := p.connect(), p.connect()
		p.check(offline.Close())
		for range 200 {
			m, err := c.Follow(p.Context(), "", options)
			p.check(err)
			<-m.Changed()
			m.Close()
			next, err := offline.Follow(p.Context(), "", options)
			p.check(err)
			next.Close()
			_, want := m.List()
			if _, got := next.List(); got != want {
				p.Fatalf("the file is at revision %d, and the mirror at %d", got, want)
			}
		}
	})
}
