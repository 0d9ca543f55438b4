package backup

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// The kinds of record in etcd's log that matter here.
const etcdEntryRecord, etcdChecksumRecord, etcdSnapshotRecord = 2, 4, 5

// An etcdLog finds what a member has in its log, and has not written to its storage file.
type etcdLog struct {
	// applied is the last index in that file, and alarmed is set if the file has a CORRUPT alarm.
	applied uint64
	alarmed bool
	// thawed is set from any other change of alarms, which can end its effect in etcd 3.5, until one is raised where none stood.
	thawed bool
	// raisedBy has the IDs of those that the log shows standing.
	raisedBy map[uint64]bool
	// mayHideThaw is set for an etcd 3.5 whose log lacks its start. Its alarm then proves nothing.
	mayHideThaw bool
	checksum    uint32
	// unwritten has the indexes past applied that may change keys, leases, users or roles.
	unwritten []uint64
}

func (f etcdFile) log() (*etcdLog, error) {
	l := &etcdLog{applied: f.number("meta", "consistent_index"), raisedBy: map[uint64]bool{}}
	l.mayHideThaw = f.version() == "" // until its first entry is found
	return l, each(f, "alarm", func(key []byte, alarm *pb.AlarmMember) error {
		err := proto.Unmarshal(key, alarm)
		l.alarmed = l.alarmed || alarm.Alarm == pb.AlarmType_CORRUPT
		return err
	})
}

func (l *etcdLog) read(dir string) error {
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	if files = slices.DeleteFunc(files, func(f os.DirEntry) bool { return filepath.Ext(f.Name()) != ".wal" }); len(files) == 0 {
		return fmt.Errorf("%s has no log: %w", dir, os.ErrNotExist)
	}
	for _, f := range files {
		content, err := os.ReadFile(filepath.Join(dir, f.Name()))
		if err != nil {
			return err
		} else if !l.readFrames(content) {
			return fmt.Errorf("%w: a record of %s is not whole", vfs.ErrDamaged, f.Name())
		}
	}
	return nil
}

// readFrames reports whether a file is well formed. A frame has its length in 7 bytes, and that of its padding in the next.
func (l *etcdLog) readFrames(rest []byte) bool {
	for len(rest) >= 8 {
		header := binary.LittleEndian.Uint64(rest)
		length, padding := header&(1<<56-1), header>>56&7
		if rest = rest[8:]; header == 0 {
			break
		} else if length+padding > uint64(len(rest)) || !l.readRecord(rest[:length]) {
			return false
		}
		rest = rest[length+padding:]
	}
	return !slices.ContainsFunc(rest, func(b byte) bool { return b != 0 })
}

func (l *etcdLog) readRecord(encoded []byte) bool {
	kind, checksum, data, ok := etcdFields(encoded)
	if kind == etcdChecksumRecord {
		l.checksum = uint32(checksum)
	}
	if l.checksum = crc32.Update(l.checksum, crc32.MakeTable(crc32.Castagnoli), data); !ok || l.checksum != uint32(checksum) {
		return false
	}
	switch kind {
	case etcdSnapshotRecord:
		index, _, _, ok := etcdFields(data)
		if index > l.applied { // it has come from the leader, and is yet to replace the file
			l.unwritten = append(l.unwritten, index)
		}
		return ok
	case etcdEntryRecord:
		var entry raftpb.Entry
		if proto.Unmarshal(data, &entry) != nil {
			return false
		}
		l.noteEntry(&entry)
	}
	return true
}

// etcdFields decodes a message of two numbers and some bytes, as both a record and its note of a snapshot are.
func etcdFields(rest []byte) (first, second uint64, third []byte, ok bool) {
	for len(rest) > 0 {
		number, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return 0, 0, nil, false
		}
		switch value := rest[protowire.SizeTag(number):length]; number {
		case 1:
			first, _ = protowire.ConsumeVarint(value)
		case 2:
			second, _ = protowire.ConsumeVarint(value)
		case 3:
			third, _ = protowire.ConsumeBytes(value)
		}
		rest = rest[length:]
	}
	return first, second, third, true
}

func (l *etcdLog) noteEntry(e *raftpb.Entry) {
	replaced, _ := slices.BinarySearch(l.unwritten, e.GetIndex()) // by a later leader
	l.unwritten = l.unwritten[:replaced]
	if e.GetIndex() == 1 {
		l.mayHideThaw = false
	}
	var request pb.InternalRaftRequest
	if e.GetType() != raftpb.EntryNormal || proto.Unmarshal(e.GetData(), &request) != nil { // or it is of etcd's v2 store
		return
	}
	switch a := request.Alarm; {
	case a.GetAction() == pb.AlarmRequest_GET:
	case a.Alarm != pb.AlarmType_CORRUPT:
		l.thawed = true
	case a.Action == pb.AlarmRequest_ACTIVATE:
		l.thawed = l.thawed && len(l.raisedBy) > 0
		l.raisedBy[a.MemberID] = true
	default:
		l.thawed = true
		delete(l.raisedBy, a.MemberID)
	}
	frozen := l.alarmed && !l.thawed && !l.mayHideThaw
	if e.GetIndex() > l.applied && (changesAccounts(&request) || !frozen && changesKeys(&request)) {
		l.unwritten = append(l.unwritten, e.GetIndex())
	}
}

func changesKeys(r *pb.InternalRaftRequest) bool {
	return r.Put != nil || r.DeleteRange != nil || r.Txn != nil || r.LeaseGrant != nil || r.LeaseRevoke != nil
}

func changesAccounts(r *pb.InternalRaftRequest) bool {
	return r.AuthEnable != nil || r.AuthDisable != nil ||
		r.AuthUserAdd != nil || r.AuthUserDelete != nil || r.AuthUserChangePassword != nil || r.AuthUserGrantRole != nil || r.AuthUserRevokeRole != nil ||
		r.AuthRoleAdd != nil || r.AuthRoleDelete != nil || r.AuthRoleGrantPermission != nil || r.AuthRoleRevokePermission != nil
}
