package difference

// MostRatio bounds how many bytes of a value one byte of its difference stands for.
//
// Quotas, logs and backups go by the bytes that are stored, but audits, replays, exports and watchers work on whole
// values. With no bound, 50 bytes could stand for 64 KiB. With this one, a stored byte is about as much work as in a
// small record, and a difference still saves 97% of its value.
const MostRatio = 32

// Bounded reports whether the runs leave enough of a value of this length to its difference.
func (runs Runs) Bounded(length int) bool { return length-runs.Bytes() >= length/MostRatio }

// Bound cuts off the end of runs that are not Bounded. It cuts a little more, so that they stay so for later values
// that are a few bytes shorter.
func (runs Runs) Bound(length int) Runs {
	const slack = 16
	if runs.Bounded(length) {
		return runs
	}
	room := length - length/MostRatio - slack
	for i := range runs {
		if room < leastLasting {
			return runs[:i]
		}
		runs[i].Length = min(runs[i].Length, room)
		room -= runs[i].Length
	}
	return runs
}
