package follow_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The voters trim their logs meanwhile, past the file that is on its way.
//
// Promises: swap-7.
func TestAReadReplicasTransferGoesOnAfterItsLinkBreaks(t *testing.T) {
	const sent, received = "swapline_snapshot_sent_bytes_total", "swapline_snapshot_transfer_received_bytes"
	tr, replicas := grow(t, cluster.Options{Size: 5, Proxy: true, WholeFiles: true, Flags: []string{"--snapshot-count=20", "--snapshot-catchup-entries=5"}}, 1)
	reader := replicas[0]
	tr.empty(replicas)
	tr.fill(12)
	before := map[*cluster.Node]float64{}
	for _, n := range tr.Voters() {
		before[n] = tr.metric(n, sent)
	}
	tr.SetLinks(tr.Voters(), replicas, cluster.Link{BytesPerSecond: 1 << 20})
	tr.must(reader.Start())
	tr.must(reader.WaitMetric(tr.ctx, received, 1<<20))
	tr.Partition(cluster.Reset, reader)
	for end := time.Now().Add(1500 * time.Millisecond); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		tr.write(tr.Node(0))
	}
	tr.Heal()
	tr.awaitOwnFile(reader)
	var donors error
	for _, n := range tr.Voters() {
		donors = errors.Join(donors, fmt.Errorf("%s sent %v bytes", n.Name, tr.metric(n, sent)-before[n]))
	}
	if tr.metric(reader, "swapline_snapshot_resumed_total") == 0 {
		t.Errorf("the transfer began again:\n%v", donors)
	}
	tr.expectLatest(reader)
}
