package raftnode

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// FuzzCodec holds the codec to the protobuf library, which the first release uses.
func FuzzCodec(f *testing.F) {
	blank := entriesAfter(1<<40, 7, 7, 2, 1<<40)
	blank.Entries[0].Data, blank.Entries[1].Data, blank.Entries[1].Type = nil, []byte{}, raftpb.EntryConfChange.Enum()
	for _, m := range []*raftpb.Message{
		{}, blank, textAppend(),
		{Type: raftpb.MsgAppResp.Enum(), From: new(^uint64(0)), To: new(uint64(1)), Term: new(uint64(2)), Index: new(uint64(0))},
		{Type: raftpb.MsgAppResp.Enum(), Reject: new(true), RejectHint: new(uint64(9))},
		{Type: raftpb.MsgHeartbeat.Enum(), Context: []byte("12345678")},
	} {
		encoded, _ := proto.Marshal(m)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)*3/4])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		want, got := new(raftpb.Message), decodeMessage(encoded)
		if err := proto.Unmarshal(encoded, want); (err == nil) != (got != nil) || got != nil && !proto.Equal(got, want) {
			t.Fatalf("decoded %v, and the library %v (%v)", got, want, err)
		}
		if got == nil || (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, want) != nil || want.Responses != nil {
			return
		}
		if err := proto.Unmarshal(appendEntries(appendHead(nil, want), want.Entries), got); err != nil || !proto.Equal(got, want) {
			t.Fatalf("encoded %v as %v (%v)", want, got, err)
		}
	})
}
