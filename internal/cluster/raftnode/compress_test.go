package raftnode

import (
	"bytes"
	"crypto/tls"
	"net"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store/storetest"
)

func packedFrame(m *raftpb.Message) []byte {
	head := &raftpb.Message{Type: m.Type, Index: m.Index}
	frame, _ := new(peer.Compressor).Compress(compressedHead(appendHead(nil, head)), appendEntries(nil, m.Entries))
	return frame
}

func textAppend() *raftpb.Message {
	entries := []*raftpb.Entry{{Index: new(uint64(8)), Data: bytes.Repeat([]byte("text"), peer.LeastCompressed)}, {Index: new(uint64(9))}}
	return &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: new(uint64(7)), Entries: entries}
}

func TestPackedFrameDecodesWholeOrNotAtAll(t *testing.T) {
	want := textAppend()
	frame := packedFrame(want)
	if got, _, err := decodeFrame(frame); err != nil || !proto.Equal(got, want) || len(frame) > peer.LeastCompressed {
		t.Fatalf("a frame of %d bytes gave %v, %v", len(frame), got, err)
	}
	for n := range frame {
		if _, _, err := decodeFrame(slices.Clone(frame[:n])); err == nil {
			t.Errorf("its first %d bytes were taken for a message", n)
		}
	}
}

// A release ignores any bytes that follow the fields which it knows.
func TestReportsKeepTheirLayout(t *testing.T) {
	released := report{Counter: 1, Applied: 2, NeedsLogAfter: 3, Fit: true, Late: health.Delays{false, true}}
	frame := slices.Concat(appendNumbers([]byte{frameReport}, 1, 2, 3), appendNumbers([]byte{1, 0}, 0, 0), []byte{0, 1})
	_, got, err := decodeFrame(frame)
	must(t, err)
	storetest.Equal(t, "its report", got, released)
	_, got, err = decodeFrame(frame[:len(frame)-len(released.Late)])
	must(t, err)
	storetest.Equal(t, "delays in one that ends before them", got.Late, health.Delays{})

	sent := released
	sent.Vitals = health.Vitals{Measured: true, Stalled: health.Log, Pace: health.Pace{Applier: 6}}
	storetest.Equal(t, "what it reads of ours", string(sent.frame()[:len(frame)]), string(frame))
	_, got, err = decodeFrame(sent.frame())
	must(t, err)
	storetest.Equal(t, "our report", got, sent)
}

type addressedConn struct {
	net.Conn
	ip net.IP
}

func (c addressedConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.ip} }
func (c addressedConn) LocalAddr() net.Addr  { return c.RemoteAddr() }

func TestRaftPacksOnlyForADistantPeerThatUnpacks(t *testing.T) {
	from := func(ip net.IP, hello greeting) *inlet {
		return &inlet{conn: &peer.Conn{Conn: addressedConn{ip: ip}}, hello: hello}
	}
	near, far := net.IPv4(127, 0, 0, 1), net.IPv4(192, 0, 2, 1)
	storetest.Equal(t, "a peer that has not greeted", (*inlet)(nil).worthCompressing(), false)
	storetest.Equal(t, "an earlier version", from(far, greeting{}).worthCompressing(), false)
	storetest.Equal(t, "a peer on this machine", from(near, greeting{Unpacks: true}).worthCompressing(), false)
	storetest.Equal(t, "a peer on another", from(far, greeting{Unpacks: true}).worthCompressing(), true)
	secure := from(far, greeting{Unpacks: true})
	secure.conn.Conn = tls.Server(secure.conn.Conn, nil)
	storetest.Equal(t, "a peer under TLS", secure.decompresses(), false)
}

func TestEachRunOfEntriesArrivesWholePackedOrNot(t *testing.T) {
	r := newRig(t)
	var e encoder
	for i, size := range []int{4 * peer.LeastCompressed, 3 * peer.LeastCompressed, peer.LeastCompressed / 2} {
		m := textAppend()
		m.Entries[0].Data = bytes.Repeat([]byte{byte(i)}, size)
		for _, mayCompress := range []bool{true, false, true} {
			storetest.Equal(t, "sent", e.send(r.links.outbox(2), m, mayCompress), true)
			got := <-r.heard[2]
			for got.GetType() != raftpb.MsgApp {
				got = <-r.heard[2]
			}
			storetest.Equal(t, "arrived as it was sent", proto.Equal(got, m), true)
		}
		storetest.Equal(t, "packed", len(e.compressed) > 0, size >= peer.LeastCompressed)
	}
}

func TestNoAppendPassesOneThatIsBeingCompressed(t *testing.T) {
	r := newRig(t)
	distant := &peer.Conn{Conn: addressedConn{ip: net.IPv4(192, 0, 2, 1)}}
	r.inlets.newest.Store(uint64(2), &inlet{conn: distant, hello: greeting{Unpacks: true}})
	const appends = 20
	r.drive(func() {
		for i := range uint64(appends) {
			m := textAppend()
			m.To, m.Index = new(uint64(2)), &i
			if i%2 == 1 {
				m.Entries = nil
			}
			r.send(m)
		}
	})
	for next := uint64(0); next < appends; {
		if m := <-r.heard[2]; m.GetType() == raftpb.MsgApp {
			storetest.Equal(t, "the next append", m.GetIndex(), next)
			next++
		}
	}
	r.compressor.appends.Wait()
	storetest.Equal(t, "packed", len(r.compressor.encoded.compressed) > 0, true)
}
