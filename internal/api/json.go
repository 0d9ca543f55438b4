package api

import (
	"net"
	"net/http"

	"github.com/swapline/swapline/internal/api/gateway"
	"github.com/swapline/swapline/internal/rpc"
)

// mountGateway adds the JSON gateway to the pages, on all but the HTTP-only listeners.
func (s *server) mountGateway(pages *http.ServeMux, front *rpc.Server, access gateway.Access) {
	json := gateway.New(gateway.Options{
		Access: access, Call: front.Call, Memory: s.replica.Memory(), Lasting: s.replica.Watches().Pool(), MaxRequest: s.limits.RequestBytes + messageSlack,
	})
	for _, prefix := range gateway.Prefixes {
		pages.Handle(prefix, exceptOnPagesListeners(json.ServeHTTP))
	}
}

func exceptOnPagesListeners(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if _, barred := r.Context().Value(http.LocalAddrContextKey).(pagesAddress); barred {
			http.NotFound(w, r)
			return
		}
		serve(w, r)
	}
}

// A pagesListener gives no access to the store. Its connections are known by the type of their local address.
type (
	pagesListener struct{ net.Listener }
	pagesConn     struct{ net.Conn }
	pagesAddress  struct{ net.Addr }
)

func (l pagesListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return pagesConn{conn}, nil
}

func (c pagesConn) LocalAddr() net.Addr { return pagesAddress{c.Conn.LocalAddr()} }
