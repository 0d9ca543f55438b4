package datadir

// SetAsideWithData returns the last disk that a read replica has set aside with a storage file
// of the whole store, unless its cluster has rejected that state.
func (d *Dir) SetAsideWithData() (_ Disk, ok bool) {
	for _, disk := range []Disk{d.doubtedAgain(), d.Doubted()} {
		id, unreadable := disk.Identity()
		_, mark, err := disk.Origin()
		if err == nil && mark.Index > 0 && (id.ReadReplica || unreadable != nil) && !id.Keep && disk.RequireWhole() == nil {
			return disk, true
		}
	}
	return "", false
}
