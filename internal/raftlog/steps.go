package raftlog

import "github.com/swapline/swapline/internal/disk"

// Writing a batch.
const (
	stepWrite  disk.Step = "log.write"
	stepSync   disk.Step = "log.sync"
	stepMark   disk.Step = "log.mark"
	stepCut    disk.Step = "log.cut" // erases a batch that is torn or did not fit
	stepCutEnd disk.Step = "log.cut.sync"
)

// Preparing a segment.
const (
	stepSegmentCreate  disk.Step = "log.segment.create"
	stepSegmentHeader  disk.Step = "log.segment.header"
	stepSegmentFill    disk.Step = "log.segment.fill"
	stepSegmentSync    disk.Step = "log.segment.sync"
	stepSegmentRename  disk.Step = "log.segment.rename"
	stepSegmentSyncDir disk.Step = "log.segment.syncdir"
	stepSegmentDiscard disk.Step = "log.segment.discard"
)

// Freeing segments.
const (
	stepTrimMark   disk.Step = "log.trim.mark"
	stepTrimSync   disk.Step = "log.trim.sync"
	stepTrimRemove disk.Step = "log.trim.remove"
)

// Opening and closing.
const (
	stepMkdir       disk.Step = "log.open.mkdir"
	stepMarksCreate disk.Step = "log.open.marks"
	stepOpenRemove  disk.Step = "log.open.remove"
	stepOpenRewrite disk.Step = "log.open.rewrite"
	stepOpenSync    disk.Step = "log.open.sync"
	stepOpenSyncDir disk.Step = "log.open.syncdir"
	stepMarksClose  disk.Step = "log.close"
)
