package torture

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// settingsStream is the first of a seed's streams of random numbers that draw settings.
const settingsStream = 1 << 33

// Settings are documented settings that a run draws for one replica.
type Settings struct {
	FanOut                  int
	Priority                uint16
	WholeFiles, KeepWatches bool
	AuditInterval, TokenTTL time.Duration
	// LogTimes is how many times longer than the run's usual log it keeps its own.
	LogTimes uint64
}

// DrawSettings returns those of one replica. Without ranked it gets no priority, which a read replica would refuse.
func DrawSettings(seed uint64, node int, ranked bool) Settings {
	random := rand.New(rand.NewPCG(seed, settingsStream+1+uint64(node)))
	s := Settings{
		FanOut: pick(random, []int{1, 2, 8}), Priority: pick(random, []uint16{0, 0, 0, 0, 0, 0, 1, 2}),
		WholeFiles: random.IntN(4) == 0, KeepWatches: random.IntN(4) == 0,
		AuditInterval: pick(random, []time.Duration{0, 3 * time.Second, 20 * time.Second}), LogTimes: pick(random, []uint64{1, 1, 4, 50}),
		TokenTTL: pick(random, []time.Duration{30 * time.Second, time.Hour}),
	}
	if !ranked {
		s.Priority = 0
	}
	return s
}

func (s Settings) flags(load Load) []string {
	return append(logFlags(s.LogTimes*shortLog(load)),
		fmt.Sprint("--max-txn-ops=", load.TxnOps), fmt.Sprint("--fan-out=", s.FanOut), fmt.Sprint("--leader-priority=", s.Priority),
		fmt.Sprint("--whole-files=", s.WholeFiles), fmt.Sprint("--balance-watches=", !s.KeepWatches), fmt.Sprint("--corrupt-check-time=", s.AuditInterval),
		fmt.Sprint("--auth-token-ttl=", s.TokenTTL.Seconds()))
}

// Together returns the load with every feature in it at once.
func (l Load) Together() Load {
	l.Guards, l.Commands = true, true
	l.TxnOps = pick(rand.New(rand.NewPCG(l.Seed, settingsStream)), []int{128, 512, 32768})
	return l
}
