//go:build crashpoints

package backup

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// TestMakingADirectory adds this version's directories to testdata. After a change of format, run:
//
//	go test -tags crashpoints ./internal/node/backup -run MakingADirectory -record directory-4
func TestMakingADirectory(t *testing.T) {
	if *record == "" {
		t.Skip("only with -record")
	}
	history := sampleHistory()
	for name, inFile := range map[string]int{"early": 0, "late": len(history) - 10} {
		t.Run(name, func(t *testing.T) {
			path := makeDirectory(t, history[:inFile], history[inFile:])
			described := filepath.Join(t.TempDir(), "copy") // reading back changes a directory
			check(t, os.CopyFS(described, os.DirFS(path)))
			keepDirectory(t, filepath.Join("testdata", *record+"-"+name), path, readBack(t, described))
		})
	}
}

// keepDirectory writes a directory and its description to kept.zip and kept.txt.
func keepDirectory(t *testing.T, kept, path, description string) {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	check(t, errors.Join(archive.AddFS(os.DirFS(path)), archive.Close()))
	check(t, os.WriteFile(kept+".txt", []byte(description), 0o644))
	check(t, os.WriteFile(kept+".zip", packed.Bytes(), 0o644))
}

// makeDirectory has a member install a file with the first requests, log the
// rest while it cannot flush, and die.
func makeDirectory(t *testing.T, inFile, inLog []proto.Message) string {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := clustertest.Start(t, cluster.Options{
		Size: 3, Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"},
		Flags: []string{"--snapshot-count=100", "--snapshot-catchup-entries=100"},
	})
	followers, err := c.Followers(ctx)
	check(t, err)
	member, other := &server{followers[0], t, ctx}, &server{followers[1], t, ctx}
	member.Kill()
	other.tell(inFile...)
	for range 3 { // a log is trimmed only after a flush, which takes a moment
		for range 100 {
			other.tell(&pb.LeaseGrantRequest{ID: 9, TTL: 600}, &pb.LeaseRevokeRequest{ID: 9})
		}
		time.Sleep(time.Second)
	}

	disk, err := fault.NewDisk(t.TempDir(), member.DataDir)
	check(t, err)
	check(t, member.StartWith(nil, []string{disk.Env()}))
	check(t, member.WaitMetric(ctx, "swapline_snapshot_installs_total", 1))
	check(t, disk.Set(fault.Plan{Rules: []fault.Rule{{Step: "flush.commit", Action: fault.Stall}}}))
	other.logOwnCommands(member.Node)
	other.tell(inLog[:len(inLog)-1]...)
	// With one of the others gone, the last write is acknowledged only once the member has synced it.
	other.Kill()
	member.tell(inLog[len(inLog)-1])
	member.Kill()
	return member.DataDir
}

// logOwnCommands causes the entries that are not etcd's requests: a change of
// members, a renewal and an expiry. They leave nothing that a survey shows.
func (s *server) logOwnCommands(n *cluster.Node) {
	status, err := n.Status(s.ctx)
	check(s.t, err)
	s.tell(&pb.MemberUpdateRequest{ID: status.Header.MemberId, PeerURLs: []string{n.PeerURL}},
		&pb.LeaseGrantRequest{ID: 9, TTL: 2}, &pb.LeaseKeepAliveRequest{ID: 9})
	check(s.t, cluster.Poll(s.ctx, func() error {
		var lease pb.LeaseTimeToLiveResponse
		if err := s.ask(&pb.LeaseTimeToLiveRequest{ID: 9}, &lease); err != nil || lease.GrantedTTL != 0 {
			return fmt.Errorf("the lease has not ended: %v, %w", &lease, err)
		}
		return nil
	}))
}
