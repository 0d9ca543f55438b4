package backend

import (
	"math"
	"time"
)

// A rate is how fast a count has been rising, each second.
type rate struct {
	count     int64
	at        time.Time
	perSecond float64
}

// rateMemory is how long it takes a rate to fall to about a third. An election or
// a short partition is not yet a quiet store.
const rateMemory = 10 * time.Second

func (r *rate) update(count int64) (perSecond float64) {
	kept := math.Exp(-time.Since(r.at).Seconds() / rateMemory.Seconds())
	*r = rate{count, time.Now(), r.perSecond*kept + float64(count-r.count)/rateMemory.Seconds()}
	return r.perSecond
}
