package state

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const forSession = "0" // the expiry of a claim that needs one

var (
	invalid     = rpctypes.ErrGRPCInvalidAuthToken
	encodeField = base64.RawURLEncoding.EncodeToString
)

func (n *node) upgrade() { n.check(n.applyCommand(RaiseVersion(compat.Newest), true).Err) }

// refound makes the node's file the first state of another cluster, as a restore does.
func (n *node) refound(cluster uint64, voters int) {
	var members []Member
	for id := range uint64(voters) {
		members = append(members, Member{ID: id + 1, PeerURLs: []string{"http://" + strconv.FormatUint(id, 10)}})
	}
	b := n.Begin()
	n.check(Found(b, cluster, members))
	n.check(SetClusterVersion(b, compat.Newest))
	b.Publish()
}

// forge signs a claim with what the file holds, as the reader of a backup could.
func (n *node) forge(name, expiry string) string {
	stored := func(b backend.Bucket, key string) schema.Decoder {
		return schema.Decoder{Rest: read(n, func(r backend.Reader) ([]byte, error) {
			value, err := r.Get(b, []byte(key))
			return bytes.Clone(value), err
		})}
	}
	settings, record := stored(schema.MetaBucket, "auth"), stored(schema.UserBucket, name)
	_, _, secret := settings.Uint(), settings.Take(sha256.Size), settings.Bytes()
	passwordSet, user := record.Int(), &authpb.User{}
	n.check(proto.Unmarshal(record.Rest, user))
	fields := "1." + expiry + "." + encodeField([]byte(name)) + "."
	mac := hmac.New(sha256.New, secret)
	mac.Write(schema.AppendInt(schema.AppendBytes(schema.AppendBytes(nil, fields), user.Password), passwordSet))
	return fields + encodeField(mac.Sum(nil))
}

// openSession returns a token that lasts an hour.
func (n *node) openSession(claim string) string {
	command, token := OpenSession(auth.ClockReading{TTL: time.Hour}, claim, "", time.Hour)
	result := n.applyCommand(command, true)
	n.check(result.Err)
	return token(result.Index)
}

func (n *node) report(reading auth.ClockReading, used ...string) {
	reading.TTL = time.Hour
	n.check(n.applyCommand(ExtendSessions(reading, used), true).Err)
}

// expectToken tries a read and a write.
func (n *node) expectToken(token string, want error) {
	n.t.Helper()
	for _, req := range []proto.Message{keys("a", ""), put("a", "")} {
		wantError(n.t, n.send(auth.Present(token, ""), req), want)
	}
}

func withAlice(n *node) *node {
	n.enableAuth()
	n.addUser("alice", readWrite("a", ""))
	return n
}

func TestUseExtendsASessionButRevivesNone(t *testing.T) {
	n := withAlice(newNode(t))
	busy, idle := n.login("alice").Token, n.login("alice").Token
	n.report(auth.ClockReading{Now: 59 * time.Minute}, append(alterations(idle), busy)...)
	n.expectToken(idle, nil)
	n.report(auth.ClockReading{Now: time.Hour}, idle)
	n.expectToken(busy, nil)
	n.expectToken(idle, invalid)
	same(t, "sessions left", n.entries(schema.SessionBucket), 1)

	n.report(auth.ClockReading{Now: time.Minute}, idle)
	n.restart()
	n.expectToken(idle, invalid)
	n.report(auth.ClockReading{Now: 2 * time.Hour})
	n.expectToken(busy, invalid)
}

func TestLoginsAloneClearOldSessions(t *testing.T) {
	n := withAlice(newNode(t))
	claim := n.forge("alice", forSession)
	for i := range 1000 {
		command, _ := OpenSession(auth.ClockReading{Now: time.Duration(i) * time.Second}, claim, "", 100*time.Second)
		n.check(n.applyCommand(command, false).Err)
	}
	if left := n.entries(schema.SessionBucket); left < 100 || left > 150 {
		t.Errorf("%d sessions are stored, of which 100 are live", left)
	}
}

