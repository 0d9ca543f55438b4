package btree

// Seal marks the last commit of a file that no writer has open. The mark lasts until
// the next Settle, which in earlier releases clears it too. What it means is the caller's to say.
func Seal(device Device) error {
	r, found, err := readRoot(device)
	if err != nil {
		return err
	}
	r.Sealed = true
	return writeRoots(device, r, found, stepSealRoot, stepSealSync)
}

// Sealed reports whether the file was opened at a commit that [Seal] had marked.
func (s *Snapshot) Sealed() bool { return s.root.Sealed }
