package backend

import "github.com/swapline/swapline/internal/disk"

// The disk steps of this package, each activity's in the order that it takes them.
const (
	stepOpenMkdir   disk.Step = "open.mkdir"
	stepOpenCreate  disk.Step = "open.create"
	stepOpenRename  disk.Step = "open.rename"
	stepOpenSync    disk.Step = "open.sync"
	stepOpenSyncDir disk.Step = "open.syncdir"
	stepOpenRemove  disk.Step = "open.remove"

	stepFlushCommit disk.Step = "flush.commit"

	stepStageCreate    disk.Step = "stage.create"
	stepStageWrite     disk.Step = "stage.write"
	stepStageWriteBack disk.Step = "stage.writeback"
	stepStageExtend    disk.Step = "stage.extend"
	stepStageSync      disk.Step = "stage.sync"

	stepInstallRename  disk.Step = "install.rename"
	stepInstallSyncDir disk.Step = "install.syncdir"

	stepDefragCreate  disk.Step = "defrag.create"
	stepDefragWrite   disk.Step = "defrag.write"
	stepDefragSync    disk.Step = "defrag.sync"
	stepDefragRename  disk.Step = "defrag.rename"
	stepDefragSyncDir disk.Step = "defrag.syncdir"

	stepRetireRemove   disk.Step = "retire.remove"
	stepRetireTruncate disk.Step = "retire.truncate"
)
