package status

import (
	"fmt"
	"io"
	"math"
)

// archiveLateAfter is in seconds, and is the alert's limit too.
const archiveLateAfter = 60

// SetArchiveLag takes the lag of the replica's archive in seconds, which may be infinite.
func (r *Replica) SetArchiveLag(lag float64) {
	if math.IsInf(lag, 1) {
		r.Problems = append(r.Problems, "has an archive that has not caught up since it started")
		return
	}
	if r.ArchiveLagSeconds = &lag; lag > archiveLateAfter {
		r.Problems = append(r.Problems, "has an archive that is behind")
	}
}

func (c Cluster) describeArchives(w io.Writer) {
	for _, r := range c.Replicas {
		if r.ArchiveLagSeconds != nil {
			fmt.Fprintf(w, "The archive at %s lags by %.1f s.\n", printable(r.Name), *r.ArchiveLagSeconds)
		}
	}
}
