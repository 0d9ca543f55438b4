package state

// The common entries are those that every file has, a partial one too: users, roles, sessions, and the cluster's own.

import (
	"bytes"
	"slices"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

var (
	commonBuckets = [...]backend.Bucket{schema.MetaBucket, schema.UserBucket, schema.RoleBucket, schema.SessionBucket}
	uncommonKeys  = [][]byte{
		schema.DigestKey, schema.JobKey, schema.JobCursorKey, schema.JobTalliesKey, schema.SweepKey, schema.PrefixesKey, schema.MilestoneKey, hiddenKey,
	}
)

// A CommonEntry is one of them. Its Value is nil if it has been deleted.
type CommonEntry struct {
	Bucket     backend.Bucket
	Key, Value []byte
}

func isCommon(b backend.Bucket, key []byte) bool {
	if b != schema.MetaBucket {
		return slices.Contains(commonBuckets[:], b)
	}
	return !schema.ClosedDigests.Holds(key) && !schema.ContenderCalls.Holds(key) && !schema.OldEpochs.Holds(key) &&
		!schema.Replies.Holds(key) &&
		!slices.ContainsFunc(uncommonKeys, func(other []byte) bool { return bytes.Equal(key, other) })
}

// CommonChanges returns the common entries that a batch has written.
func CommonChanges(b *backend.Batch) (changes []CommonEntry) {
	for _, bucket := range commonBuckets {
		for key, value := range b.Writes(bucket) {
			if isCommon(bucket, key) {
				changes = append(changes, CommonEntry{bucket, key, value})
			}
		}
	}
	return changes
}

func eachCommon(r backend.Reader, visit func(CommonEntry) error) error {
	for _, bucket := range commonBuckets {
		spans := []schema.Span{{}}
		if bucket == schema.MetaBucket { // the digests and the replies grow with the writes
			spans = []schema.Span{
				{To: schema.ClosedDigests.From},
				{From: schema.ClosedDigests.To, To: schema.Replies.From},
				{From: schema.Replies.To},
			}
		}
		for _, span := range spans {
			err := schema.Scan(r, bucket, span, func(key, value []byte) (bool, error) {
				if !isCommon(bucket, key) {
					return true, nil
				}
				return true, visit(CommonEntry{bucket, key, value})
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
