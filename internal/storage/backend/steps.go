package backend

import "github.com/swapline/swapline/internal/storage/vfs"

// The disk steps of this package, each activity's in the order that it takes them.
const (
	stepOpenMkdir   vfs.Step = "open.mkdir"
	stepOpenCreate  vfs.Step = "open.create"
	stepOpenRename  vfs.Step = "open.rename"
	stepOpenRewrite vfs.Step = "open.rewrite"
	stepOpenSync    vfs.Step = "open.sync"
	stepOpenSyncDir vfs.Step = "open.syncdir"
	stepOpenRemove  vfs.Step = "open.remove"
	stepOpenCheck   vfs.Step = "open.check"

	stepFlushCommit vfs.Step = "flush.commit"

	stepStageCreate    vfs.Step = "stage.create"
	stepStageWrite     vfs.Step = "stage.write"
	stepStageWriteBack vfs.Step = "stage.writeback"
	stepStageExtend    vfs.Step = "stage.extend"
	stepStageSync      vfs.Step = "stage.sync"

	stepInstallRename  vfs.Step = "install.rename"
	stepInstallSyncDir vfs.Step = "install.syncdir"

	stepDefragCreate  vfs.Step = "defrag.create"
	stepDefragWrite   vfs.Step = "defrag.write"
	stepDefragSync    vfs.Step = "defrag.sync"
	stepDefragRename  vfs.Step = "defrag.rename"
	stepDefragSyncDir vfs.Step = "defrag.syncdir"

	stepRetireRemove   vfs.Step = "retire.remove"
	stepRetireTruncate vfs.Step = "retire.truncate"
)
