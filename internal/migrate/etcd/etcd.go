// Package etcd is a migration's client of the etcd that it leaves.
//
// etcd's own client will not do. It logs in again for every stream, and hides which member
// answers, though a list of leases is current only at the member that has just served a linearizable read.
package etcd

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-semver/semver"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/wait"
)

// window lets a snapshot fill a long link. Without it, gRPC would also ping as it measures one.
const window = 16 << 20

// The versions whose fence and file have been checked.
var oldest, firstUnknown = semver.Version{Major: 3, Minor: 5}, semver.Version{Major: 3, Minor: 8}

// The releases from which etcd needs less care.
var (
	// keepsLastDeletions is safely past the fixes by which a compaction keeps the deletions at its own revision.
	keepsLastDeletions = semver.Version{Major: 3, Minor: 5, Patch: 21}
	// stacksAlarms is the first in which a new alarm does not take the place of the last.
	stacksAlarms = semver.Version{Major: 3, Minor: 6}
	// From countsOneListener until countsAllListeners, the metrics have the calls to only one client URL.
	countsOneListener, countsAllListeners = semver.Version{Major: 3, Minor: 6}, semver.Version{Major: 3, Minor: 6, Patch: 6}
)

// ErrNotSent is in the error of a call that etcd has certainly not carried out.
var ErrNotSent = errors.New("cannot use etcd")

var errNotRoot = fmt.Errorf("%w as root", ErrNotSent)

// Settings say how to reach an etcd.
type Settings struct {
	// Endpoints has a client URL of each member.
	Endpoints []string
	// TLS is for those with https.
	TLS *tls.Config
	// User has the root role. It is empty if authentication is off, or the certificate names such a user.
	User, Password string
	// CertifiedUser is the one that the certificate names, if there is one.
	CertifiedUser string
}

// A Cluster is an etcd. It sends each call to one member, and stays with that one while it answers.
type Cluster struct {
	settings Settings
	accept   func(cluster uint64) error
	vet      Vet
	members  []*member
	current  atomic.Int32
	token    atomic.Pointer[string]
	logins   singleflight.Group
	own      *tally
	doubts   atomic.Int64
}

// Open makes no connection yet. accept says why a member of that cluster must not be used.
func Open(settings Settings, accept func(cluster uint64) error, vet Vet) (*Cluster, error) {
	c := &Cluster{settings: settings, accept: accept, vet: vet, own: newTally()}
	c.token.Store(new(""))
	pace := backoff.DefaultConfig
	pace.BaseDelay, pace.MaxDelay = 100*time.Millisecond, time.Second
	for i, url := range settings.Endpoints {
		scheme, address, _ := strings.Cut(url, "://")
		security := insecure.NewCredentials()
		if scheme == "https" {
			security = credentials.NewTLS(settings.TLS)
		}
		m := &member{place: int32(i), url: url}
		m.metrics = &http.Transport{
			DialContext: m.dialMetrics, MaxConnsPerHost: 1, DisableCompression: true,
			TLSClientConfig: settings.TLS.Clone(), TLSHandshakeTimeout: greetingLimit,
		}
		conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(security), grpc.WithContextDialer(m.dial),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: pace, MinConnectTimeout: greetingLimit}),
			grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(4*window),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
			grpc.WithUnaryInterceptor(c.own.countCall), grpc.WithStreamInterceptor(c.own.countStream))
		if err != nil {
			c.Close()
			return nil, err
		}
		m.ClientConn, c.members = conn, append(c.members, m)
	}
	return c, nil
}

// Close ends every call.
func (c *Cluster) Close() {
	for _, m := range c.members {
		_ = m.Close() // fails only the second time
		m.metrics.CloseIdleConnections()
	}
}

// Identify returns etcd's cluster ID, on which all members that answer must agree.
func (c *Cluster) Identify(ctx context.Context) (id uint64, _ error) {
	errs := make([]error, len(c.members))
	var greetings sync.WaitGroup
	for i, m := range c.members {
		greetings.Go(func() { errs[i] = c.greet(ctx, m) })
	}
	greetings.Wait()
	for i, m := range c.members {
		if errs[i] != nil {
			continue
		}
		if its := m.status.Load().Header.GetClusterId(); id != 0 && its != id {
			return 0, fmt.Errorf("%s is of the cluster %x, and another endpoint of %x", m.url, its, id)
		} else {
			id = its
		}
	}
	if id == 0 {
		return 0, cmp.Or(errs...)
	}
	return id, nil
}

