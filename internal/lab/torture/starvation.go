package torture

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

const (
	// starvedShare is the part of a delay that the machine must be seen to have caused, to be blamed for all of it.
	starvedShare = 5
	// clockTick is the unit of /proc/stat.
	clockTick = 10 * time.Millisecond
	// These count the fields of a processor's line in /proc/stat, and of /proc/PID/stat after the name.
	stolenField, majorFaultsField = 8, 9
)

// hardship is what the kernel has counted, so far, of the machine's holding a process up.
// A process that blocks, spins or is stopped adds nothing to it.
type hardship struct {
	queued      time.Duration   // its threads were ready to run, and had no processor
	stolen      []time.Duration // a virtual machine's host ran something else, for each processor
	majorFaults int64           // its own pages had to be read from the disk
}

// hardshipOf is zero for a process that cannot be looked at.
func hardshipOf(pid int) (h hardship) {
	if pid == 0 {
		return h
	}
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, thread := range threads {
		counts, _ := os.ReadFile(thread)
		h.queued += time.Duration(field(counts, 1))
	}
	process, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	h.majorFaults = field(process[bytes.LastIndexByte(process, ')')+1:], majorFaultsField)
	machine, _ := os.ReadFile("/proc/stat")
	for line := range bytes.Lines(machine) {
		if bytes.HasPrefix(line, []byte("cpu")) && !bytes.HasPrefix(line, []byte("cpu ")) {
			h.stolen = append(h.stolen, time.Duration(field(line, stolenField))*clockTick)
		}
	}
	return h
}

func field(line []byte, index int) (number int64) {
	if fields := bytes.Fields(line); index < len(fields) {
		number, _ = strconv.ParseInt(string(fields[index]), 10, 64)
	}
	return number
}

// explains reports whether what was added since before accounts for a delay.
func (h hardship) explains(delay time.Duration, before hardship) bool {
	var stolen time.Duration
	for i := range min(len(h.stolen), len(before.stolen)) {
		stolen = max(stolen, h.stolen[i]-before.stolen[i])
	}
	return h.majorFaults > before.majorFaults || h.queued-before.queued+stolen >= delay/starvedShare
}
