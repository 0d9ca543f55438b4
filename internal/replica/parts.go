package replica

import (
	"time"

	"github.com/swapline/swapline/internal/cluster/census"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/cluster/replace"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/migrate"
	"github.com/swapline/swapline/internal/report"
	"github.com/swapline/swapline/internal/serve/admit"
	"github.com/swapline/swapline/internal/serve/guard"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/serve/leasing"
	"github.com/swapline/swapline/internal/serve/maintenance"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/watch"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/upkeep"
)

// The parts that the API and the server use. Their errors reach clients through [refusal.AsStatus].

// Requests commits clients' writes.
func (r *Replica) Requests() *write.Requests { return r.requests }

// Writes takes commands to the log.
func (r *Replica) Writes() *write.Path { return r.writes }

// Reads decides the calls that change nothing.
func (r *Replica) Reads() *read.Reader { return r.reads }

// Watches holds this replica's watchers.
func (r *Replica) Watches() *watch.Hub { return r.watches }

// Renewer takes this replica's keep-alives.
func (r *Replica) Renewer() *lease.Renewer { return r.leases.Renewals.Renewer }

// Leases has the other parts that deal with leases.
func (r *Replica) Leases() leasing.Leases { return r.leases }

// Guard keeps this replica's users from harming each other.
func (r *Replica) Guard() *guard.Guard { return r.guard }

// Throttle bounds the writes of this replica's clients. The front end tells it of its delays.
func (r *Replica) Throttle() *admit.Throttle { return &r.throttle }

// Memory is charged with all that the replica holds for its clients.
func (r *Replica) Memory() *memory.Pool { return r.memory }

// Verdict says what this replica does with calls just now.
func (r *Replica) Verdict() *health.Verdict { return r.monitor.Verdict() }

// MissesVoter reports whether there are any [health.Judge.MissedVoters].
func (r *Replica) MissesVoter() bool { return r.health.MissedVoters() > 0 }

// ElectingWithin is [health.Monitor.ElectingWithin].
func (r *Replica) ElectingWithin(d time.Duration) bool { return r.monitor.ElectingWithin(d) }

// Version returns a version that the cluster has reached.
func (r *Replica) Version() compat.Version { return r.store.VersionForClients() }

// PinLocal pins whatever state is here, however old.
func (r *Replica) PinLocal() *backend.View { return r.store.Backend.Pin() }

// Self says what this replica is, and whether it can serve.
func (r *Replica) Self() *report.Self { return r.self }

// Surveyor asks all replicas how they are.
func (r *Replica) Surveyor() *report.Surveyor { return r.surveyor }

// Census knows of the other replicas, read replicas included.
func (r *Replica) Census() *census.Census { return r.census }

// Members changes the membership and the leader.
func (r *Replica) Members() *members.Changer { return r.members }

// Upgrade holds or raises the cluster's version.
func (r *Replica) Upgrade() *upkeep.Steering { return r.upgrade }

// Migration is of use only while it is active, and for its report.
func (r *Replica) Migration() *migrate.Router { return r.migration }

// Regions moves the voters between regions.
func (r *Replica) Regions() *region.Agent { return r.regions }

// Replacements gives voters' places to read replicas.
func (r *Replica) Replacements() *replace.Agent { return r.replacements }

// Reopening is closed when the replica changes its role. The caller then stops it as usual, and Run returns ErrRejoin.
func (r *Replica) Reopening() <-chan struct{} { return r.role.Reopening() }

// File backs up and defragments the storage file.
func (r *Replica) File() maintenance.File {
	return maintenance.File{Store: r.store, Reads: r.reads, Verdict: r.monitor.Verdict}
}

// Duties is for draining this replica.
func (r *Replica) Duties() report.Duties {
	return report.Duties{Store: r.store, Peers: r.peers, Health: r.health, Leading: r.leader.Leading, Feeds: r.feeds, Donor: r.donor}
}

// Shutdown has the steps that come before Run's context ends.
func (r *Replica) Shutdown() *Shutdown { return r.shutdown }

// Attendance must be told of every keep-alive stream.
func (r *Replica) Attendance() *lease.Attendance { return &r.leases.RollCall.Attendance }
