//go:build faults || external

package scenarios

import "testing"

func TestArchiveFetchesFromAVoterWhoseOnlyPlaceItHas(t *testing.T) {
	a := startArchiving(t, 1, []string{"--fan-out=1"})
	a.must(a.reader.Wipe())
	a.fill(a.Node(0), "missed/", 200, 100)
	a.run(a.reader)
	if spans := a.archived(a.put(a.Node(0), "saved", "last")); len(spans) != 1 {
		t.Fatalf("the archive has a gap, though the voter had every entry: %+v", spans)
	}
}
