package replica

import (
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lease"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/serve/admit"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/upkeep"
	"github.com/swapline/swapline/internal/watch"
)

// Reads decides the calls that change nothing.
func (r *Replica) Reads() *read.Reader { return r.reads }

// Renewer takes this replica's keep-alives.
func (r *Replica) Renewer() *lease.Renewer { return r.leases.renewer }

// Watches holds this replica's watchers.
func (r *Replica) Watches() *watch.Hub { return r.watches }

// Memory is charged with all that the replica holds for its clients.
func (r *Replica) Memory() *memory.Pool { return r.memory }

// Version returns a version that the cluster has reached.
func (r *Replica) Version() compat.Version { return r.store.Version() }

// PinLocal pins whatever state is here, however old.
func (r *Replica) PinLocal() *backend.View { return r.store.Backend.Pin() }

// Admission is the replica's state of overload. The front end tells it of its delays.
func (r *Replica) Admission() *admit.Control { return &r.admission }

// Writes takes the calls that change the state.
func (r *Replica) Writes() *write.Requests { return r.writes }

// Leases answers the questions about leases that only the leader can.
func (r *Replica) Leases() *Leases { return r.leases }

// Members changes the membership.
func (r *Replica) Members() *Members { return r.members }

// Maintenance defragments and backs up this replica's file.
func (r *Replica) Maintenance() *Maintenance { return r.maintenance }

// Reporter tells how this replica and its cluster are.
func (r *Replica) Reporter() *Reporter { return r.reporter }

// Times knows when each revision was current.
func (r *Replica) Times() *upkeep.Timekeeper { return r.times }
