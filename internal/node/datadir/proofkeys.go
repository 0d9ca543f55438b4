package datadir

import (
	"path/filepath"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const proofKeysName = "proof-keys"

func (d Disk) proofKeysPath() string { return filepath.Join(string(d), proofKeysName) }

// ProofKeys returns what SaveProofKeys was last given.
func (d Disk) ProofKeys() ([]byte, error) { return vfs.ReadFile(d.proofKeysPath()) }

// SaveProofKeys stores the keys of tokens' proofs beside the identity, and in the same way. No backup has them.
func (d Disk) SaveProofKeys(keys []byte) error {
	return vfs.WriteFile("identity.write", d.proofKeysPath(), keys)
}
