//go:build faults || external

package scenarios

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/revert"
)

// Promises: restore-9.
func TestARevertThatWasKilledIsFinishedAfterACompaction(t *testing.T) {
	const keys = 3000 // whose lines fill a pipe, and then hold the command up
	cache := t.TempDir()
	t.Setenv("XDG_CACHE_HOME", cache)
	s := startAlone(t, 1)
	n, ctx := s.Node(0), s.within(patience)
	client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	prefix := "/app/" + strings.Repeat("k", 1000)
	putAll := func(value string) {
		for first := 0; first < keys; first += 100 {
			var puts []clientv3.Op
			for i := range 100 {
				puts = append(puts, clientv3.OpPut(fmt.Sprint(prefix, first+i), value))
			}
			s.succeeds(client.Txn(ctx).Then(puts...).Commit())
		}
	}
	putAll("old")
	s.put(n, "/app/z-deleted", "old")
	good := s.put(n, "/app/z-contested", "old")
	putAll("bad")
	s.succeeds(client.Delete(ctx, "/app/z-deleted"))
	seen := s.put(n, "/app/z-contested", "bad")
	flags := []string{fmt.Sprint("--to=", good), fmt.Sprint("--seen=", seen), "--yes"}
	arguments := append([]string{"revert", "--prefix=/app/", "--endpoints", n.ClientURL}, flags...)
	first := exec.CommandContext(ctx, clustertest.Binary(t), arguments...)
	printed, err := first.StdoutPipe()
	s.must(err)
	s.must(first.Start())
	_, err = bufio.NewReader(printed).ReadString('\n')
	s.must(err)
	s.must(first.Process.Kill())
	_ = first.Wait() // it was killed

	s.succeeds(client.Compact(ctx, s.put(n, "/app/z-contested", "newer")))
	said, err := s.command(n, append([]string{"revert", "--prefix=/app/"}, flags...)...)
	if err == nil || !strings.Contains(said, "--recreate-anyway") {
		t.Fatalf("with a key to recreate, it gave %v: %s", err, said[max(len(said)-500, 0):])
	}
	s.expect("/app/z-deleted", "", n)
	s.matches(s.revert(n, append(flags, "--recreate-anyway")...), fmt.Sprintf(`: %d. Skipped: 1.`, keys+1))
	s.expect("/app/z-deleted", "old", n)
	s.expect(prefix+"999", "old", n)
	s.expect("/app/z-contested", "newer", n)
	if left, _ := os.ReadDir(filepath.Join(cache, "swapline")); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}

func TestARevertRecreatesAKeyAfterACompactionPastWhatItHasSeen(t *testing.T) {
	s := start(t, 1)
	n, ctx := s.Node(0), s.within(patience)
	client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	s.put(n, "/app/deleted", "old")
	good := s.put(n, "/app/overwritten", "old")
	s.succeeds(client.Delete(ctx, "/app/deleted"))
	seen := s.put(n, "/app/overwritten", "bad")
	plan := revert.Plan{Prefix: []byte("/app/"), To: good, Seen: seen, Present: seen, Write: true}
	saved, err := plan.Save(ctx, client.ActiveConnection(), t.TempDir())
	s.must(err)
	plan.Saved = saved
	s.succeeds(client.Compact(ctx, s.put(n, "/other", "")))
	err = plan.Run(ctx, client.ActiveConnection(), func(revert.Change) error { return nil })
	s.expect("/app/overwritten", "old", n) // which the other key must not hold up
	knownbug.Fails(t, err)
}
