package raftlog

import "github.com/swapline/swapline/internal/storage/vfs"

// Writing a batch.
const (
	stepWrite     vfs.Step = "log.write"
	stepWriteBack vfs.Step = "log.writeback" // of a large batch that gives way
	stepSync      vfs.Step = "log.sync"
	stepMark      vfs.Step = "log.mark"
	stepMarkSync  vfs.Step = "log.mark.sync"
	stepCut       vfs.Step = "log.cut" // erases a batch that is torn or did not fit
	stepCutEnd    vfs.Step = "log.cut.sync"
)

// Preparing a segment.
const (
	stepSegmentCreate  vfs.Step = "log.segment.create"
	stepSegmentHeader  vfs.Step = "log.segment.header"
	stepSegmentFill    vfs.Step = "log.segment.fill"
	stepSegmentSync    vfs.Step = "log.segment.sync"
	stepSegmentRename  vfs.Step = "log.segment.rename"
	stepSegmentSyncDir vfs.Step = "log.segment.syncdir"
	stepSegmentDiscard vfs.Step = "log.segment.discard"
)

// Freeing segments.
const (
	stepTrimMark   vfs.Step = "log.trim.mark"
	stepTrimSync   vfs.Step = "log.trim.sync"
	stepTrimRemove vfs.Step = "log.trim.remove"
	stepTrimKeep   vfs.Step = "log.trim.keep" // sets a file aside to be used again
)

const stepSummary vfs.Step = "log.summary"

// Opening and closing.
const (
	stepMkdir       vfs.Step = "log.open.mkdir"
	stepMarksCreate vfs.Step = "log.open.marks"
	stepOpenRemove  vfs.Step = "log.open.remove"
	stepOpenRewrite vfs.Step = "log.open.rewrite"
	stepOpenSync    vfs.Step = "log.open.sync"
	stepOpenSyncDir vfs.Step = "log.open.syncdir"
	stepMarksClose  vfs.Step = "log.close"
)
