package fleet

import (
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

const (
	// firstLease is machine zero's lease ID. With fixed IDs a second run on the
	// same store replaces the first one's leases, and is not hit by their expiry.
	firstLease = 0x7157 << 32
	// resendAfter is when clientv3 repeats an unanswered keep-alive, or reopens
	// their stream.
	resendAfter = 500 * time.Millisecond
	// grantsInFlight is how many of a shard's leases are taken at a time.
	grantsInFlight = 256
)

// lease is one machine's. It has one key.
type lease struct {
	id        int64
	agent     *agent
	on        *link // that has its stream, with Config.Mirrors
	stream    client.Stream
	held      bool
	renewDue  time.Time // of the keep-alive that awaits an answer
	offered   time.Time // when it was granted, or its latest keep-alive was sent or had no connection
	neglected bool      // the shard has let a whole TTL pass without one
	doomed    bool      // it is among those that are left to lapse
	dropped   bool      // and has had its last keep-alive
}

func (s *shard) makeLeases() {
	s.leases = make([]lease, s.portion(s.Leases))
	for i := range s.leases {
		l := &s.leases[i]
		l.id, l.agent = firstLease+int64(i*s.count+s.index), s.agents[i%len(s.agents)]
		if l.doomed = float64(len(s.doomed)) < s.Lapse*float64(i+1); l.doomed {
			s.doomed = append(s.doomed, l)
		}
	}
}

// leasedPrefix holds the keys of the shard's doomed leases, or of its others.
func (s *shard) leasedPrefix(doomed bool) string {
	prefix := alivePrefix
	if doomed {
		prefix = lapsingPrefix
	}
	return fmt.Sprintf("%s%d-of-%d/", prefix, s.index, s.count)
}

func (s *shard) countLeased(doomed bool) *pb.RangeRequest {
	prefix := s.leasedPrefix(doomed)
	return &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), CountOnly: true}
}

// takeLeases takes the lease with that index, attaches its key, and goes on to a later one.
func (s *shard) takeLeases(i int) {
	if i >= len(s.leases) {
		return
	}
	l, again := &s.leases[i], func() { s.takeLeases(i) }
	grant := &pb.LeaseGrantRequest{ID: l.id, TTL: int64(s.LeaseTTL.Seconds())}
	l.agent.call(pb.Lease_LeaseGrant_FullMethodName, grant, &pb.LeaseGrantResponse{}, func(err error) {
		switch {
		case errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseExist):
			l.agent.call(pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: l.id}, &pb.LeaseRevokeResponse{}, func(error) { again() })
		case err != nil:
			l.agent.retry(err, again)
		default:
			l.held, l.offered = true, time.Now()
			put := &pb.PutRequest{Key: fmt.Append([]byte(s.leasedPrefix(l.doomed)), l.id-firstLease), Lease: l.id}
			l.agent.insist(pb.KV_Put_FullMethodName, put, &pb.PutResponse{}, func() {
				s.leased++
				s.takeLeases(i + grantsInFlight)
			})
		}
	})
}

// renewalSource goes round the leases at an even pace, from the start.
func (s *shard) renewalSource() *source {
	gap := seconds(float64(s.Leases) / s.KeepAlives / float64(len(s.leases)))
	turn := 0
	return &source{due: time.Now(), gap: func() time.Duration { return seconds(gap.Seconds() / s.scale) }, send: func(due time.Time) {
		l := &s.leases[s.scatter(turn, len(s.leases))]
		if turn++; l.held && !l.dropped && l.renewDue.IsZero() {
			l.renewDue = due
			l.renew(due)
		}
	}}
}

// renew sends a keep-alive, and repeats it until it is answered. An answer that is only unread
// counts: repeats for those would multiply the load just when the shard is behind.
func (l *lease) renew(due time.Time) {
	s, now := l.agent.shard, time.Now()
	l.noteNeglect(now)
	l.offered = now
	link := s.route(l.agent, "")
	if link != nil {
		l.streamOn(link).Send(&pb.LeaseKeepAliveRequest{ID: l.id})
	}
	l.awaitAnswer(link, due)
}

// awaitAnswer leaves the repeats to our own client, for as long as that is open. link may be nil.
// It also leaves out those that a frozen replica would never read, which in a dark zone outnumber all other requests.
func (l *lease) awaitAnswer(link *link, due time.Time) {
	s := l.agent.shard
	s.loop.After(resendAfter, func() {
		frozen := link != nil && link == l.agent.link && s.failure.froze(link.endpoint)
		if link != nil && !frozen && l.renewDue.Equal(due) {
			link.Poll()
		}
		switch {
		case !l.renewDue.Equal(due):
		case (s.Roaming && link != nil || frozen) && !link.Retired():
			l.offered = time.Now()
			l.awaitAnswer(link, due)
		default:
			l.renew(due)
		}
	})
}

// streamOn returns the stream for the lease's keep-alives. Register opens one for each lease.
func (l *lease) streamOn(link *link) client.Stream {
	if !l.agent.shard.Mirrors {
		return link.renewals
	}
	if l.on != link {
		l.on, l.stream = link, l.agent.openRenewals(link)
	}
	return l.stream
}

// noteNeglect blames the shard if it has given the store the right to end the lease.
func (l *lease) noteNeglect(now time.Time) {
	if s := l.agent.shard; l.held && !l.neglected && now.Sub(l.offered) >= s.LeaseTTL {
		l.neglected = true
		s.record.LeasesNeglected++
	}
}

// countNeglected is how many of the doomed leases, or of the others, may be gone through the shard's own fault.
func (s *shard) countNeglected(doomed bool) (count int) {
	now := time.Now()
	for i := range s.leases {
		l := &s.leases[i]
		if !l.dropped {
			l.noteNeglect(now)
		}
		if l.neglected && l.doomed == doomed {
			count++
		}
	}
	return count
}

func (s *shard) renewed(reply *pb.LeaseKeepAliveResponse) {
	number := int(reply.ID - firstLease)
	if number < 0 || number >= s.Leases || number%s.count != s.index || reply.TTL > int64(s.LeaseTTL.Seconds()) {
		s.record.WrongAnswer(fmt.Errorf("a keep-alive answer gives lease %x %d s, which was not asked for", reply.ID, reply.TTL))
		return
	}
	l := &s.leases[number/s.count]
	if !l.renewDue.IsZero() {
		s.record.Observe(record.KeepAlive, l.renewDue, time.Now(), nil)
		l.renewDue = time.Time{}
	}
	if reply.TTL <= 0 && l.held {
		if l.held = false; !l.neglected {
			s.record.LeasesLost++
		}
	}
}

// checkLeases counts the leased keys, to find a lease that ended after its
// last keep-alive.
func (s *shard) checkLeases() {
	reply := &pb.RangeResponse{}
	s.inFlight++
	s.agents[0].insist(pb.KV_Range_FullMethodName, s.countLeased(false), reply, func() {
		s.inFlight--
		s.record.LeasesLost = max(s.record.LeasesLost, len(s.leases)-len(s.doomed)-int(reply.Count)-s.countNeglected(false))
	})
}

// noteUnanswered records the keep-alives that are late already, so that silence does not pass for speed.
func (s *shard) noteUnanswered() {
	now := time.Now()
	for i := range s.leases {
		if due := s.leases[i].renewDue; !due.IsZero() && now.Sub(due) > record.KeepAlive.Limit() {
			s.record.Observe(record.KeepAlive, due, now, errors.New("no answer by the end of the run"))
		}
	}
}
