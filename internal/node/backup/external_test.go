//go:build external

package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// saveSample fills a new one-member cluster and saves it with etcdctl.
func saveSample(t *testing.T, command []string) (path string) {
	s := &server{clustertest.Start(t, cluster.Options{Size: 1, Command: command}).Node(0), t, t.Context()}
	s.tell(sampleHistory()...)
	if _, err := os.Stat("testdata/survey.txt"); err != nil && *record != "" {
		check(t, os.WriteFile("testdata/survey.txt", []byte(survey(t, s.login())), 0o644))
		s.ctx = t.Context()
	}
	wantSurvey(t, s.login())
	path = filepath.Join(t.TempDir(), "snapshot.db")
	run(t, "etcdctl", "--endpoints", s.ClientURL, "--user", "root:root's", "snapshot", "save", path)
	if *record != "" {
		data, err := os.ReadFile(path)
		check(t, err)
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		_, err = w.Write(data)
		check(t, errors.Join(err, w.Close()))
		check(t, os.WriteFile(filepath.Join("testdata", *record+".db.gz"), packed.Bytes(), 0o644))
	}
	return path
}

// foundFrom restores three members with the real command and starts them.
func foundFrom(t *testing.T, path string) {
	binary := clustertest.Binary(t)
	if out := run(t, binary, "snapshot", "status", path, "-w", "json"); !strings.Contains(out, `"revision":43,`) {
		t.Errorf("status printed %s", out)
	}
	c, err := cluster.New(cluster.Options{Size: 3, Command: []string{binary, "serve"}, Dir: t.TempDir()})
	check(t, err)
	defer c.Close()
	for _, n := range c.Nodes() {
		var founders []string
		for _, founder := range c.Nodes() {
			founders = append(founders, founder.Name+"="+founder.PeerURL)
		}
		run(t, binary, "snapshot", "restore", path, "--keep-revision", "--name", n.Name, "--data-dir", n.DataDir,
			"--initial-cluster", strings.Join(founders, ","), "--initial-advertise-peer-urls", n.PeerURL)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check(t, c.StartAll())
	check(t, c.WaitHealthy(ctx))
	var s *server
	for _, n := range c.Nodes() {
		s = (&server{n, t, ctx}).login()
		wantSurvey(t, s)
	}
	s.wantLeasesAtWork()
}

func TestMovingFromEtcd(t *testing.T) {
	path := saveSample(t, []string{"etcd"})
	t.Run("file", func(t *testing.T) { wantSurvey(t, restore(t, path, Options{})) })
	t.Run("cluster", func(t *testing.T) { foundFrom(t, path) })
}

func TestSavingAndRestoring(t *testing.T) { foundFrom(t, saveSample(t, nil)) }
