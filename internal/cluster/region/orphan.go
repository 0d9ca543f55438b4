package region

import (
	"context"
	"time"
)

// An orphan is a read replica that knows of no standby. One may have been registered and promoted while it was
// away, so while it has no upstream it asks its voters in turn whether they have yielded.
type orphan struct {
	*Agent
	// since is when it last had an upstream, or asked.
	since time.Time
	asked int
}

func (o *orphan) step(ctx context.Context, working bool) {
	if working {
		o.since = time.Now()
	}
	if time.Since(o.since) < orphanInterval {
		return
	}
	o.since, o.asked = time.Now(), o.asked+1
	members, _, _ := o.Store.Members() // an unreadable file stops the replica anyway
	voters := replicasOf(members)
	if len(voters) == 0 {
		return
	}
	if why := (patrol{o.Agent}).judge(ctx, o.survey(ctx, voters[o.asked%len(voters):][:1])); why != nil {
		o.Stop(why)
	}
}
