//go:build faults

package scenarios

import (
	"errors"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/node/datadir"
)

// revertPastARestore restores a sole voter, has the reader follow it, and takes the voter back to before that.
// It returns an error unless the voter then refuses clients.
func (s *stage) revertPastARestore(voter *node) (fault error) {
	reader := s.addOutpost()
	disk := s.picture(voter)
	s.restore(voter, s.saveBackup(voter))
	s.run(voter)
	s.put(voter, "saved", "after the restore")
	s.expect("saved", "after the restore", reader)
	s.converged(voter, reader)
	s.awaitIdentity(reader, func(id datadir.Identity) bool { return !id.Met.At.IsZero() })
	s.must(reader.Terminate(s.within(patience)))
	voter.Kill()
	s.must(disk.RollBack())
	s.run(voter)
	s.expect("saved", "yes", voter)

	s.run(reader)
	s.eventually("the voter or the reader yields", func() error {
		switch {
		case strings.Contains(voter.LatestLog(), "refusing clients"):
		case strings.Contains(reader.LatestLog(), "setting it aside"):
			fault = errors.New("the reader gave up its writes, and the voter serves without them")
		default:
			return errors.New("the voter serves without the reader's writes")
		}
		return nil
	})
	return fault
}

// Promises: fork-8.
func TestVotersThatAreRevertedToBeforeARestoreRefuseClients(t *testing.T) {
	s := start(t, 1)
	s.must(s.revertPastARestore(s.Node(0)))
	s.serveNothing(s.Node(0))
}

func TestVotersThatAreRevertedToAnEarlierRestoreRefuseClients(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	s.put(voter, "saved", "first")
	s.restore(voter, s.saveBackup(voter))
	s.run(voter)
	knownbug.Fails(t, s.revertPastARestore(voter))
}
