package health

// A Reason says how a replica stands towards its cluster.
type Reason uint8

// The reasons.
const (
	// Healthy means that it hears a leader that has a majority, or an upstream that does.
	Healthy Reason = iota
	// Relayed means that it reaches the leader only through a peer.
	Relayed
	// Searching means that it has no way to a leader, and that an election or a move should bring one.
	Searching
	// Partitioned means that it hears too few others for any commit, or that nobody answers it while the cluster serves.
	Partitioned
	// Retiring means that its file may answer nothing, since it is stopping or an audit has outvoted it.
	Retiring
	// Disputed means that its state differs from other voters', and nobody knows which is right.
	Disputed
	reasons
)

func (r Reason) String() string {
	return [reasons]string{"healthy", "relayed", "searching", "partitioned", "retiring", "disputed"}[r]
}

// A Class is something that a call needs. One call can be of several.
type Class uint8

// The classes.
const (
	// Data is any call on keys, leases or users.
	Data Class = iota
	// ReadIndex is a linearizable read.
	ReadIndex
	// Renewal is a keep-alive. Its lease has no time for the usual limits.
	Renewal
	// AfterLogin is a stream whose client has just logged in, and so has another endpoint that works.
	AfterLogin
	// NeedsLeader is a call that asks for a leader.
	NeedsLeader
	// NeedsOwnLeader is a watch that asks for one. A relay brings no entries.
	NeedsOwnLeader
	// Unrepeated is a read that has been refused, in a call that clients do not send again.
	Unrepeated
	classes
)

// An Action is what a replica does with a call.
type Action uint8

// The actions.
const (
	Serve    Action = iota
	Forward         // through a peer
	Wait            // within the call's own limit
	Redirect        // refuse, so that the client tries another replica

	// These two are Wait, until the replica has reached no leader for some election timeouts
	// by any way, or by its own. Then they are Redirect.
	briefly
	brieflyOwn
)

// policy is the one table of what a replica does with a call.
var policy = [reasons][classes]Action{
	//           Data, ReadIndex, Renewal, AfterLogin, NeedsLeader, NeedsOwnLeader, Unrepeated
	Healthy:     {Serve, Serve, Serve, Serve, Serve, Serve, Serve},
	Relayed:     {Forward, Forward, Forward, Forward, Forward, brieflyOwn, Forward},
	Searching:   {Wait, briefly, Wait, briefly, briefly, brieflyOwn, briefly},
	Partitioned: {Wait, briefly, Redirect, Redirect, briefly, brieflyOwn, Redirect},
	Retiring:    {Forward, briefly, Forward, briefly, briefly, brieflyOwn, Redirect},
	Disputed:    {Redirect, briefly, Wait, Redirect, briefly, brieflyOwn, Redirect},
}

// A new call waits for a leader for one election timeout, and an open stream for three, as in etcd.
const (
	newCallTimeouts    = 1
	openStreamTimeouts = 3
)

// A Verdict is a replica's condition at one moment. It never changes.
type Verdict struct {
	condition
	// Changed is closed once a later verdict differs.
	Changed <-chan struct{}
}

type condition struct {
	Reason Reason
	// HasLeader is set if the replica itself knows of a leader.
	HasLeader bool
	// SlowElsewhere is set if a holder of a lease would fare no better at another replica.
	SlowElsewhere bool
	// Electing is set on a follower that hears most voters, none of whom hears a leader.
	Electing bool
	// unled and leaderless count the whole election timeouts with no way to a leader, and with none of its own.
	unled, leaderless int
}

// ForCall returns what to do with a new call.
func (v *Verdict) ForCall(c Class) Action { return v.action(c, newCallTimeouts) }

// ForStream returns what to do with a stream that is open.
func (v *Verdict) ForStream(c Class) Action { return v.action(c, openStreamTimeouts) }

func (v *Verdict) action(c Class, timeouts int) Action {
	switch action := policy[v.Reason][c]; {
	case action == briefly && v.unled >= timeouts, action == brieflyOwn && v.leaderless >= timeouts:
		return Redirect
	case action > Redirect:
		return Wait
	default:
		return action
	}
}

// TrustsFile reports whether anything may be answered from the replica's file.
func (v *Verdict) TrustsFile() bool { return v.Reason < Retiring }
