//go:build !volume

package vfs

// onVolume does nothing in a release build; see volume.go.
type onVolume struct{}

func (*onVolume) opened(*kernelFile)        {}
func (*onVolume) wrote(int64, int)          {}
func (*onVolume) startWriteBack(_, _ int64) {}
func (*onVolume) awaitWriteBack(int64)      {}
func (*onVolume) sync()                     {}
