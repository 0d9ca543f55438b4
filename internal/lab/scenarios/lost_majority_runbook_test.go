//go:build faults || external

package scenarios

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/node/datadir"
)

var lostMajoritySeeds = flag.Uint64("lost-majority-seeds", 8, "how many seeds follow the runbook for a lost majority")

var (
	ledgerValue     = regexp.MustCompile(`<write \d+>`)
	printedRevision = regexp.MustCompile(`(?:at|up to) revision (\d+)`)
	adviceToRestore = regexp.MustCompile(`the read replica "([^"]+)".* to keep them, restore its storage file`)
)

// A disaster takes most voters' disks under load, and leaves the other replicas' at various ages.
type disaster struct {
	*stage
	random *rand.Rand
	// Of the voters, only the survivors keep their disks. So do all of the readers.
	voters, survivors, readers []*node
	// flags are those that the runbook has the operator give `swapline accept`.
	flags []string
	// printed is the highest revision that the command has said a disk to have.
	printed int64

	mu sync.Mutex
	// acknowledged has the revision of each value, which is its own key.
	acknowledged map[string]int64
}

// The operator knows only docs/operate/runbooks/lost-majority.md, which machines are gone, and what the voters say.
//
// Promises: restore-3, restore-8.
func TestRunbookForALostMajorityKeepsEveryWriteThatADiskHas(t *testing.T) {
	for seed := range *lostMajoritySeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			d := &disaster{stage: start(t, 3+2*random.IntN(2)), random: random, acknowledged: map[string]int64{}}
			d.strike()
			onDisk := d.newestOnAnyDisk()
			d.followRunbook()
			d.expectWritesUpTo(max(onDisk, d.printed))
		})
	}
}

func (d *disaster) chance() bool { return d.random.IntN(2) == 0 }

func (d *disaster) shuffled(groups ...[]*node) []*node {
	nodes := slices.Concat(groups...)
	d.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (d *disaster) strike() {
	d.voters = d.shuffled(d.Voters())
	d.survivors = d.voters[:1+d.random.IntN(len(d.voters)/2)]
	d.readers = []*node{d.addOutpost(), d.addOutpost()}
	d.converged(d.Nodes()...)
	doomed := d.voters[len(d.survivors):]
	defer d.keepWriting(doomed[0])()
	for _, n := range d.shuffled(d.survivors, d.readers) {
		d.dropOut(n)
	}
	if d.chance() { // no disk that is left lists this one
		late, err := d.AddReadReplica(doomed...)
		d.must(err)
		d.awaitMetric(late, installs, 1)
		d.dropOut(late)
		d.readers, d.flags = append(d.readers, late), append(d.flags, "--wait-for", late.PeerURL)
	}
	if d.chance() {
		d.wipe(d.readers[0])
		d.readers, d.flags = d.readers[1:], append(d.flags, "--give-up", d.readers[0].Name)
	}
	d.wipe(doomed...)
}

func (d *disaster) keepWriting(through *node) (stop func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			value := fmt.Appendf(nil, "<write %d>", i)
			if revision, err := d.tryPut(through, &pb.PutRequest{Key: value, Value: value}); err == nil {
				d.mu.Lock()
				d.acknowledged[string(value)] = revision
				d.mu.Unlock()
			}
		}
	})
	return func() { cancel(); writer.Wait() }
}

func (d *disaster) writes() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.acknowledged)
}

// dropOut stops or kills a node, some writes from now.
func (d *disaster) dropOut(n *node) {
	due := d.writes() + 1 + d.random.IntN(30)
	d.eventually("more writes", func() error {
		if d.writes() < due {
			return errors.New("too few are acknowledged")
		}
		return nil
	})
	if d.chance() {
		d.must(n.Terminate(d.within(patience)))
	}
	n.Kill()
}

// newestOnAnyDisk searches the files' bytes, so as to rely on none of the recovery's code.
func (d *disaster) newestOnAnyDisk() (revision int64) {
	for _, n := range slices.Concat(d.survivors, d.readers) {
		disk := datadir.LiveIn(n.DataDir)
		// A kill in the middle of a flush leaves records in the storage file that no commit of it leads to.
		_, committed, err := disk.Origin()
		d.must(err)
		revision = max(revision, d.newestIn(disk.Log()), min(d.newestIn(disk.State()), committed.Revision))
	}
	return revision
}

func (d *disaster) newestIn(dir string) (revision int64) {
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	d.must(err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		d.must(err)
		for _, value := range ledgerValue.FindAll(content, -1) {
			revision = max(revision, d.acknowledged[string(value)])
		}
	}
	return revision
}

func (d *disaster) accept(n *node, flags ...string) {
	if found := printedRevision.FindStringSubmatch(d.operate(n, append([]string{"accept"}, flags...)...)); found != nil {
		revision, err := strconv.ParseInt(found[1], 10, 64)
		d.must(err)
		d.printed = max(d.printed, revision)
	}
}

// followRunbook starts each slow read replica only once the voters miss one, or have gone on.
func (d *disaster) followRunbook() {
	for _, n := range d.voters {
		d.accept(n, d.flags...)
	}
	slow := d.shuffled(d.readers)
	startNext := func() {
		d.run(slow[0])
		slow = slow[1:]
	}
	for range d.random.IntN(len(slow) + 1) {
		startNext()
	}
	d.run(d.shuffled(d.voters)...)
	var advice [][]byte
	asked := d.shuffled(d.voters)[0]
	d.eventually("a cluster, or advice", func() error {
		page, err := asked.Get(d.t.Context(), "/readyz")
		if advice = adviceToRestore.FindSubmatch(page); advice != nil {
			return nil
		}
		missed := func(n *node) bool { return bytes.Contains(page, []byte(n.PeerURL+", and they may have writes")) }
		if slices.ContainsFunc(slow, missed) {
			startNext()
		}
		return err
	})
	if advice != nil {
		d.restoreFrom(d.readers[slices.IndexFunc(d.readers, func(n *node) bool { return n.Name == string(advice[1]) })])
	}
	d.run(slow...)
}

func (d *disaster) restoreFrom(reader *node) {
	d.t.Log("restoring from", reader.Name)
	stopped := append([]*node{reader}, d.voters...)
	for _, n := range stopped {
		d.must(n.Terminate(d.within(patience)))
	}
	d.accept(reader)
	files, err := filepath.Glob(filepath.Join(reader.DataDir, "replica", "state", "state-*.db"))
	d.must(err)
	for _, n := range d.voters {
		d.restore(n, files[0], "--skip-hash-check")
	}
	d.run(stopped...)
}

func (d *disaster) expectWritesUpTo(kept int64) {
	var reply *pb.RangeResponse
	d.eventually("a list", func() (err error) {
		reply, err = pb.NewKVClient(d.voters[0].Conn()).Range(d.within(patience), &pb.RangeRequest{Key: []byte("<"), RangeEnd: []byte("=")})
		return err
	})
	found := map[string]int64{}
	for _, kv := range reply.Kvs {
		found[string(kv.Value)] = kv.ModRevision
	}
	for value, revision := range d.acknowledged {
		if revision <= kept && found[value] != revision {
			d.t.Fatalf("%s was saved at revision %d, and is now at %d, though a disk had revision %d", value, revision, found[value], kept)
		}
		if revision >= reply.Header.Revision {
			d.t.Fatalf("the cluster is at revision %d, and a client has seen %d", reply.Header.Revision, revision)
		}
	}
	d.t.Logf("%d writes were acknowledged, a disk had revision %d, and %d are left", len(d.acknowledged), kept, len(found))
	d.converged(slices.Concat(d.voters, d.readers)...)
}
