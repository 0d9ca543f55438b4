package fleet

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

// logsIn reports whether the agent needs a token of its own. It first joins with the shared one, so that a large fleet starts quickly.
func (a *agent) logsIn() bool { return a.shard.Users.Count > 0 && a.hasConnected }

func (a *agent) dialer() client.Dialer {
	dialer := a.certifiedDialer()
	if a.logsIn() {
		dialer.Target.Token = ""
	}
	return dialer
}

// logIn gets a new connection its token, if it needs one. After several refusals it gives the connection up.
func (a *agent) logIn(conn client.Conn, done func(error)) {
	if !a.logsIn() {
		done(nil)
		return
	}
	s, began := a.shard, time.Now()
	request, reply := &pb.AuthenticateRequest{}, &pb.AuthenticateResponse{}
	request.Name, request.Password = s.Users.Login(a.number * s.Users.Count / s.Connections)
	var attempt func(pause time.Duration)
	attempt = func(pause time.Duration) {
		conn.Call(pb.Auth_Authenticate_FullMethodName, request, reply, func(err error) {
			switch {
			case err == nil:
				s.record.Observe(record.Login, began, time.Now(), nil)
				conn.UseToken(reply.Token)
				done(nil)
			case conn.Retired() || pause > longestRedial:
				conn.Close()
				done(err)
			default:
				s.obstacle = err
				s.loop.After(pause, func() { s.whenFree(func() { attempt(2 * pause) }) })
			}
		})
	}
	attempt(clientBackoff)
}
