package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/record"
)

func TestARunIsVoidIfTheLoadGeneratorThinnedItsCrowd(t *testing.T) {
	for _, c := range []struct {
		kind record.Kind
		late time.Duration
		void bool
	}{
		{record.CrowdLag, 500 * time.Millisecond, false},
		{record.CrowdLag, 501 * time.Millisecond, true},
		{record.TimerLag, 4 * time.Second, false},
		{record.TimerLag, 4001 * time.Millisecond, true},
	} {
		var result *Result
		s := swapWith(func(r *Result, observe observer) {
			result = r
			observe(c.kind, 11*time.Second, c.late, nil)
		})
		result.Summary = s
		if s.Void != c.void || s.Passed == c.void || strings.Contains(result.Line(), "VOID") != c.void {
			t.Errorf("with %s at %v: %s", c.kind, c.late, result.Brief())
		}
	}
}
