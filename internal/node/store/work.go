package store

// An entry of a few bytes can write megabytes: a put that keeps its key's value, or a step of a large deletion.
// A replica that was away would replay those for far longer than a file takes. So the log is also trimmed by what its
// entries have written. That is counted in memory, and begins again at a start.

// workSteps is in how many steps the kept entries are turned over.
const workSteps = 16

// A workMark has the bytes that had been written once an entry was applied.
type workMark struct {
	index   uint64
	written int64
}

// workMarks are in order.
type workMarks []workMark

// keepFrom notes the newest mark. It returns an index after which at least so many bytes have been written, or zero.
func (w *workMarks) keepFrom(now workMark, bytes int64) uint64 {
	marks := *w
	if len(marks) == 0 || now.written-marks[len(marks)-1].written >= bytes/workSteps {
		marks = append(marks, now)
	}
	for len(marks) > 1 && now.written-marks[1].written >= bytes {
		marks = marks[1:]
	}
	*w = marks
	if now.written-marks[0].written < bytes {
		return 0
	}
	return marks[0].index
}
