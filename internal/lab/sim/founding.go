package sim

import (
	"context"
	"errors"
	"time"

	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// install founds the store, with `swapline init` or with etcd's settings.
func (o operator) install(load torture.Load) {
	if m := pick(o.random, o.voters()); o.Init {
		o.must(m.command("init", func(p *process) error { return seed.Init(p.dataDir, o.storeID) }))
	}
	for _, m := range o.machines {
		m.installed = m.picture()
	}
	o.start(o.machines[o.Voters:]...)
	o.startFounders()
	o.requireAllServe()
	o.awaitProven(o.voters()...)
	if o.Logins {
		ctx, cancel := context.WithTimeout(o.ctx, patience)
		defer cancel()
		o.must(torture.EnableAuth(ctx, o.conns(), load))
	}
}

// startFounders starts the voters. Half of the time, one then loses power at some disk step of the founding.
func (o operator) startFounders() {
	if o.startInTurn(o.voters()...); o.random.IntN(2) == 0 {
		return
	}
	m := pick(o.random, o.voters())
	m.disk.setPlan(fault.Plan{Rules: []fault.Rule{{Step: "*", Action: fault.Die, Skip: o.random.IntN(40), After: true}}})
	select {
	case <-m.Exited():
	case <-time.After(stepWait):
	}
	m.disk.setPlan(fault.Plan{})
	stricken := pick(o.random, [][]*machine{{m}, o.voters()})
	o.cutPower(stricken...)
	o.startInTurn(stricken...)
}

// revertToInstallation takes the victim back to before the founding, when its disk was empty or had just been given `swapline init`.
func (s scene) revertToInstallation() {
	s.must(s.episode.SpoilDisk(s.victim.installed.RollBackVolume))
}

// wipeAllVoters starts every voter on an empty disk. Those that are given the store's ID must found nothing, until they are restored.
func (o operator) wipeAllVoters() {
	path, saved := o.backUp()
	if o.Init {
		o.wipe(o.voters()...)
		o.startInTurn(o.voters()...)
		if o.watchFor(foundingTime, saved, o.machines...) {
			o.must(errors.New("a replica answers, though no voter has a disk"))
		}
	}
	o.restore(path, backup.Options{}, o.voters()...)
	o.refound(saved, saved)
}
