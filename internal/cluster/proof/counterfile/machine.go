package counterfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// machine is what the choice of places depends on.
type machine struct {
	boot bootID
	// noBoot says why the boot is unknown. A counter could then not tell that it had been through a power cut.
	noBoot error
	// runtimeDir is the directory that a service manager has given this process, if any.
	runtimeDir string
	// shared are the directories that any machine may have. The first group with a usable one is taken.
	shared [][]string
	// lasting are directories on the root disk that outlast a reboot. The first usable one is taken.
	lasting []string
}

func thisMachine() machine {
	// Only root can use /run, which in a container outlasts a restart. Of the other two, a
	// container's restart empties the first, and that of a service with a private /tmp the second.
	m := machine{shared: [][]string{{"/run"}, {"/dev/shm", "/tmp"}}}
	m.runtimeDir, _, _ = strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	// Only root can use the first. A service has neither for long, but may be given a directory for its state.
	m.lasting = []string{"/var/lib", "/var/tmp"}
	if given := filepath.SplitList(os.Getenv("STATE_DIRECTORY")); len(given) > 0 {
		m.lasting = given[len(given)-1:] // the first usually has the data
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err == nil && copy(m.boot[:], boot) < len(m.boot) {
		err = errors.New("the kernel gives no boot ID")
	}
	m.noBoot = err
	return m
}

// runtimePlaces returns the best places that last for this boot, or why there are none.
func (m machine) runtimePlaces(logDir string) ([]*place, error) {
	if m.noBoot != nil {
		return nil, m.noBoot
	}
	var reasons []string
	for _, group := range slices.Concat([][]string{{m.runtimeDir}}, m.shared) {
		var places []*place
		for _, parent := range group {
			if parent == "" {
				continue
			}
			if parent != m.runtimeDir && sameVolume(parent, logDir) {
				reasons = append(reasons, parent+" is on the data's volume")
			} else if err := claim(ownDir(parent)); err != nil {
				reasons = append(reasons, err.Error())
			} else {
				places = append(places, &place{dir: ownDir(parent)})
			}
		}
		if len(places) > 0 {
			return places, nil
		}
	}
	return nil, errors.New(strings.Join(reasons, "; "))
}

// rootCopy returns the best place that outlasts a reboot, or nil if there is none off the volume of logDir.
func (m machine) rootCopy(logDir string) *rootCopy {
	for _, dir := range m.rootDirs() {
		if !sameVolume(dir, logDir) && claim(dir) == nil {
			return newRootCopy(dir)
		}
	}
	return nil
}

// runtimeDirs returns every directory that runtimePlaces may choose.
func (m machine) runtimeDirs() []string {
	return ownDirs(slices.Concat([]string{m.runtimeDir}, slices.Concat(m.shared...)))
}

// rootDirs returns every directory that rootCopy may choose, the best first.
func (m machine) rootDirs() []string { return ownDirs(m.lasting) }

func ownDirs(parents []string) (dirs []string) {
	for _, parent := range parents {
		if parent != "" {
			dirs = append(dirs, ownDir(parent))
		}
	}
	return dirs
}

// ownDir names this user's directory in one that others may share.
func ownDir(parent string) string {
	return filepath.Join(parent, fmt.Sprintf("swapline-%d", os.Geteuid()))
}

// claim makes a directory if need be, and checks it.
func claim(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return checkOwn(dir)
}

// checkOwn checks that only this user can change what is in a directory.
// A planted counter could pass a reverted disk, or have a sound one set aside.
func checkOwn(dir string) error {
	info, err := os.Lstat(dir)
	switch {
	case err != nil:
		return err
	case !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid():
		return fmt.Errorf("%s is not a directory of this user's", dir)
	case info.Mode().Perm()&0o002 != 0: // Kubernetes opens a volume to the pod's own group
		return fmt.Errorf("any user may write to %s", dir)
	}
	return nil
}

// sameVolume reports whether two paths are on one file system, or will be once they exist.
func sameVolume(a, b string) bool { return device(a) == device(b) }

func device(path string) uint64 {
	var stat syscall.Stat_t
	for syscall.Stat(path, &stat) != nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	return stat.Dev
}

// sweep deletes the oldest counters of a directory that has too many, as members
// that are gone leave theirs behind. It spares one path, and those that are in use.
func sweep(dir, spared string) {
	entries, _ := os.ReadDir(dir) // sweeping is optional
	if len(entries) <= keptFiles {
		return
	}
	var files []fs.FileInfo
	for _, e := range entries {
		info, err := e.Info()
		if err == nil && slices.Contains([]string{suffix, volumeSuffix, voteSuffix}, filepath.Ext(e.Name())) {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, f := range files[min(keptFiles, len(files)):] {
		if path := filepath.Join(dir, f.Name()); path != spared && time.Since(f.ModTime()) > unusedAfter {
			_ = os.Remove(path)
		}
	}
}
