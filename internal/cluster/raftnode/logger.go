package raftnode

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// newRaftLogger shows raft's own commentary at debug level.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.With("from", "raft").Handler(), slog.LevelDebug)}
}
