package bench

// Copies of the command share one load, each on its own machine. All that they have in common is the store,
// so they keep in step through it.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// These keys are outside the data, so that no watch of the load hears of them.
	meetingPrefix = "/bench-copies/"
	layoutKey     = "/bench-layout"
	// meetingPoll is slow enough for a thousand copies.
	meetingPoll = 200 * time.Millisecond
	// meetingLead lets every copy hear of a meeting's end before the time that it names.
	meetingLead = 2 * time.Second
	// mostLateness past that time is a stall, which shows as the generator's lag. More means that the clocks differ.
	mostLateness = 10 * time.Second
	// lastMeeting is how long a copy whose script is over goes on with its traffic for the others.
	lastMeeting = 30 * time.Second
)

var errOtherFlags = errors.New("the copies differ in their flags, their number of workers or their victim")

// An arrival is a copy's word that it has reached a meeting.
type arrival struct {
	Ticket string // new in each run, so that the keys of an earlier run mislead nobody
	Plays  string // what all copies must agree on
}

// A departure is copy 0's word that all have arrived.
type departure struct {
	Arrivals []arrival
	At       time.Time
}

// meet waits until every copy has reached the step, and returns a moment in the near future, the same for all.
func (r *run) meet(ctx context.Context, step string) (time.Time, error) {
	if r.Copies == 1 {
		return time.Now().Add(startDelay), nil
	}
	plays := fmt.Sprintf("%+v %s %d copies of %d", r.Load, r.Fault, r.Copies, r.placement().Shards)
	if r.victim != nil {
		plays += ", victim " + r.victim.Name
	}
	m := &meeting{kv: r.bystander().Client, prefix: meetingPrefix + step + "/", own: arrival{rand.Text(), plays}}
	look := func(ctx context.Context) (*departure, error) { return m.attend(ctx, r.Copy) }
	if r.Copy == 0 {
		look = func(ctx context.Context) (*departure, error) { return m.chair(ctx, r.Copies-1) }
	}
	for {
		limited, cancel := context.WithTimeout(ctx, client.CallTimeout)
		left, err := look(limited)
		cancel()
		if err == nil && left != nil {
			return left.At, left.checkAgreement(m.own)
		}
		if !wait.Sleep(ctx, meetingPoll) {
			return time.Time{}, fmt.Errorf("wait until all copies have %s: %w", step, errors.Join(context.Cause(ctx), err))
		}
	}
}

func (d *departure) checkAgreement(own arrival) error {
	for _, other := range d.Arrivals {
		if other.Plays != own.Plays {
			return fmt.Errorf("%w:\n%s\n%s", errOtherFlags, own.Plays, other.Plays)
		}
	}
	return nil
}

// meeting is one copy's part in one step.
type meeting struct {
	kv      clientv3.KV
	prefix  string
	own     arrival
	cleared bool // of an earlier run's keys
}

// chair is one look by copy 0. It returns nil while some of the others are missing.
func (m *meeting) chair(ctx context.Context, others int) (*departure, error) {
	if !m.cleared {
		if _, err := m.kv.Delete(ctx, m.prefix, clientv3.WithPrefix()); err != nil {
			return nil, err
		}
		m.cleared = true
	}
	present, err := m.kv.Get(ctx, m.prefix+"arrival/", clientv3.WithPrefix())
	if err != nil || len(present.Kvs) < others {
		return nil, err
	}
	left := &departure{Arrivals: []arrival{m.own}, At: time.Now().Add(meetingLead)}
	for _, kv := range present.Kvs {
		var other arrival
		if err := json.Unmarshal(kv.Value, &other); err != nil {
			return nil, err
		}
		left.Arrivals = append(left.Arrivals, other)
	}
	text, err := json.Marshal(left)
	if err != nil {
		return nil, err
	}
	_, err = m.kv.Put(ctx, m.prefix+"departure", string(text))
	return left, err
}

// attend is one look by another copy. It writes its arrival again if copy 0 has cleared that away.
func (m *meeting) attend(ctx context.Context, number int) (*departure, error) {
	text, err := json.Marshal(m.own)
	if err != nil {
		return nil, err
	}
	key := fmt.Sprint(m.prefix, "arrival/", number)
	reply, err := m.kv.Txn(ctx).
		If(clientv3.Compare(clientv3.Value(key), "=", string(text))).
		Then(clientv3.OpGet(m.prefix + "departure")).
		Else(clientv3.OpPut(key, string(text))).
		Commit()
	if err != nil || !reply.Succeeded {
		return nil, err
	}
	found := reply.Responses[0].GetResponseRange().Kvs
	if len(found) == 0 {
		return nil, nil
	}
	var left departure
	if err := json.Unmarshal(found[0].Value, &left); err != nil || !slices.Contains(left.Arrivals, m.own) {
		return nil, err
	}
	return &left, nil
}

// checkLayout refuses a running cluster that holds the data of another load, whose keys would pass for wrong answers.
func (r *run) checkLayout(ctx context.Context) error {
	held, err := r.bed.Admin.Get(ctx, layoutKey)
	switch {
	case err != nil:
		return err
	case len(held.Kvs) == 0 && r.SkipLoad:
		return errors.New("the cluster holds no data yet: leave out --skip-load")
	case len(held.Kvs) > 0 && string(held.Kvs[0].Value) != r.layout():
		return fmt.Errorf("the cluster holds other data. Empty it, or give the scene, --copies and --workers "+
			"that loaded it:\nit has   %s\nthis run %s", held.Kvs[0].Value, r.layout())
	}
	return nil
}

func (r *run) layout() string { return fmt.Sprintf("%+v", r.dataset()) }
