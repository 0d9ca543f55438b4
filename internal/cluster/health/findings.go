package health

import "time"

// findings are the outcome of one Review.
type findings struct {
	Report
	// sick is set from a stall until the replica has recovered, and sickAlone too if a majority is far quicker.
	sick, sickAlone bool
	// behind is set while its applier has work that others had done a moment before it was last in touch.
	behind                         bool
	faltering                      bool
	situation                      Situation
	summary                        Summary
	quorate, awaitsDisks, canElect bool
	peerAdrift                     bool
	// clusterHeard is when bytes last came from a leader that has a majority, or from most of the voters.
	clusterHeard     time.Time
	at, quorateSince time.Time
}

// fresh returns the last findings, or ones that vouch for nothing if the reviews have stopped.
func (j *Judge) fresh() *findings {
	if v := j.findings.Load(); time.Since(v.at) <= j.maxLag() {
		return v
	}
	return &noFindings
}

var noFindings findings

// Report returns what this member tells the others. Its Applied is as of the last Review.
func (j *Judge) Report() Report { return j.findings.Load().Report }

// Summary returns what this replica passes on to the read replicas that it feeds.
func (j *Judge) Summary() Summary { return j.findings.Load().summary }

// Fit reports whether this replica is following, and has had no stall for a while.
func (j *Judge) Fit() bool { return j.fresh().Fit }

// Following reports whether this replica has caught up, however slow its disk is.
func (j *Judge) Following() bool { return j.fresh().Following }

// Stalled returns the part of this replica that is stalled now, if any.
func (j *Judge) Stalled() Part { return j.findings.Load().Stalled }

// SickAlone reports whether this voter has yet to recover from a stall beside a majority that is far quicker.
// Any stall is one beside the quickest voter, but when most are slow the cluster works at their pace.
func (j *Judge) SickAlone() bool { return j.findings.Load().sickAlone }

// Behind reports whether this replica has a backlog that others have applied. Unlike
// [Judge.Following], that is still known during an election.
func (j *Judge) Behind() bool { return j.findings.Load().behind }

// Faltering reports whether this member's running sync may become a stall. The leader sends it only so many
// entries past its last sync, so the read replicas that it feeds should move before that is certain.
func (j *Judge) Faltering() bool { return j.fresh().faltering }

// InTouch reports whether this replica has just heard from its leader or
// upstream, or as the leader from a majority.
func (j *Judge) InTouch() bool { return j.fresh().InTouch }

// PeerAdrift reports whether another member is out of touch. Only a report at every
// heartbeat then tells it an election or one broken link from being cut off.
func (j *Judge) PeerAdrift() bool { return j.fresh().peerAdrift }

// Quorate reports whether this member could see a renewal committed just now: it
// applies entries, and hears a leader that hears a majority.
func (j *Judge) Quorate() bool { return j.fresh().quorate }

// SyncTime returns how long a majority of the voters has lately needed to sync its
// logs. It is zero below an Interval, and grows for as long as a majority hangs.
func (j *Judge) SyncTime() time.Duration { return j.Summary().SyncTime }

// LastingSyncTime is SyncTime, but forgets a stall as soon as this replica's own syncs are quick again.
func (j *Judge) LastingSyncTime() time.Duration { return min(j.SyncTime(), j.findings.Load().LastSync) }

// Late returns how far a delay has spread among the voters.
func (j *Judge) Late(d Delay) Extent { return j.Summary().Late[d] }

// AwaitsDisks reports whether no majority of the voters can answer until a running sync ends.
func (j *Judge) AwaitsDisks() bool { return j.fresh().awaitsDisks }

// CanElect reports whether a majority of the voters is heard from, and could sync its votes.
func (j *Judge) CanElect() bool { return j.fresh().canElect }
