//go:build external

package migrationtest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// Promises: move-2.
func TestAMirrorNoticesARollbackWithMemoryThatLooksLikeADeletion(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.writeAndCompact("old", 1)
	backup := filepath.Join(t.TempDir(), "etcd.db")
	m.check(m.etcd.Node(0).SaveBackup(m.ctx, backup))
	old := m.client(m.etcd)
	m.ok(old.Put(m.ctx, "new", ""))
	m.follow(1, from(m.withOneStartTime(new(atomic.Bool))))
	m.check(m.rollBackInAGap(backup))
}

// rollBackInAGap undoes the key "new" while the mirror is away, and returns what is wrong afterwards.
func (m *move) rollBackInAGap(backup string) (fault error) {
	m.ours.KillAll()
	m.restoreEtcd(backup, "")
	m.writeAndCompact("later", 3)
	old := m.client(m.etcd)
	for range 200 { // entries with no revision, so that the snapshot has no trace of the restore
		m.ok(old.Delete(m.ctx, "absent"))
	}
	m.check(m.ours.StartAll())
	m.soon(func(ctx context.Context) error {
		if read, err := pb.NewKVClient(m.ours.Node(0).Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("new")}); err == nil {
			fault = fmt.Errorf("a linearizable read found %d keys", read.Count)
			return nil
		}
		return m.run(true, "etcd has gone back", "status")
	})
	return fault
}

// withOneStartTime returns a URL that leads to etcd, whose metrics are true but for the time of its start.
// A restore then looks like a rollback of its machine with its memory, to before the mirror began.
// Once frozen, the metrics stay as they last were, so it looks like one to that moment.
func (m *move) withOneStartTime(frozen *atomic.Bool) string {
	target, err := url.Parse(m.etcd.Node(0).ClientURL)
	m.check(err)
	calls, plainHTTP2 := httputil.NewSingleHostReverseProxy(target), new(http.Protocols)
	plainHTTP2.SetUnencryptedHTTP2(true)
	calls.Transport, calls.FlushInterval = &http.Transport{Protocols: plainHTTP2}, -1
	calls.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	startTime := regexp.MustCompile(`(?m)^process_start_time_seconds .*$`)
	pages := http.NewServeMux()
	var last atomic.Pointer[string]
	pages.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if frozen.Load() && r.Header.Get(rpctypes.MetadataClientAPIVersionKey) != "" {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		calls.ServeHTTP(w, r)
	})
	pages.HandleFunc("/metrics", func(w http.ResponseWriter, _ *http.Request) {
		var text strings.Builder
		if response, err := http.Get(target.String() + "/metrics"); err == nil { //nolint:noctx // etcd is local
			_, _ = io.Copy(&text, response.Body) // a part of them fails to parse
			_ = response.Body.Close()
		}
		if !frozen.Load() {
			last.Store(new(startTime.ReplaceAllString(text.String(), "process_start_time_seconds 1")))
		}
		fmt.Fprint(w, *last.Load())
	})
	both := *plainHTTP2
	both.SetHTTP1(true)
	server := httptest.NewUnstartedServer(pages)
	server.Config.Protocols = &both
	server.Start()
	m.t.Cleanup(func() { _ = server.Config.Close() })
	return server.URL
}

// Promises: move-1, move-3.
func TestAnEtcd35ThatTakesRequestsAsLargeAsItsRoomIsNotFenced(t *testing.T) {
	limit := "--max-request-bytes=100000000"
	flags := func(int) []string { return []string{"--quota-backend-bytes=70000000", limit} }
	m := newMove(t, cluster.Options{Size: 1, Command: []string{"etcd-3.5"}, NodeFlags: flags})
	m.ok(m.client(m.etcd).Put(m.ctx, "k/held", ""))
	m.follow(1)
	m.requireNoCut("the --max-request-bytes of")

	limit = "--max-request-bytes=33554432"
	m.check(m.etcd.Node(0).Restart())
	m.requireEtcdGoesOn()
	m.cut("--ignore-clients")
	m.requireFenced(m.client(m.etcd), 1)
}

// Promises: move-2.
func TestAKeyThatIsPutJustBeforeAGapAndDeletedInItEndsNoMigration(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.follow(1)
	m.ok(m.client(m.ours).Put(m.ctx, "lock", ""))
	m.ours.KillAll()
	m.ok(m.client(m.etcd).Delete(m.ctx, "lock"))
	m.writeAndCompact("later", 3)
	m.check(m.ours.StartAll())
	m.requireWritesSoon()
}

// The proxy refuses the calls that raise the marks, which holds open the moment between a change and its mark.
func TestAMirrorNoticesARollbackWithMemoryToJustBeforeItsLastChange(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.writeAndCompact("old", 1)
	var frozen atomic.Bool
	m.follow(1, from(m.withOneStartTime(&frozen)))
	m.eventually(func() error {
		noted, err := os.ReadFile(filepath.Join(m.ours.Node(0).DataDir, "etcd-processes.json"))
		if !strings.Contains(string(noted), "Count") {
			return errors.Join(errors.New("no mark has been left"), err)
		}
		return nil
	})
	frozen.Store(true)
	backup := filepath.Join(t.TempDir(), "etcd.db")
	m.check(m.etcd.Node(0).SaveBackup(m.ctx, backup))
	m.ok(m.client(m.ours).Put(m.ctx, "new", ""))
	knownbug.Fails(t, m.rollBackInAGap(backup))
}
