package health

// A VoterSet has a bit for each of a cluster's voters, in the order of their IDs.
type VoterSet uint32

// SetOf returns the set that has only this one of the voters.
func SetOf(id uint64, voters []uint64) VoterSet {
	set := VoterSet(1)
	for _, other := range voters {
		if other < id {
			set <<= 1
		}
	}
	return set
}

// Hears reports whether another member gets a voter's reports.
func (j *Judge) Hears(member, voter uint64, voters []uint64) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.find(member).Unheard&SetOf(voter, voters) == 0
}
