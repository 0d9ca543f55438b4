//go:build external

package migrationtest

// A deposed leader of etcd that resumes ends leases by its old timers, though its successor has renewed them. etcd's log shows which.

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/history"
)

// A deposedLeader has the term, and the count of expired leases, at which it was paused.
type deposedLeader struct {
	*cluster.Node
	id, term uint64
	expired  int
}

func (m *move) deposeByPause() deposedLeader {
	leader, err := m.etcd.Leader(m.ctx)
	m.check(err)
	its, err := leader.Status(m.ctx)
	m.check(err)
	deposed := deposedLeader{leader, its.Header.MemberId, its.RaftTerm, m.leasesExpiredBy(leader)}
	leader.Pause()
	m.requireEtcdGoesOnWithout(leader)
	return deposed
}

func (m *move) leasesExpiredBy(n *cluster.Node) int {
	count, err := n.Metric(m.ctx, "etcd_debugging_server_lease_expired_total")
	m.check(err)
	return int(count)
}

// revokedBy returns the leases whose revocations a member had committed after its term. A request's ID starts with the end of its member's.
func (m *move) revokedBy(deposed deposedLeader) (ids []int64) {
	for _, entry := range m.logOf(m.etcd.Others(deposed.Node)[0]) {
		var request pb.InternalRaftRequest
		if proto.Unmarshal(entry.GetData(), &request) == nil && request.LeaseRevoke != nil &&
			entry.GetTerm() > deposed.term && uint16(request.Header.GetID()>>48) == uint16(deposed.id) {
			ids = append(ids, request.LeaseRevoke.ID)
		}
	}
	return ids
}

// logOf reads a member that has stopped.
func (m *move) logOf(n *cluster.Node) (entries []*raftpb.Entry) {
	const entryRecord = 2
	files, err := filepath.Glob(filepath.Join(n.DataDir, "member/wal/*.wal"))
	m.check(err)
	for _, file := range files {
		rest, err := os.ReadFile(file)
		for m.check(err); len(rest) > 8; {
			header := binary.LittleEndian.Uint64(rest)
			length, padding := header&(1<<56-1), header>>56&7
			if rest = rest[8:]; length == 0 || length+padding > uint64(len(rest)) {
				break
			}
			record, entry := rest[:length], new(raftpb.Entry) // a kind, a checksum and the data
			if rest = rest[length+padding:]; record[1] == entryRecord {
				_, _, checksum := protowire.ConsumeField(record[2:])
				if data, _ := protowire.ConsumeBytes(record[2+checksum+1:]); proto.Unmarshal(data, entry) == nil {
					entries = append(entries, entry)
				}
			}
		}
	}
	return entries
}

// checkBeside checks a history in which a member revoked leases from some time on. Only those may end early, and no more than it says it has expired.
func (m *move) checkBeside(path string, revoked []int64, expired int, since time.Duration) *history.Report {
	recorded, err := history.Load(path)
	m.check(err)
	report := history.Check(recorded)
	early := report.Broken[history.LeasesLast]
	if early == nil {
		return report
	}
	if m.t.Logf("%d leases ended early. The resumed leader expired %d, and revoked %d", early.Count, expired, len(revoked)); early.Count > expired {
		return report
	}
	for _, id := range revoked {
		recorded.Records = append(recorded.Records, &history.Record{Call: since, Return: since, Outcome: history.Unknown, Lease: &history.Lease{Verb: history.Revoke, ID: id}})
	}
	return history.Check(recorded)
}
