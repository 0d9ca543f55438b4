package sim

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/history"
)

func TestFeaturesTogetherKeepEveryPromise(t *testing.T) {
	t.Parallel()
	o, err := runSeed(t.Context(), 19, "together,kill,partition,broken-install,drain")
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range []string{history.Copies, history.QuotaLists, history.QuotaRefusals, history.RightsUsed} {
		if o.Report.Counts[kind] == 0 {
			t.Errorf("no %s", kind)
		}
	}
}
