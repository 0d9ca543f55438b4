//go:build faults || external

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A restoring follows docs/operate/runbooks/restore.md, and keeps its clients' record.
type restoring struct {
	archiving
	random *rand.Rand
	// puts has the revision of each acknowledged key.
	puts  map[string]int64
	roles []addedRole
}

// An addedRole came after one revision, and before another.
type addedRole struct {
	name          string
	after, before int64
}

// Promises: restore-10.
func TestTheRunbookForARestoreKeepsWhatItPrints(t *testing.T) {
	for seed, source := range []string{"a backup", "an archive's advice", "an archive's revision", "a backup"} {
		t.Run(fmt.Sprint("seed ", seed, " from ", source), func(t *testing.T) {
			r := &restoring{archiving: startArchiving(t, 3, nil), random: rand.New(rand.NewPCG(uint64(seed), 0)), puts: map[string]int64{}}
			stop := r.keepRecording()
			r.strike(3)
			least := r.put(r.Node(0), "saved", "before the backup")
			arguments := []string{r.saveBackup(r.Node(r.random.IntN(3)))}
			r.strike(3)
			if source != "a backup" {
				least = r.put(r.Node(0), "saved", "in the archive")
				r.archived(least)
			}
			for _, n := range r.Voters() {
				n.Kill()
			}
			stop()
			switch source {
			case "an archive's advice":
				copied := r.copyArchive()
				arguments = []string{copied, "--until=" + r.advice(copied)}
			case "an archive's revision":
				least = r.roles[r.random.IntN(len(r.roles))].after
				arguments = []string{r.copyArchive(), until(least)}
			}
			printed := r.followRunbook(arguments)
			if printed < least || source == "an archive's revision" && printed != least {
				t.Errorf("it restored revision %d, for %d", printed, least)
			}
			for _, n := range r.Nodes() {
				r.requireRecordUpTo(printed, n)
			}
		})
	}
}

func (r *restoring) keepRecording() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var writers sync.WaitGroup
	var mu sync.Mutex
	for _, n := range r.Nodes() {
		writers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				key := fmt.Sprint("record/", n.Name, "/", i)
				if revision, err := r.tryPut(n, &pb.PutRequest{Key: []byte(key)}); err == nil {
					mu.Lock()
					r.puts[key] = revision
					mu.Unlock()
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	r.t.Cleanup(writers.Wait)
	return func() { cancel(); writers.Wait() }
}

// strike adds a role after each fault.
func (r *restoring) strike(faults int) {
	for range faults {
		switch n := r.Node(r.random.IntN(4)); r.random.IntN(4) {
		case 0:
			n.Kill()
		case 1:
			n.Pause()
		case 2:
			r.Partition(cluster.Reset, n)
		default:
			r.must(r.reader.Wipe())
		}
		time.Sleep(time.Duration(200+r.random.IntN(1500)) * time.Millisecond)
		for _, n := range r.Nodes() {
			n.Resume()
		}
		r.Heal()
		r.must(r.StartAll())
		r.must(r.WaitHealthy(r.within(patience)))
		role, tries := addedRole{after: r.put(r.Node(0), "saved", "before a role")}, 0
		r.eventually("a new role", func() error {
			tries++
			role.name = fmt.Sprint(role.after, "-", tries)
			_, err := pb.NewAuthClient(r.Node(0).Conn()).RoleAdd(r.within(requestTimeout), &pb.AuthRoleAddRequest{Name: role.name})
			return err
		})
		role.before = r.put(r.Node(0), "saved", "after a role")
		r.roles = append(r.roles, role)
	}
}

func (r *restoring) copyArchive() (copied string) {
	r.eventually("a copy of the archive", func() error {
		copied = filepath.Join(r.t.TempDir(), "archive")
		return os.CopyFS(copied, os.DirFS(r.dir))
	})
	return copied
}

func (r *restoring) find(pattern, output string) string {
	r.t.Helper()
	found := regexp.MustCompile(pattern).FindStringSubmatch(output)
	if found == nil {
		r.t.Fatalf("want %q in %q", pattern, output)
	}
	return found[1]
}

func (r *restoring) advice(copied string) (point string) {
	output, _ := r.swapline("snapshot", "restore", copied, "--data-dir", filepath.Join(r.t.TempDir(), "data"))
	return r.find(`pass --until (\S+)`, output)
}

// followRunbook returns the revision that every voter has printed. Each first try is killed at some point.
func (r *restoring) followRunbook(arguments []string) (revision int64) {
	if output, err := r.swapline("snapshot", "status", arguments[0]); err != nil {
		r.t.Fatalf("%v: %s", err, output)
	}
	for _, n := range r.Voters() {
		r.must(n.Wipe())
		restore := slices.Concat([]string{"snapshot", "restore"}, arguments, []string{"--name", n.Name, "--data-dir", n.DataDir})
		first, _ := exec.CommandContext(r.within(time.Duration(r.random.IntN(100))*time.Millisecond), clustertest.Binary(r.t), restore...).Output()
		output := string(first)
		if output == "" {
			output, _ = r.swapline(restore...)
		}
		if regexp.MustCompile("is not empty: move it aside").MatchString(output) { // the kill came just before the message
			r.must(n.Wipe())
			output, _ = r.swapline(restore...)
		}
		printed, err := strconv.ParseInt(r.find(`Restored revision (\d+)`, output), 10, 64)
		if r.must(err); revision != 0 && printed != revision {
			r.t.Fatalf("one voter has restored revision %d, and another %d", revision, printed)
		}
		revision = printed
	}
	r.run(r.Voters()...)
	r.whole(r.Voters()...)
	first := r.put(r.Node(0), "saved", "after the restore")
	r.eventually("the read replica follows", func() error {
		if got, err := r.tryGet(r.reader, "saved", true); got != "after the restore" {
			return errors.Join(errors.New("it has "+got), err)
		}
		return nil
	})
	for _, seen := range r.puts {
		if first <= seen {
			r.t.Fatalf("the new cluster has made revision %d, and a client had seen %d", first, seen)
		}
	}
	return revision
}

func (r *restoring) requireRecordUpTo(revision int64, n *node) {
	has := map[string]int64{}
	for _, kv := range r.list(n, &pb.RangeRequest{Key: []byte("record/"), RangeEnd: []byte("record0")}).Kvs {
		if has[string(kv.Key)] = kv.ModRevision; kv.ModRevision > revision {
			r.t.Fatalf("%s has %s, of revision %d, after a restore of %d", n.Name, kv.Key, kv.ModRevision, revision)
		}
	}
	for key, made := range r.puts {
		if made <= revision && has[key] != made {
			r.t.Fatalf("%s lacks %s, of revision %d, after a restore of %d", n.Name, key, made, revision)
		}
	}
	var list *pb.AuthRoleListResponse
	r.eventually("the roles", func() (err error) {
		list, err = pb.NewAuthClient(n.Conn()).RoleList(r.within(requestTimeout), &pb.AuthRoleListRequest{})
		return err
	})
	for _, role := range r.roles {
		if kept := slices.Contains(list.Roles, role.name); kept && role.after > revision || !kept && role.before <= revision {
			r.t.Errorf("%s has the roles %q after a restore of %d, and one was %+v", n.Name, list.Roles, revision, role)
		}
	}
	if len(has) == 0 {
		r.t.Error("no write was checked")
	}
}
