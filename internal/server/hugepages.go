package server

import (
	"bytes"
	"context"
	"errors"
	"os"
	"runtime/debug"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/wait"
)

const (
	hugePage = 2 << 20
	// A replica is busy if it uses this share of a core.
	mergeShare = 0.5
	// advisedPiece is the most that adviseGrowth may touch: Go clears all of an allocation if any part was used before.
	advisedPiece = 32 << 20
)

// hugePagesOnRequest reports whether the kernel gives them only to memory that asks.
func hugePagesOnRequest() bool {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return bytes.Contains(setting, []byte("[madvise]"))
}

// adviseGrowth has the next bytes by which the heap grows come in huge pages. It takes no memory yet,
// but costs a collection. Go forgets any advice when it maps more of its heap, so it is made to map that much now.
func adviseGrowth(bytes int64) {
	// Go dies if it cannot map them, as under strict overcommit.
	trial, err := unix.Mmap(-1, 0, 2*int(bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	pieces := make([][]byte, bytes/advisedPiece)
	for i := range pieces {
		pieces[i] = make([]byte, advisedPiece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // without it, the pages are merged later
	}
	clear(pieces)
	debug.FreeOSMemory()
}

// useHugePages merges a busy replica's memory into huge pages until ctx ends, where the kernel
// gives them only on request. That spares most walks of the page tables: see journal/decisions/load/huge-pages.md.
func useHugePages(ctx context.Context) {
	if !hugePagesOnRequest() {
		return
	}
	for used, wasBusy := cores.ProcessTime(), false; wait.Beat(ctx, mergePeriod); {
		before := used
		used = cores.ProcessTime()
		busy := float64(used-before) > mergeShare*float64(mergePeriod)
		if busy && wasBusy && mergeResident(ctx) != nil { // a burst would be over before the merges had paid
			return
		}
		wasBusy = busy
	}
}

// mergeResident merges each huge page's worth of anonymous memory that is all resident, so the process takes no more than before.
func mergeResident(ctx context.Context) error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	mappings, err := self.ProcMaps()
	resident := make([]byte, hugePage/os.Getpagesize())
	for _, m := range mappings {
		if m.Inode != 0 || !m.Perms.Write {
			continue
		}
		for at := (m.StartAddr + hugePage - 1) &^ (hugePage - 1); at+hugePage <= m.EndAddr; at += hugePage {
			if _, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&resident[0]))); errno != 0 || bytes.IndexByte(resident, 0) >= 0 {
				continue
			}
			if cores.Pressed() {
				return nil
			}
			began := time.Now()
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE); errors.Is(errno, unix.ENOMEM) {
				return nil // the machine has none to spare just now
			}
			if took := time.Since(began); took > mergeCopies && !wait.Sleep(ctx, min(mergeRest*took, mergePeriod)) {
				return ctx.Err()
			}
		}
	}
	return err
}
