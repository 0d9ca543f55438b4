package replica

import (
	"context"
	"encoding/json"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/migrate"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
)

// Migration takes a replica's part in a migration from etcd to the leader, which does the work.
type Migration struct {
	replica *Replica
	local   *migrate.Migration
}

// Migration is of use only while it is active, and for its report.
func (r *Replica) Migration() *Migration { return &r.migration }

func (m *Migration) wire(r *Replica) (err error) {
	m.replica = r
	m.local, err = migrate.New(migrate.Options{
		Source: r.config.MigrateFrom, Voter: !r.config.readReplica, Store: r.store, Routes: r.routes,
		Propose: r.writes.Propose, MayEnableAuth: r.mayEnableAuth, Logger: r.config.Logger, Metrics: r.config.Metrics,
		ReadIndex: func(ctx context.Context) (uint64, error) { return upstream{r}.ownIndex(ctx, 1, batch.Prompt) },
	})
	if err != nil {
		return err
	}
	return m.local.Observe()
}

func (m *Migration) observe() {
	if err := m.local.Observe(); err != nil {
		m.replica.stop(err)
	}
}

// Active reports whether etcd may still decide.
func (m *Migration) Active() bool { return m.local.Active() }

// Refusal returns why clients cannot be served yet, or nil.
func (m *Migration) Refusal() error {
	if m.local.Blank() {
		return migrate.ErrCopying
	}
	return nil
}

// Forward has etcd carry out a request, and reports false if that is this cluster's own business.
func (m *Migration) Forward(ctx context.Context, c state.Credential, req proto.Message) (_ proto.Message, taken bool, _ error) {
	if _, alarm := req.(*pb.AlarmRequest); !m.Active() || alarm {
		return nil, false, nil
	}
	result := m.forward(ctx, c, req)
	m.replica.reads.ShowIndex(result.Index)
	return result.Reply, !errors.Is(result.Err, migrate.ErrOver), result.Err
}

func (m *Migration) forward(ctx context.Context, c state.Credential, req proto.Message) (result state.Result) {
	r := m.replica
	ctx, cancel := context.WithTimeout(ctx, write.Limit(r.config.ElectionTimeout))
	defer cancel()
	err := r.courier.Run(ctx, route.Errand{
		Here: func(ctx context.Context) error {
			result = m.local.Forward(ctx, c, req)
			return result.Err
		},
		There: func(ctx context.Context, to peer.Address) error {
			command, err := state.ForEtcd(c, req)
			if err == nil {
				result, err = r.sending(peer.CallEtcd, batch.Prompt, command)(ctx, to)
			}
			return err
		},
	})
	if err != nil {
		return state.Result{Err: AsStatus(err)}
	}
	return result
}

func (m *Migration) serveForward(ctx context.Context, body []byte) ([]byte, error) {
	c, req, err := state.Command(body).Decode()
	if err != nil {
		return nil, err
	}
	result := m.forward(ctx, c, req)
	if result.Err != nil {
		return nil, result.Err
	}
	return result.AppendBinary(nil)
}

// index returns one that covers every write that etcd has acknowledged. A read
// replica needs none, since it has its read indexes from a voter's rounds.
func (m *Migration) index(ctx context.Context) (uint64, error) {
	if m.local.Blank() || m.replica.node == nil {
		return 0, nil
	}
	result, err := m.askIndex(ctx)
	return result.Index, err
}

func (m *Migration) askIndex(ctx context.Context) (state.Result, error) {
	return route.Ask(ctx, m.replica.courier, route.Query[state.Result]{
		Here: func(ctx context.Context) (result state.Result, err error) {
			result.Index, err = m.local.Index(ctx)
			return result, err
		},
		There: m.replica.sending(peer.CallEtcdIndex, batch.Prompt, nil),
	})
}

func (m *Migration) serveIndex(ctx context.Context, _ []byte) ([]byte, error) {
	result, err := m.askIndex(ctx)
	if err != nil {
		return nil, err
	}
	return result.AppendBinary(nil)
}

// Order has the leader carry out a [migrate.Order], and returns its [migrate.Report]. Both are in JSON.
// The status needs no right, since nobody can log in while users are being copied or etcd is down.
func (m *Migration) Order(ctx context.Context, c state.Credential, encoded []byte) ([]byte, error) {
	if decodeOrder(encoded).Verb != migrate.Status {
		if err := m.Refusal(); err != nil {
			return nil, err
		}
		if err := m.replica.reads.MayAdminister(ctx, c); err != nil {
			return nil, AsStatus(err)
		}
	}
	return m.serveOrder(ctx, encoded)
}

// decodeOrder gives a malformed order no verb, for which the leader refuses it.
func decodeOrder(encoded []byte) (order migrate.Order) {
	if json.Unmarshal(encoded, &order) != nil {
		return migrate.Order{}
	}
	return order
}

func (m *Migration) serveOrder(ctx context.Context, encoded []byte) (reply []byte, _ error) {
	r := m.replica
	err := r.courier.Run(ctx, route.Errand{
		Patience: 3 * r.config.ElectionTimeout,
		Here: func(ctx context.Context) error {
			report, err := m.local.Obey(ctx, decodeOrder(encoded))
			if err == nil {
				reply, err = json.Marshal(report)
			}
			return err
		},
		There: func(ctx context.Context, to peer.Address) (err error) {
			reply, err = r.callUp(ctx, to, peer.CallMigrate, append(r.callHeader(batch.Prompt), encoded...))
			return err
		},
	})
	return reply, AsStatus(err)
}
