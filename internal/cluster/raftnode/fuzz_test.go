package raftnode

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func FuzzDecodeFrame(f *testing.F) {
	f.Add(report{Counter: 3, Fit: true}.frame())
	f.Add(packedFrame(textAppend()))
	for _, kind := range []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgProp, raftpb.MsgStorageAppendResp} {
		frame, _ := proto.MarshalOptions{}.MarshalAppend([]byte{frameMessage}, &raftpb.Message{Type: &kind})
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, _, _ := decodeFrame(frame)
		if m != nil && (raft.IsLocalMsg(m.GetType()) || m.GetType() == raftpb.MsgProp) {
			t.Errorf("a peer could hand raft a %v", m.GetType())
		}
	})
}
