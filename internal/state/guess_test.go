package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/state/auth"
)

// The guesser uses only the token, and what the file holds.
func TestBackupAndATokenConfirmNoPasswordWithoutBcrypt(t *testing.T) {
	n := withAlice(newUpgradedNode(t))
	claim := n.forge("alice", forSession)
	command, tokenAt := OpenSession(auth.ClockReading{}, claim, n.prove(claim, "right"), time.Hour)
	token := tokenAt(n.applyCommand(command, true).Index)
	n.expectToken(token, nil)
	confirms := func(guess string) bool { return n.prove(auth.ClaimIn(token), guess) == auth.ProofIn(token) }
	var fault error
	if confirms("right") && !confirms("wrong") {
		fault = fmt.Errorf("one HMAC tells whether a guess gives the proof %s", auth.ProofIn(token))
	}
	knownbug.Fails(t, fault)
}
