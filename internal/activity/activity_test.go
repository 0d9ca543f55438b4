package activity

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestAFloodIsCountedAndHidesNoOtherTopic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		l := NewLog(slog.New(slog.NewTextHandler(&out, nil)))
		stop := l.Start()
		say := func(topic Topic, text string, times int) {
			for range times {
				if l.Allows(topic) {
					l.Add(topic, text)
				}
			}
		}
		say(Refused, "flood", 1000)
		say(Members, "member", 1)
		time.Sleep(window + time.Second)
		say(Refused, "later", 1)
		stop()
		for text, want := range map[string]int{"msg=flood": 20, "msg=member": 1, "msg=later": 1, `topic="refused calls" lines=980`: 1} {
			if got := strings.Count(out.String(), text); got != want {
				t.Errorf("%d lines have %s, want %d", got, text, want)
			}
		}
	})
}

func TestTallyFindsALateHeavyHitterAmongAMillionNames(t *testing.T) {
	var tally Tally
	for i := range 2 * tallyKept { // which would fill a table that only kept its highest
		tally.Add(fmt.Append(nil, "early", i), Usage{Requests: 1000})
	}
	tally.Add([]byte("watcher"), Usage{Watches: 5})
	const names = 1_000_000
	for i := range names {
		tally.Add(fmt.Append(nil, i), Usage{Requests: 1, Bytes: 10})
		if i%20 == 0 {
			tally.Add([]byte("heavy"), Usage{Requests: 1})
		}
	}
	rows := tally.Rows(Requests)
	if got := rows[0].Usage[Requests]; len(rows) > tallyRoom || string(rows[0].Name) != "heavy" || got > names/20 || got < names/20-names/100 {
		t.Errorf("%d rows, led by %s with %d", len(rows), rows[0].Name, got)
	}
	if first := tally.Rows(Watches)[0]; string(first.Name) != "watcher" {
		t.Errorf("%s leads by watches", first.Name)
	}
}

func TestSubjectIsNeverAValue(t *testing.T) {
	key, secret := []byte("the/key"), []byte("SECRET")
	put := &pb.PutRequest{Key: key, Value: secret}
	ops := []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}
	for _, c := range []struct {
		method  string
		request proto.Message
		want    []byte
	}{
		{pb.KV_Put_FullMethodName, put, key},
		{pb.KV_Put_FullMethodName, &pb.PutRequest{Value: secret}, nil},
		{pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key, Limit: 5}, key},
		{pb.KV_Txn_FullMethodName, &pb.TxnRequest{Failure: ops}, key},
		{pb.KV_Txn_FullMethodName, &pb.TxnRequest{Compare: []*pb.Compare{{Target: pb.Compare_VALUE, Key: key, TargetUnion: &pb.Compare_Value{Value: secret}}}}, key},
		{pb.Auth_UserAdd_FullMethodName, &pb.AuthUserAddRequest{Name: "a", Password: "SECRET"}, nil},
	} {
		encoded, _ := proto.Marshal(c.request)
		for size := range len(encoded) + 1 {
			got, end := Subject(c.method, encoded[:size])
			if !bytes.HasPrefix(c.want, got) || len(end) > 0 || size == len(encoded) && !bytes.Equal(got, c.want) {
				t.Errorf("%d bytes of %v: %q to %q", size, c.request, got, end)
			}
		}
	}
}

func TestPrefix(t *testing.T) {
	for key, want := range map[string]string{"/a/b/c/d": "/a/b/", "a/b/c": "a/b/", "/a/b": "/a/", "/a": "/a", "a": "a", "": "", "///x": "///"} {
		if got := string(Prefix([]byte(key), 2)); got != want {
			t.Errorf("%q has the prefix %q, want %q", key, got, want)
		}
	}
}
