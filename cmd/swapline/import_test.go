package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/swapline/swapline/internal/status"
)

// snapshotOfThreeVoters writes etcd.db. Its voters are a, b and one more, and it has two learners.
func snapshotOfThreeVoters(dir string) error {
	packed, err := os.Open("../../internal/node/backup/testdata/etcd-3.7.4.db.gz")
	if err != nil {
		return err
	}
	defer packed.Close()
	unpacked, err := gzip.NewReader(packed)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(unpacked)
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, "etcd.db"), data[:len(data)&^511], 0o600)); err != nil {
		return err
	}
	db, err := bbolt.Open(filepath.Join(dir, "etcd.db"), 0o600, nil)
	if err != nil {
		return err
	}
	return errors.Join(db.Update(func(tx *bbolt.Tx) (err error) {
		for i, name := range []string{"a", "b", "c", "d"} {
			member := fmt.Appendf(nil, `{"name":%q,"peerURLs":["http://127.0.0.1:%d"],"isLearner":%v}`, name, i+1, i > 1)
			err = errors.Join(err, tx.Bucket([]byte("members")).Put([]byte(name), member))
		}
		return err
	}), db.Close())
}

// Promises: restore-6.
func TestAMinorityOfEtcdsVotersDoesNotBootstrapFromItsSnapshot(t *testing.T) {
	dir := t.TempDir()
	if err := snapshotOfThreeVoters(dir); err != nil {
		t.Fatal(err)
	}
	// These ports are taken, so a start that is not refused fails for another reason.
	client, peer := httptest.NewServer(nil), httptest.NewServer(nil)
	defer client.Close()
	defer peer.Close()
	ports := " --listen-client-urls " + client.URL + " --listen-peer-urls " + peer.URL
	const (
		alone   = " --name a --initial-cluster a=http://127.0.0.1:1"
		restore = "snapshot restore etcd.db --skip-hash-check --data-dir "
		check   = "serve --check --data-dir "
	)
	for _, step := range []struct {
		arguments string
		refused   bool
	}{
		{check + "data --snapshot etcd.db" + alone, true},
		{restore + "data", false},
		{check + "data" + alone, true},
		{check + "data --name renamed --initial-cluster renamed=http://127.0.0.1:2", true},
		{"serve --data-dir data" + alone, true},
		{check + "data" + alone + ",b=http://127.0.0.1:2", false},
		{check + "data --name copy --initial-cluster copy=http://127.0.0.1:9", false},
		{restore + "told" + alone, false},
		{check + "told" + alone, false},
	} {
		if strings.HasPrefix(step.arguments, "serve") {
			step.arguments += ports
		}
		said, err := commandIn(t, dir, step.arguments).CombinedOutput()
		if step.refused != (err != nil) || step.refused && !strings.Contains(string(said), "list them all") {
			t.Errorf("%s gave %v: %s", step.arguments, err, said)
		}
	}
}

func TestTheCheckOfStatusFailsForEndpointsOfSeveralClusters(t *testing.T) {
	var endpoints []string
	for _, id := range []string{"1", "2"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(status.Cluster{Format: status.Format, ID: id, Replicas: make([]status.Replica, 1)})
		}))
		defer server.Close()
		endpoints = append(endpoints, server.URL)
	}
	command := statusCommand{Endpoints: endpoints, JSON: true, Check: true}
	if err := command.Run(t.Context()); !errors.Is(err, status.ErrSeveralClusters) {
		t.Errorf("got %v", err)
	}
}
