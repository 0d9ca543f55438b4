package client

// A mirror's file is a checksum, a time, the first key of its range and a list as etcd's API gives it.
// It is only a copy, so one that is damaged or of another prefix is ignored.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/wait"
)

const (
	checksumBytes, timeBytes = 4, 8
	// savePause lies between two writes of the file.
	savePause = time.Second
)

func (m *Mirror) load(path string) (loaded bool) {
	stored, err := os.ReadFile(path)
	if err != nil || len(stored) < checksumBytes+timeBytes {
		return false
	}
	body := stored[checksumBytes:]
	key, keyBytes := protowire.ConsumeBytes(body[timeBytes:])
	if binary.BigEndian.Uint32(stored) != crc32.ChecksumIEEE(body) || !bytes.Equal(key, m.key) {
		return false
	}
	var list pb.RangeResponse
	if proto.Unmarshal(body[timeBytes+keyBytes:], &list) != nil {
		return false
	}
	current := time.Unix(0, int64(binary.BigEndian.Uint64(body)))
	if current.After(time.Now()) { // the clock was set back, so the age is unknown
		current = time.Unix(0, 0)
	}
	m.replace(&list, current)
	return true
}

// keepSaved saves for the last time once followed is closed, after which nothing changes.
func (m *Mirror) keepSaved(path string, followed <-chan struct{}) {
	for last := false; !last; wait.Sleep(m.life, savePause) {
		select {
		case <-m.unsaved:
		case <-followed:
			last = true
		}
		if err := m.save(path); err != nil {
			m.conn.pool.config.Logger.Warn("swapline: a mirror's file is out of date", "error", err)
			m.unsaved.Raise()
		}
	}
}

func (m *Mirror) save(path string) error {
	m.mu.Lock()
	header := &pb.ResponseHeader{ClusterId: m.cluster, Revision: m.revision}
	list, current := &pb.RangeResponse{Header: header, Kvs: slices.Collect(maps.Values(m.pairs))}, m.current
	m.mu.Unlock()
	stored := binary.BigEndian.AppendUint64(make([]byte, checksumBytes), uint64(current.UnixNano()))
	stored, err := proto.MarshalOptions{}.MarshalAppend(protowire.AppendBytes(stored, m.key), list)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(stored, crc32.ChecksumIEEE(stored[checksumBytes:]))
	if err := replaceFile(path, stored); err != nil {
		return fmt.Errorf("swapline: save %s: %w", path, err)
	}
	return nil
}

// replaceFile leaves the old contents or the new, whenever the machine stops.
func replaceFile(path string, contents []byte) error {
	draft, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(contents)
	if err := cmp.Or(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}
