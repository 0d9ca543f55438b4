package datadir

// AssignedRole returns the role that the cluster has given this directory, if it has given it one.
// A new disk has the role of the one that was set aside for it.
func (d *Dir) AssignedRole() (readReplica, assigned bool) {
	if live, err := d.Live().Identity(); err == nil { // the store reports one that is unreadable
		return live.ReadReplica, live.Reassigned
	}
	former, _ := d.Doubted().Identity() // there is usually none
	return former.ReadReplica, former.Reassigned
}
