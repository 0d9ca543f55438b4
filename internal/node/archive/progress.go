package archive

import (
	"fmt"
	"sync/atomic"
)

// Progress says how far a restore or an inspection has come. Any goroutine may print it.
type Progress struct {
	stage       atomic.Pointer[string]
	done, total atomic.Int64
}

func (p *Progress) begin(stage string, files int) {
	p.done.Store(0)
	p.total.Store(int64(files))
	p.stage.Store(&stage)
}

func (p *Progress) String() string {
	switch stage := p.stage.Load(); {
	case stage == nil:
		return "listing the files"
	case p.total.Load() == 0:
		return *stage
	default:
		return fmt.Sprintf("%s, %d of %d files", *stage, p.done.Load(), p.total.Load())
	}
}
