package rpc

import (
	"bytes"
	"math/rand/v2"
	"net"
	"strconv"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	testpb "google.golang.org/grpc/interop/grpc_testing"
)

// BenchmarkQuietConnections times one call, without the kernel, on one of so many
// connections that none is in the processor's cache. Each sends grpc-go's headers.
func BenchmarkQuietConnections(b *testing.B) {
	const conns = 40000
	reply := &testpb.SimpleResponse{}
	f := newFixture(b, setup{inline: func(call *Stream, _ []byte) bool {
		_ = call.Metadata("token")
		answerWith(call)(reply, nil)
		return true
	}})
	var script, block bytes.Buffer
	script.WriteString(http2.ClientPreface)
	framer, encoder := http2.NewFramer(&script, nil), hpack.NewEncoder(&block)
	_ = framer.WriteSettings()
	encoder.SetMaxDynamicTableSize(headerTableSize)
	calls := make([][]byte, b.N/conns+21)
	for i := range calls {
		block.Reset()
		for _, field := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":path", unaryPath}, {":authority", "store.example.com:2379"},
			{"content-type", "application/grpc"}, {"user-agent", "grpc-go/1.80.0"}, {"te", "trailers"},
			{"grpc-timeout", strconv.Itoa(4999000+i) + "u"}, {"client-api-version", "3.7"},
		} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*i + 1), BlockFragment: block.Bytes(), EndHeaders: true})
		_ = framer.WriteData(uint32(2*i+1), true, make([]byte, prefixSize))
		calls[i] = bytes.Clone(script.Bytes())
		script.Reset()
	}
	var p parser
	p.init()
	fd, all := &memoryFD{perRead: readSize, perSend: writeSize}, make([]*conn, conns)
	for i := range all {
		f.conns.used.Add(1)
		all[i] = newConn(f.Server, fd, &net.TCPAddr{}, &net.TCPAddr{})
	}
	order := rand.Perm(conns)
	for i := -20 * conns; i < b.N; i++ {
		if i == 0 {
			b.ResetTimer()
		}
		fd.input = calls[(i+20*conns)/conns]
		all[order[(i+20*conns)%conns]].takeTurn(&p)
		fd.output.Reset()
	}
	b.StopTimer()
	for _, c := range all {
		c.mu.Lock()
		if c.phase != serving {
			b.Error("a connection has failed")
		}
		c.close()
		c.unlock()
	}
}
