package datadir

// An operator chooses a history with the same request that ends a wait for absent voters, since the
// chosen side may need both. That request lists the histories which the operator has been shown.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

var (
	errNoChoice = errors.New("no choice has been committed. That takes a running voter whose history has a majority: " +
		"`swapline status` says what is missing. To keep a history that has none, use `swapline accept`")
	// ErrAnotherHistory means that the choice is made, and that the replica has learned of a history which it did not
	// name.
	ErrAnotherHistory = errors.New("the replica still refuses clients, since yet another history has appeared: " +
		"run the command again to give that up too")
)

// Choose asks the voter that runs on a data directory to keep its history, and to give
// up the others among the shown marks. It returns once that replica has no open mark.
func Choose(ctx context.Context, dir string, shown []Mark) error {
	var names []epoch.Name
	for _, m := range shown {
		names = append(names, m.Name)
	}
	request, _ := json.Marshal(names) // numbers cannot fail
	wasShown := func(m Mark) bool { return slices.Contains(names, m.Name) }
	isForeign := func(m Mark) bool { return m.Foreign }
	for {
		id, err := LiveIn(dir).Identity()
		switch {
		case errors.Is(err, fs.ErrNotExist), err == nil && id.Cluster == 0:
			return errors.New("the replica has quarantined its disk, since another history was chosen first")
		case err != nil || len(id.Marks) == 0:
			return err
		case !slices.ContainsFunc(id.Marks, wasShown) && slices.ContainsFunc(id.Marks, isForeign):
			return ErrAnotherHistory
		case ctx.Err() != nil:
			return errNoChoice
		}
		path := filepath.Join(dir, fmt.Sprintf(resumeName, NewID()))
		if err := vfs.WriteFile("identity.write", path, request); err != nil {
			return err
		}
		wait.Sleep(ctx, resumeRenewal)
		if err := vfs.Remove("rejoin.drop", path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
}

// ChoiceRequests is [Dir.ResumeRequests] for requests of Choose's. Its function also returns the histories that
// were shown.
func (d *Dir) ChoiceRequests() (take func() (shown []epoch.Name, ok bool)) {
	old := d.resumeFiles()
	return func() (shown []epoch.Name, ok bool) {
		for _, path := range d.resumeFiles() {
			request, err := vfs.ReadFile(path)
			if err == nil && !slices.Contains(old, path) && json.Unmarshal(request, &shown) == nil {
				return shown, vfs.Remove("rejoin.drop", path) == nil
			}
		}
		return nil, false
	}
}
