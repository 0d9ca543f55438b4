package replica

import (
	"github.com/swapline/swapline/internal/migrate"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
)

// A mirrorFile is a [write.File] that keeps out of the log what a migration leaves to etcd.
type mirrorFile struct {
	write.StoreFile
	migration func() *migrate.Router
}

func (f mirrorFile) Weigh(command state.Command) (size int, err error) {
	if size, err = f.StoreFile.Weigh(command); err != nil {
		return size, err
	}
	return size, f.migration().Admit(command)
}