// Promises: access-8.
func TestNoTokenCanBeMadeFromAFile(t *testing.T) {
	n := withAlice(newNode(t))
	token := n.login("alice").Token
	n.expectToken("Bearer "+token, nil)
	fields := strings.SplitN(token, ".", 3)
	digest := sha256.Sum256([]byte(fields[2]))
	head := token[:len(token)-len(n.forge("alice", forSession))]
	for _, forged := range append(alterations(token),
		n.forge("root", "1900000000"), n.forge("root", forSession), head+n.forge("root", forSession),
		fields[0]+"."+fields[1]+"."+string(digest[:16])+"."+n.forge("alice", forSession),
	) {
		n.expectToken(forged, invalid)
	}
	n.refound(8, 1)
	n.expectToken(token, invalid)
	n.expectToken(n.forge("root", "1900000000"), invalid)
}

// The second and third releases logged such entries, and they must apply as they did.
func TestBareClaimsInTheLogRunOut(t *testing.T) {
	for name, end := range map[string]func(*node){
		"after one TTL":         func(n *node) { n.report(auth.ClockReading{Now: time.Hour}) },
		"in a restored cluster": func(n *node) { n.refound(8, 1) },
		"with a new secret":     func(n *node) { n.do(&pb.AuthDisableRequest{}, &pb.AuthEnableRequest{}) },
	} {
		t.Run(name, func(t *testing.T) {
			n := withAlice(newNodeAt(t, compat.First))
			logged := n.command(Credential{Token: n.forge("root", "1900000000")}, put("a", ""))
			wantError(t, n.applyCommand(logged, true).Err, nil)
			n.upgrade()
			n.report(auth.ClockReading{Now: 59 * time.Minute})
			wantError(t, n.applyCommand(logged, true).Err, nil)
			end(n)
			n.upgrade()
			wantError(t, n.applyCommand(logged, true).Err, invalid)
		})
	}
}

func TestOnlyAMajorityOfWallClocksCountsTimeSpentStopped(t *testing.T) {
	n := withAlice(newNode(t))
	n.refound(8, 3)
	token := n.login("alice").Token
	skews := map[uint64]time.Duration{1: 0, 2: 5 * time.Hour, 3: -5 * time.Hour, 99: 0} // the last is no voter
	restart := func(member uint64, later time.Duration) {
		n.report(auth.ClockReading{Member: member, Wall: loginTime.Add(skews[member] + later), Restarted: true})
	}
	for range 2 {
		for member := range skews {
			restart(member, 0)
		}
	}
	restart(1, 2*time.Hour)
	restart(1, 4*time.Hour)
	restart(99, 2*time.Hour)
	restart(2, 59*time.Minute)
	n.report(auth.ClockReading{Heard: true})
	n.expectToken(token, nil)
	restart(3, time.Hour)
	n.expectToken(token, invalid)
}

func TestCertificateOfNoUserOpensNothing(t *testing.T) {
	n := withAlice(newNodeAt(t, compat.First))
	n.do(&pb.AuthUserDeleteRequest{Name: "alice"}, &pb.LeaseGrantRequest{ID: 1, TTL: 9})
	deleted := Credential{CommonName: "alice"}
	wantError(t, n.send(deleted, &pb.LeaseGrantRequest{ID: 2, TTL: 9}), nil) // as the first release applies it
	n.upgrade()
	for _, req := range []proto.Message{&pb.LeaseGrantRequest{TTL: 9}, &pb.LeaseRevokeRequest{ID: 1}, &pb.LeaseTimeToLiveRequest{ID: 1}, &pb.LeaseLeasesRequest{}} {
		wantError(t, n.send(deleted, req), rpctypes.ErrGRPCPermissionDenied)
	}
	wantError(t, n.queryError(deleted, &pb.LeaseKeepAliveRequest{ID: 1}), rpctypes.ErrGRPCPermissionDenied)
	wantError(t, n.queryError(deleted, &pb.MemberListRequest{}), rpctypes.ErrGRPCUserNotFound)
	wantError(t, n.queryError(deleted, &pb.AlarmRequest{}), rpctypes.ErrGRPCUserNotFound)
	for _, name := range []string{"alice", "root", "nobody"} { // the refusal tells nothing of who exists
		wantError(t, n.queryError(deleted, &pb.AuthUserGetRequest{Name: name}), rpctypes.ErrGRPCUserNotFound)
	}
}
