package server

import (
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func hugeKilobytes(t *testing.T) int {
	t.Helper()
	sums, err := os.ReadFile("/proc/self/smaps_rollup")
	if err != nil {
		t.Skip(err)
	}
	count, _ := strconv.Atoi(string(regexp.MustCompile(`AnonHugePages: *(\d+)`).FindSubmatch(sums)[1]))
	return count
}

func TestOnlyResidentMemoryIsMergedIntoHugePages(t *testing.T) {
	if !hugePagesOnRequest() {
		t.Skip("the kernel decides by itself")
	}
	const size = 16 * hugePage
	touched := func(stride int) []byte {
		memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Munmap(memory) })
		for i := 0; i < size; i += stride {
			memory[i] = 1
		}
		return memory
	}
	page := os.Getpagesize()
	if err := unix.Madvise(touched(page), unix.MADV_COLLAPSE); err != nil {
		t.Skip("the kernel merges nothing: ", err)
	}
	_, sparse, before := touched(page), touched(2*page), hugeKilobytes(t)
	if err := mergeResident(t.Context()); err != nil {
		t.Fatal(err)
	}
	if gained := (hugeKilobytes(t) - before) << 10; gained < size/2 {
		t.Errorf("%d bytes were merged, of %d", gained, size)
	}
	resident := make([]byte, size/page)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&sparse[0])), size, uintptr(unsafe.Pointer(&resident[0]))); errno != 0 {
		t.Fatal(errno)
	}
	if count := len(slices.DeleteFunc(resident, func(in byte) bool { return in == 0 })); count > size/page/2 {
		t.Errorf("%d pages are resident, of which %d were touched", count, size/page/2)
	}
}

func TestTheHeapGrowsIntoMemoryThatAsksForHugePages(t *testing.T) {
	if !hugePagesOnRequest() {
		t.Skip("the kernel decides by itself")
	}
	const size = 8 * advisedPiece
	before := heldMemory()
	adviseGrowth(size)
	if taken := heldMemory() - before; taken > size/2 {
		t.Errorf("the advice took %d bytes", taken)
	}
	grown := make([]byte, advisedPiece)
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Skip(err)
	}
	middle := uint64(uintptr(unsafe.Pointer(&grown[len(grown)/2])))
	mapping := regexp.MustCompile(`(?ms)^([0-9a-f]+)-([0-9a-f]+) .*?^VmFlags:([^\n]*)`)
	for _, m := range mapping.FindAllStringSubmatch(string(mappings), -1) {
		from, _ := strconv.ParseUint(m[1], 16, 64)
		to, _ := strconv.ParseUint(m[2], 16, 64)
		if from <= middle && middle < to && strings.Contains(m[3], " hg") {
			return
		}
	}
	t.Error("a new allocation is in memory that has not asked")
}
