package read

import (
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cores"
)

// roundsApart spaces the rounds, each of which costs four messages. Under load, a pass over the sockets gets a round
// of its own if the last one is back. Behind one that is still out, the reads of two passes share a round.
// So quick rounds keep reads quick, and slow ones, which hide the wait, save processor time.
func roundsApart(thrift time.Duration) batch.Spacing {
	usual := thrift * roundSpacing
	return batch.Spacing{
		Prompt: roundSpacing,
		Linger: func() time.Duration { return max(usual-cores.Linger()/2, cores.LeastSpacing()) },
		Behind: func() time.Duration { return usual + cores.Linger()/2 },
		Full:   int(thrift) * keysInShare,
	}
}
