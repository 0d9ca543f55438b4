package datadir

import (
	"fmt"
	"strings"

	"github.com/swapline/swapline/internal/epoch"
)

// A Mark records that a history is in conflict with another. It is open, and its replica refuses
// clients, until an operator's choice has named it. Only the Name decides anything.
type Mark struct {
	Name epoch.Name
	// Stops is the cluster that is in conflict with it, if Name is that of a whole other cluster.
	Stops uint64 `json:",omitempty"`
	// Foreign is set if the history is not that of the disk which has the mark.
	Foreign bool `json:",omitempty"`
	// Index was its last commit, and Digest the one there. Another disk tells by these whether it is foreign.
	Index  uint64        `json:",omitempty"`
	Digest *epoch.Digest `json:",omitempty"`
	// Replica had that history, at this Revision. URLs are the peer URLs of it and its members.
	Replica  string   `json:",omitempty"`
	Revision int64    `json:",omitempty"`
	URLs     []string `json:",omitempty"`
}

// String describes the history to an operator.
func (m Mark) String() string {
	text := fmt.Sprintf("that of %q", m.Replica)
	if m.Name.Term == 0 {
		text += fmt.Sprintf(" in cluster %x", m.Name.Cluster)
	}
	if len(m.URLs) > 0 {
		text += " at " + m.URLs[0]
	}
	if m.Revision != 0 {
		text += fmt.Sprintf(", which had reached revision %d", m.Revision)
	}
	return text
}

// DescribeForeign names the other histories among marks, for an operator.
func DescribeForeign(marks []Mark) string {
	var others []string
	for _, m := range marks {
		if m.Foreign {
			others = append(others, m.String())
		}
	}
	if len(others) == 0 {
		return "that of a replica which did not name it"
	}
	return strings.Join(others, "; ")
}
