package fleet

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

// clientBackoff is how long clientv3 pauses once a majority's worth of
// attempts has failed.
const clientBackoff = 25 * time.Millisecond

var errNoConnection = status.Error(codes.Unavailable, "no connection is up")

// reader makes a shard's reads and lists, over its agents' connections.
type reader struct {
	*shard
	stranded []*read // that wait for a connection, the oldest first
	atVictim []*agent
	// Refused reads are sent again from these.
	atOnce, afterPause *retryLine
}

func (s *reader) retrySources() []*source { return []*source{&s.atOnce.source, &s.afterPause.source} }

// read is one range request, over all its attempts.
type read struct {
	request *pb.RangeRequest
	agent   *agent
	kind    record.Kind
	due     time.Time
	done    func(*pb.RangeResponse, error)

	since     time.Time // when this attempt was due; zero if attempts are not timed
	retryAt   time.Time
	attempts  int
	refusedBy string
}

// read sends a read, and takes a refusal to another endpoint as clientv3 does.
func (s *reader) read(r *read) {
	if s.inFlight++; r.kind != record.Page {
		r.since = r.due
	}
	s.attempt(r)
}

func (s *reader) conclude(r *read, reply *pb.RangeResponse, now time.Time, err error) {
	s.inFlight--
	s.record.ObserveRetried(r.kind, r.due, now, r.attempts, err)
	r.done(reply, err)
}

func (s *reader) attempt(r *read) {
	l := s.route(r.agent, r.refusedBy)
	if l == nil {
		if s.stranded = append(s.stranded, r); len(s.stranded) == 1 {
			s.loop.After(clientBackoff, s.retryStranded)
		}
		return
	}
	reply, hidden := &pb.RangeResponse{}, s.attemptsHidden()
	l.Call(pb.KV_Range_FullMethodName, r.request, reply, func(err error) {
		now := time.Now()
		if !r.since.IsZero() && !s.failure.froze(l.endpoint) && !hidden && !s.attemptsHidden() {
			s.record.Observe(record.Wait, r.since, now, nil)
			if l.endpoint == s.plan.Victim {
				s.record.Observe(record.VictimWait, r.since, now, nil)
			}
		}
		if status.Code(err) != codes.Unavailable || s.Roaming { // that client has tried again already
			s.conclude(r, reply, now, err)
			return
		}
		r.refusedBy = l.endpoint
		s.refused(r, err)
	})
}

// attemptsHidden reports whether a call may be several attempts, one of them at a replica that is away.
// The bystander's attempts then stand for the agents'.
func (s *reader) attemptsHidden() bool {
	return s.Roaming && (s.avoided != "" || len(s.failure.Endpoints) > 0)
}

// retryStranded lets reads go on that have a connection again, or are overdue. They wait
// together, as in grpc-go: each one's own tries would soon take all of the loop's time.
func (s *reader) retryStranded() {
	for ; len(s.stranded) > 0; s.stranded = s.stranded[1:] {
		r := s.stranded[0]
		if time.Since(r.due) <= client.CallTimeout && s.route(r.agent, r.refusedBy) == nil {
			s.loop.After(clientBackoff, s.retryStranded)
			return
		}
		s.whenFree(func() { s.refused(r, errNoConnection) })
	}
	s.stranded = nil
}

func (s *reader) refused(r *read, err error) {
	if now := time.Now(); now.Sub(r.due) > client.CallTimeout {
		s.conclude(r, nil, now, err)
		return
	}
	s.record.Retries++
	r.attempts++
	if r.attempts%(len(s.Target.Endpoints)/2+1) == 0 {
		s.afterPause.add(r)
	} else {
		s.atOnce.add(r)
	}
}

func (s *reader) sendRead(due time.Time) {
	if s.plan.Cached > 0 && s.random.Float64() < s.plan.Cached {
		s.readCopy(s.pickKey(), due)
		return
	}
	if s.plan.PrefixReads == 0 || s.random.Float64() >= s.plan.PrefixReads {
		s.readAnyKey(false, due, nil)
		return
	}
	group := s.groups(s.pickKey()/s.Data.KeysPerGroup, 1)
	a := s.pickAgentFor(group.first)
	s.list(&listing{span: group, agent: a, kind: record.Read, due: due, done: func(*listing, error) {}})
}

// keepReading is one closed-loop reader: it reads again on each reply.
func (s *reader) keepReading() {
	if s.plan.Readers > 0 {
		s.readAnyKey(s.plan.AimReaders && len(s.atVictim) > 0, time.Now(), s.keepReading)
	}
}

// readAnyKey draws a key, a consistency and one of the agents.
func (s *reader) readAnyKey(atVictim bool, due time.Time, then func()) {
	id, kind := s.pickKey(), record.Read
	if s.random.Float64() < s.plan.Serializable {
		kind = record.Serializable
	}
	from := s.teamFor(id)
	if atVictim {
		from = s.atVictim
	}
	s.readOneKey(from[s.random.IntN(len(from))], id, kind, due, then)
}

func (s *reader) readOneKey(a *agent, id int, kind record.Kind, due time.Time, then func()) {
	before, newest := s.key(id).latest, s.newest
	s.read(&read{
		request: &pb.RangeRequest{Key: s.Data.Key(id), Serializable: kind == record.Serializable},
		agent:   a, kind: kind, due: due,
		done: func(reply *pb.RangeResponse, err error) {
			if err == nil && s.right(s.checkOneKey(id, before, reply)) && kind == record.Read {
				s.right(s.checkFresh("linearizable read", newest, reply.Header.GetRevision()))
			}
			if then != nil {
				then()
			}
		},
	})
}
