package epoch

// A Name stands for one history when an operator chooses between several. It is the epoch of the history's
// last commit, or else the last choice in that epoch. A Name with no Term stands for a whole cluster.
type Name struct {
	Cluster uint64
	Term    uint64 `json:",omitempty"`
	ID      uint64 `json:",omitempty"`
}
