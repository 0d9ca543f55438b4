package raftlog

import "go.etcd.io/raft/v3/raftpb"

// Committed is Page, from lo up to the log's own commit index. Raft's is no
// such bound: during a swap it is the new file's, while this log may end in entries that lost.
func (l *Log) Committed(lo, bytes uint64) ([]*raftpb.Entry, error) {
	return l.Page(lo, max(lo, l.HardState().GetCommit()+1), bytes)
}
