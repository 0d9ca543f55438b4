package counterfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"github.com/swapline/swapline/internal/cluster/proof"
)

// bootID is the kernel's random name for one boot, as text.
type bootID [36]byte

// noBoot is the name of none.
var noBoot = bootID{'-'}

// record is the whole of a file. No write waits for a sync, so the value is exact only during the boot that wrote it.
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

// encode returns a file's content.
func (r record) encode() []byte {
	data := binary.NativeEndian.AppendUint64(nil, pack(r.value))
	return append(append(data, r.boot[:]...), noteLine(r.note)...)
}

func decodeRecord(data []byte) (_ record, ok bool) {
	const noteAt = wordSize + len(bootID{})
	if len(data) < noteAt {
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

// errNoRecord means that a directory has no counter to believe.
var errNoRecord = errors.New("no counter")

// readRecordIn fails with errNoRecord, or else because the system cannot read a counter that may be there.
// A file that cannot be written has missed writes, so its record is of no boot.
func readRecordIn(dir string, key proof.Key) (record, error) {
	if err := checkOwn(dir); err != nil {
		if _, bySystem := errors.AsType[syscall.Errno](err); bySystem && !errors.Is(err, fs.ErrNotExist) {
			return record{}, err
		}
		return record{}, errNoRecord
	}
	f, err := os.OpenFile(counterPath(dir, key), os.O_RDWR, 0)
	writable := err == nil
	if !writable {
		f, err = os.Open(counterPath(dir, key))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return record{}, errNoRecord
	} else if err != nil {
		return record{}, err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		return record{}, err
	}
	r, ok := decodeRecord(data)
	if !ok {
		return record{}, errNoRecord
	}
	if !writable {
		r.boot = noBoot
	}
	return r, nil
}
