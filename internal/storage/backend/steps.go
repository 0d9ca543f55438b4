package backend

import "github.com/swapline/swapline/internal/storage/vfs"

// The disk steps of this package, each activity's in the order that it takes them.
// Package btree has those of a commit.
const (
	stepOpenMkdir   vfs.Step = "open.mkdir"
	stepOpenCreate  vfs.Step = "open.create"
	stepOpenRename  vfs.Step = "open.rename"
	stepOpenSyncDir vfs.Step = "open.syncdir"
	stepOpenRemove  vfs.Step = "open.remove"

	stepConvertCreate vfs.Step = "convert.create"

	stepStageCreate    vfs.Step = "stage.create"
	stepStageWrite     vfs.Step = "stage.write"
	stepStageWriteBack vfs.Step = "stage.writeback"
	stepStageExtend    vfs.Step = "stage.extend"
	stepStageSync      vfs.Step = "stage.sync"

	stepInstallRename  vfs.Step = "install.rename"
	stepInstallSyncDir vfs.Step = "install.syncdir"

	stepEraseCreate  vfs.Step = "erase.create"
	stepEraseSyncDir vfs.Step = "erase.syncdir"
	stepEraseRemove  vfs.Step = "erase.remove"

	stepRetireRemove   vfs.Step = "retire.remove"
	stepRetireTruncate vfs.Step = "retire.truncate"
)
