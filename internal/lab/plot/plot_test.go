package plot

import (
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/bench"
	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

func madeUp(name string, latency time.Duration) *bench.Result {
	r := &bench.Result{
		Name: name, Load: bench.Defaults().Load, Fault: bench.Pause, Record: record.New(),
		Timeline: bench.Timeline{Steady: record.Window{To: time.Second}, Away: time.Second, Returned: 2 * time.Second, End: 4 * time.Second},
		Replicas: []bench.Trace{{Victim: true, Samples: []bench.Sample{{At: time.Second, Usage: testbed.Usage{Anonymous: 1e9}}}}},
	}
	r.Record.Start = time.Now()
	r.Record.Observe(record.Read, r.Record.Start, r.Record.Start.Add(latency), nil)
	return r
}

func TestColumnsShareTheirAxes(t *testing.T) {
	var figure struct {
		Charts []struct {
			Labels []string `xml:"text"`
		} `xml:"g"`
	}
	if err := xml.Unmarshal(SVG([]*bench.Result{madeUp("quick", time.Millisecond), madeUp("slow", 20*time.Second)}), &figure); err != nil {
		t.Fatal(err)
	}
	if len(figure.Charts) != 4 || !strings.Contains(strings.Join(figure.Charts[0].Labels, ","), ",10 s,") {
		t.Errorf("the quick run's axis should reach the slow run's latency: %+v", figure.Charts)
	}
}

func TestPageKeepsNamesAsTextAndFetchesNothing(t *testing.T) {
	page, err := Page([]*bench.Result{madeUp("<script>", time.Millisecond)})
	if err != nil {
		t.Fatal(err)
	}
	for _, banned := range []string{"<script", "src=", "href=", "NaN"} {
		if strings.Contains(string(page), banned) {
			t.Errorf("the page contains %s", banned)
		}
	}
}
