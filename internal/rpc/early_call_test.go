package rpc

import (
	"bytes"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func TestADismissedServerAnswersACallThatCameWithThePreface(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		f := start(t, setup{tls: config})
		f.Dismiss(t.Context(), 0, func(*Stream) {})
		opening := bytes.NewBufferString(http2.ClientPreface)
		conn := must(net.Dial("tcp", f.addr))
		defer conn.Close()
		if config != nil {
			config = config.Clone()
			config.ServerName, config.NextProtos = "127.0.0.1", []string{http2.NextProtoTLS}
			conn = tls.Client(conn, config)
		}
		_ = conn.SetDeadline(time.Now().Add(time.Minute)) // on failure, so does the write
		framer := http2.NewFramer(opening, conn)
		_ = framer.WriteSettings() // a buffer takes anything
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: requestBlock("/absent.Service/Call"), EndHeaders: true, EndStream: true})
		must(opening.WriteTo(conn))
		for seen := map[http2.FrameType]bool{}; !seen[http2.FrameHeaders] || !seen[http2.FrameGoAway]; {
			seen[must(framer.ReadFrame()).Header().Type] = true
		}
	})
}
