package datadir

import (
	"bytes"
	"errors"
	"os"
	"reflect"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// A replica heals from damage, but exits on the disk of a later release.
func TestNoFlippedBitMakesAnIdentityPassForALaterReleases(t *testing.T) {
	disk, saved := Disk(t.TempDir()), Identity{Member: 1, Cluster: 2, Version: compat.Newest}
	if err := disk.SaveIdentity(saved); err != nil {
		t.Fatal(err)
	}
	sound, err := os.ReadFile(disk.identityPath())
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(sound) {
		damaged := bytes.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(disk.identityPath(), damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := disk.Identity(); !errors.Is(err, vfs.ErrDamaged) && !reflect.DeepEqual(got, saved) {
			t.Errorf("%s gives %+v, %v", damaged, got, err)
		}
	}
}

func TestAnIdentityOfALaterReleaseIsNotTakenForDamage(t *testing.T) {
	disk := Disk(t.TempDir())
	if err := disk.SaveIdentity(Identity{Version: compat.Newest + 1}); err != nil {
		t.Fatal(err)
	}
	if _, err := disk.Identity(); !errors.Is(err, vfs.ErrVersion) {
		t.Errorf("it gives %v", err)
	}
}