// greet finds out who answers.
func (c *Cluster) greet(ctx context.Context, m *member) error {
	ctx, cancel := context.WithTimeout(ctx, greetingLimit)
	defer cancel()
	var its *pb.StatusResponse
	err := c.asRoot(ctx, m, func(ctx context.Context, m *member) (err error) {
		its, err = pb.NewMaintenanceClient(m).Status(ctx, &pb.StatusRequest{})
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %s", m.url, status.Convert(err).Message())
	}
	if m.status.Store(its); m.before(oldest) || !m.before(firstUnknown) {
		return fmt.Errorf("%s is etcd %q, and a migration needs 3.5, 3.6 or 3.7", m.url, its.Version)
	}
	if err := c.accept(its.Header.GetClusterId()); err != nil {
		return fmt.Errorf("%s: %w", m.url, err)
	}
	return nil
}

// approve returns why a member must not be used. One that has been out of touch is examined, once for all who wait.
func (c *Cluster) approve(ctx context.Context, m *member) error {
	if m.approved() {
		return nil
	}
	select {
	case outcome := <-m.examinations.DoChan("", func() (any, error) { return nil, c.examine(context.WithoutCancel(ctx), m) }):
		return outcome.Err
	case <-ctx.Done():
		return fmt.Errorf("%s: %w", m.url, ctx.Err())
	}
}

func (c *Cluster) examine(ctx context.Context, m *member) error {
	if err := c.greet(ctx, m); err != nil {
		return err
	} else if m.status.Load().IsLearner {
		return fmt.Errorf("%s is a learner", m.url)
	}
	ctx, cancel := context.WithTimeout(needingLeader(ctx), historyLimit)
	defer cancel()
	connection := m.connections.Load()
	err := c.vet(ctx, func(ctx context.Context, h History) error {
		return c.asRoot(ctx, m, func(ctx context.Context, m *member) error { return c.requireHistory(ctx, m, h) })
	})
	if err != nil {
		return fmt.Errorf("%s: %w", m.url, err)
	}
	if !c.trusts(ctx, m) {
		c.doubts.Add(1)
	}
	m.examined.Store(connection)
	return nil
}

func needingLeader(ctx context.Context) context.Context {
	return metadata.NewOutgoingContext(ctx, metadata.Pairs(rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader))
}

func (c *Cluster) pick(ctx context.Context) (*member, error) {
	if len(c.members) == 0 {
		return nil, fmt.Errorf("%w without --migrate-from", ErrNotSent)
	}
	var err error
	for began, tries := time.Now(), 1; ; tries++ {
		m := c.members[c.current.Load()]
		greeting := c.approve(ctx, m)
		if greeting == nil {
			return m, nil
		}
		c.leave(m)
		if err = cmp.Or(err, greeting); ctx.Err() != nil || tries%len(c.members) == 0 && (time.Since(began) > memberTimeout || !wait.Sleep(ctx, memberPause)) {
			return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
		}
	}
}

// leave sends later calls to the next member.
func (c *Cluster) leave(m *member) {
	c.current.CompareAndSwap(m.place, (m.place+1)%int32(len(c.members)))
}

// use makes calls to one member. It makes them again only if etcd has denied them.
func (c *Cluster) use(ctx context.Context, calls func(context.Context, *member) error) error {
	m, err := c.pick(ctx)
	if err != nil {
		return err
	}
	return c.useMember(ctx, m, calls)
}

// useMember is use for a member that has been approved.
func (c *Cluster) useMember(ctx context.Context, m *member, calls func(context.Context, *member) error) error {
	connection := m.connections.Load()
	err := c.asRoot(needingLeader(ctx), m, calls)
	if err == nil && m.connections.Load() != connection {
		err = status.Error(codes.Unavailable, "etcd answered on a new connection")
	}
	switch code := status.Code(err); {
	case code == codes.Unavailable, errors.Is(err, ErrGoneBack):
		m.examined.Store(0) // behind a proxy, a restart breaks no connection
		c.leave(m)
	case code == codes.DeadlineExceeded, errors.Is(err, errStalled):
		c.leave(m)
	}
	return err
}

// Reach returns why etcd cannot be used. An answer that is queued behind a snapshot or a backlog of changes is not missed.
func (c *Cluster) Reach(ctx context.Context) error {
	received := func() (bytes int64) {
		for _, m := range c.members {
			bytes += m.received.Load()
		}
		return bytes
	}
	before := received()
	if _, err := c.Revision(ctx); received()-before < flowBytes {
		return err
	}
	return nil
}

// denials are how etcd refuses a caller who is not known to be root.
var denials = []error{rpctypes.ErrGRPCUserEmpty, rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCAuthOldRevision, rpctypes.ErrGRPCPermissionDenied}

// isAny goes by the text, since some of etcd's services send their errors without the prefix and code.
func isAny(err error, known ...error) bool {
	return err != nil && slices.ContainsFunc(known, func(one error) bool {
		return strings.HasSuffix(err.Error(), strings.TrimPrefix(rpctypes.ErrorDesc(one), "etcdserver:"))
	})
}

// isJWT tells the one credential that any change of users outdates. With the others, only the calls under way fail.
// A login would not do for those: etcd finishes none while its users keep changing.
func isJWT(token string) bool { return strings.Count(token, ".") == 2 }

func (c *Cluster) asRoot(ctx context.Context, m *member, calls func(context.Context, *member) error) error {
	const mostLogins, mostTries = 2, 8 // users may change again meanwhile
	for logins, tries := 0, 1; ; tries++ {
		token, with := c.token.Load(), ctx
		if *token != "" {
			with = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, *token)
		}
		err := calls(with, m)
		switch overtaken := isAny(err, rpctypes.ErrGRPCAuthOldRevision) && !isJWT(*token); {
		case !isAny(err, denials...):
			return err
		case overtaken && tries < mostTries:
			continue
		case overtaken:
			return fmt.Errorf("%w: its users or roles keep changing", ErrNotSent)
		case c.settings.User != "" && logins < mostLogins:
			logins++
			err = c.logIn(ctx, m, token)
		}
		if err != nil {
			return fmt.Errorf("%w (%s): see --migrate-user", errNotRoot, status.Convert(err).Message())
		}
	}
}

// logIn replaces a token that was refused. The login outlasts its caller, who may have less time than a hash takes.
func (c *Cluster) logIn(ctx context.Context, m *member, refused *string) error {
	login := c.logins.DoChan("", func() (any, error) {
		if c.token.Load() != refused {
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), loginLimit)
		defer cancel()
		reply, err := pb.NewAuthClient(m).Authenticate(ctx, &pb.AuthenticateRequest{Name: c.settings.User, Password: c.settings.Password})
		if err == nil {
			c.token.Store(&reply.Token)
		}
		return nil, err
	})
	select {
	case outcome := <-login:
		return outcome.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}
