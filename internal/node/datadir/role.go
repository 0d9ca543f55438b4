package datadir

// AssignedRole returns the role that the cluster has given this directory, if it has given it one.
// A new disk has the role of the one that was set aside for it.
func (d *Dir) AssignedRole() (readReplica, assigned bool) {
	live, err := d.Live().Identity() // the store reports one that is unreadable
	if live.Reassigned || live.Member != 0 || live.Seed != nil {
		return live.ReadReplica, live.Reassigned
	}
	former, _ := d.Doubted().Identity() // there is usually none
	if err == nil {
		return live.ReadReplica, former.Reassigned && former.ReadReplica == live.ReadReplica
	}
	return former.ReadReplica, former.Reassigned
}
