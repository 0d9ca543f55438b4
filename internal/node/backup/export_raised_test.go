package backup

import (
	"bytes"
	"testing"

	"go.etcd.io/bbolt"
)

// etcdutl's --bump-revision counts from the last entry.
func TestAnExportEndsWithAnEntryAtARaisedRevision(t *testing.T) {
	raised := restore(t, saved(t, sample(t, "swapline-3")), Options{BumpRevision: 1000})
	path, want := exported(t, saved(t, raised.backup())), raised.Mark().Revision
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	check(t, err)
	defer db.Close()
	check(t, db.View(func(tx *bbolt.Tx) error {
		if last, _ := tx.Bucket([]byte("key")).Cursor().Last(); !bytes.Equal(last, revisionKey(want, 0)) {
			t.Errorf("the last entry is %x, want revision %x", last, want)
		}
		return nil
	}))
	if got := restore(t, path, Options{KeepRevision: true}).Mark().Revision; got != want {
		t.Errorf("it imports at revision %d, want %d", got, want)
	}
}
