package counterfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// bootID is the kernel's random name for one boot, as text.
type bootID [36]byte

// record is the whole of a file. Writes are not synced, so the value is exact only during the boot that wrote it.
type record struct {
	value uint64
	boot  bootID
	// note is one line.
	note string
}

// The value shares one word with its checksum, so that no kill can part the two.
const wordSize, checksumBits = 8, 16

func pack(value uint64) uint64 {
	return value<<checksumBits | uint64(uint16(crc32.ChecksumIEEE(binary.LittleEndian.AppendUint64(nil, value))))
}

func noteLine(note string) string {
	if note == "" {
		return ""
	}
	return fmt.Sprintf("%x %s\n", crc32.ChecksumIEEE([]byte(note)), note)
}

func (r record) writeTo(f *os.File) error {
	_, err := f.WriteAt(slices.Concat(binary.NativeEndian.AppendUint64(nil, pack(r.value)), r.boot[:], []byte(noteLine(r.note))), 0)
	return err
}

func readRecord(f *os.File) (_ record, ok bool) {
	const noteAt = wordSize + len(bootID{})
	data, err := io.ReadAll(f)
	if err != nil || len(data) < noteAt {
		return record{}, false
	}
	word := binary.NativeEndian.Uint64(data)
	line, _, _ := strings.Cut(string(data[noteAt:]), "\n")
	_, note, _ := strings.Cut(line, " ")
	if word != pack(word>>checksumBits) || len(data) > noteAt && line+"\n" != noteLine(note) {
		return record{}, false
	}
	return record{word >> checksumBits, bootID(data[wordSize:]), note}, true
}

// mappedFile holds a record whose value is set without a system call.
type mappedFile struct {
	*os.File
	word []byte
}

func createMapped(path string, r record) (*mappedFile, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	m := &mappedFile{File: f}
	if err = r.writeTo(f); err == nil {
		m.word, err = syscall.Mmap(int(f.Fd()), 0, wordSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map %s: %w", path, err), f.Close())
	}
	return m, nil
}

// setValue fails if the file was cut short, or its device is full or broken.
func (m *mappedFile) setValue(value uint64) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("write %s: %v", m.Name(), fault)
		}
	}()
	atomic.StoreUint64((*uint64)(unsafe.Pointer(&m.word[0])), pack(value))
	return nil
}

func (m *mappedFile) close() error { return errors.Join(syscall.Munmap(m.word), m.Close()) }
