package state

import (
	"crypto/rand"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Credential is what a client presented: see [auth.Present].
type Credential = auth.Credential

// Server is the credential of the server's own requests.
var Server = auth.Server

// OpenSession encodes a login: see [auth.NewSession].
func OpenSession(now auth.ClockReading, claim, proof string, life time.Duration) (_ Command, token func(index uint64) string) {
	login, token := auth.NewSession(now, claim, proof, life)
	return append(envelope{kind: kindOpenSession, credential: Server}.seal(len(login)), login...), token
}

// ExtendSessions encodes a report: see [auth.NewReport].
func ExtendSessions(now auth.ClockReading, tokens []string) Command {
	report := auth.NewReport(now, tokens)
	return append(envelope{kind: kindExtendSessions, credential: Server}.seal(len(report)), report...)
}

// RetireSecret encodes one step in the replacement of a secret that is from before cluster version 6.
// It is due for as long as [auth.HasOldSecret] holds, and ends no token.
func RetireSecret() Command {
	return envelope{kind: kindRetireSecret, credential: Server, secret: []byte(rand.Text())}.seal(0)
}

func (u *update) retireSecret(e envelope) error {
	if !e.credential.IsServer() {
		return schema.ErrMalformed
	}
	u.effects.AuthChanged = true
	return auth.RetireSecret(u.batch, auth.Command{Kind: byte(e.kind), Secret: e.secret})
}

// Renews reports whether the command renews leases, or opens or extends sessions.
func (c Command) Renews() bool {
	renewing := []kind{
		kindKeepAlives, kindRenew, kindPromiseLeases, kindExcuseMembers, kindOpenSession, kindExtendSessions,
	}
	return slices.Contains(renewing, c.kind())
}

// VoteLead returns, from the result of [ExtendSessions], how far its member's vote is ahead of the token clock.
func VoteLead(r Result) time.Duration {
	if len(r.TTLs) == 0 {
		return 0
	}
	return time.Duration(r.TTLs[0])
}

// keepSessions applies either command, and returns what [VoteLead] reads.
func (u *update) keepSessions(e envelope) ([]int64, error) {
	voters, err := voterIDs(u.r)
	switch {
	case err != nil:
		return nil, err
	case !e.credential.IsServer():
		return nil, schema.ErrMalformed
	case e.kind == kindOpenSession:
		return nil, auth.ApplyLogin(u.batch, voters, u.index, e.body)
	}
	lead, err := auth.ApplyReport(u.batch, voters, e.body)
	return []int64{int64(lead)}, err
}

// ReadTokenTime reads the token clock for a member whose wall clock shows wall.
func ReadTokenTime(r backend.Reader, member uint64, wall time.Time) (auth.TokenTime, error) {
	voters, err := voterIDs(r)
	if err != nil {
		return auth.TokenTime{}, err
	}
	return auth.ReadTokenTime(r, voters, member, wall)
}

func voterIDs(r backend.Reader) (ids []uint64, _ error) {
	members, err := Members(r)
	for _, m := range members {
		if !m.Learner {
			ids = append(ids, m.ID)
		}
	}
	return ids, err
}

func (u *update) changeAuth(req proto.Message, e envelope) error {
	if err := refuseMirror(u.r, ErrMirror); err != nil {
		return err
	}
	changed, recheck, err := auth.Apply(u.batch, req, auth.Command{Kind: byte(e.kind), Secret: e.secret, Body: e.body})
	u.effects.AuthChanged, u.effects.Recheck = u.effects.AuthChanged || changed, append(u.effects.Recheck, recheck...)
	return err
}

// deleteRole shows first, and then takes the role out of its holders' entries.
func (u *update) deleteRole(req *pb.AuthRoleDeleteRequest, e envelope) error {
	if err := u.once(writeWork, func() error { return u.changeAuth(req, e) }); err != nil {
		return err
	}
	if err := u.scan(func(from []byte) error { return auth.DropRole(u.r, u.batch, req.Role, from, u.meetUser) }); err != nil {
		return err
	}
	return u.once(0, func() error { auth.EndRoleDeletion(u.batch); return nil })
}

func (q *query) meetUser(name []byte, bytes int, holds bool) error {
	if err := q.reach(name, true); err != nil {
		return err
	}
	if holds {
		return q.exertForTask(writeWork + bytes/decodedBytesPerVisit)
	}
	return q.exertForTask(1 + bytes/comparedBytesPerVisit)
}

// authReply returns the reply to a change of users or roles, which has only a header.
func (u *update) authReply(k kind) proto.Message {
	reply := k.newReply().ProtoReflect()
	header := reply.Mutable(reply.Descriptor().Fields().ByName("header")).Message()
	proto.Merge(header.Interface(), u.header())
	return reply.Interface()
}
