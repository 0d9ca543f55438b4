package host

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const placesName = "places.json"

// places is what every layout so far has put on one host.
type places struct {
	// Ports maps each port to the cluster that it has served.
	Ports  map[int]int `json:"ports"`
	Voters []string    `json:"voters"`
}

// holdPlaces records this host's places in the layout. It refuses a layout that
// would answer a client from another cluster, or start a voter without its disk.
func (s Share) holdPlaces(all []Replica) error {
	path, held := filepath.Join(s.Dir, placesName), places{Ports: map[int]int{}}
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &held)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	for _, r := range all {
		if err := held.take(r, r.Host == s.Index); err != nil {
			return fmt.Errorf("%w: start with the earlier --hosts, --index, --clusters, --read-replicas and --base-port. "+
				"To change them anyway, give every client its new URL first, and delete %s", err, path)
		}
	}
	if data, err = json.Marshal(held); err != nil {
		return err
	}
	return vfs.WriteFile("identity.write", path, append(data, '\n'))
}

func (p *places) take(r Replica, here bool) error {
	switch wasHere := slices.Contains(p.Voters, r.Name); {
	case !here && wasHere:
		return fmt.Errorf("this layout moves the voter %s to another host, without its disk", r.Name)
	case !here:
		return nil
	case !wasHere && !r.ReadReplica:
		p.Voters = append(p.Voters, r.Name)
	}
	for _, port := range []int{r.port, r.port + 1} {
		if cluster, used := p.Ports[port]; used && cluster != r.Cluster {
			return fmt.Errorf("port %d has served cluster %d, and this layout gives it to %s", port, cluster, r.Name)
		}
		p.Ports[port] = r.Cluster
	}
	return nil
}
