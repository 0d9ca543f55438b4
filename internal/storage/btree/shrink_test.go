package btree

import (
	"slices"
	"testing"
)

// Every second record is deleted, and leaves a hole that the last one does not fit.
func TestFileShrinksBehindRecordsThatFitNoHole(t *testing.T) {
	t.Parallel()
	const small, large = 1_000_000, 1_400_000
	for name, c := range map[string]struct {
		pairs, kept int
		purge       bool
	}{
		"one large record, by itself":   {70, small, false},
		"one large record, in a purge":  {20, small, true},
		"all records large, by itself":  {70, large, false},
		"all records large, in a purge": {40, large, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.device.data = slices.Grow(f.device.data, (c.pairs+20)*(small+large))
			var doomed []ID
			data := make([]byte, large)
			for range c.pairs {
				doomed = append(doomed, f.add(data[:small]))
				f.add(data[:c.kept])
			}
			f.add(data)
			f.commit()
			for _, id := range doomed {
				f.records[id] = nil
			}
			f.commit()
			f.commit()
			if c.purge {
				f.file.Purge()
			}
			f.cleanFully()
			if u := f.last.Usage(); u.File > u.Live+u.Live/8 {
				t.Errorf("%d bytes in use take a file of %d", u.Live, u.File)
			}
			f.check()
		})
	}
}

func TestSmallFileShrinksOnceItIsMostlyEmpty(t *testing.T) {
	for name, kept := range map[string]int{"start": 0, "middle": 5, "end": 9} {
		t.Run(name, func(t *testing.T) {
			o := newOverwriter(t, 20)
			for i, id := range o.ids {
				if i*10/len(o.ids) != kept {
					o.records[id] = nil
				}
			}
			o.commit()
			o.cleanFully()
			if size := len(o.device.data); size > 5<<20 {
				t.Errorf("2 MiB of records take %d MiB", size>>20)
			}
			o.check()
		})
	}
}
