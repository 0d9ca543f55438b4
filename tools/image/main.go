// Image writes an OCI image layout for several platforms, and needs no container engine.
//
//	image DIR VERSION UNIX_TIME ARCH=LAYER.tar...
package main

import (
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

func main() {
	if len(os.Args) < 5 {
		log.Fatal("usage: image DIR VERSION UNIX_TIME ARCH=LAYER.tar...")
	}
	dir, version := os.Args[1], os.Args[2]
	created := v1.Time{Time: time.Unix(must(strconv.ParseInt(os.Args[3], 10, 64)), 0).UTC()}
	var platforms v1.ImageIndex = empty.Index
	for _, argument := range os.Args[4:] {
		arch, layer, _ := strings.Cut(argument, "=")
		platforms = mutate.AppendManifests(platforms, mutate.IndexAddendum{
			Add:        image(arch, layer, version, created),
			Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: arch}},
		})
	}
	named := layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": version})
	if err := must(layout.Write(dir, empty.Index)).AppendIndex(platforms, named); err != nil {
		log.Fatal(err)
	}
}

func image(arch, layer, version string, created v1.Time) v1.Image {
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	base = must(mutate.ConfigFile(base, &v1.ConfigFile{
		OS: "linux", Architecture: arch, Created: created, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/usr/local/bin/swapline"}, Cmd: []string{"serve"}, Env: []string{"PATH=/usr/local/bin"},
			User: "65532:65532", WorkingDir: "/var/lib/swapline",
			ExposedPorts: map[string]struct{}{"2379/tcp": {}, "2380/tcp": {}},
			Labels:       map[string]string{"org.opencontainers.image.title": "swapline", "org.opencontainers.image.version": version},
		},
	}))
	return must(mutate.Append(base, mutate.Addendum{
		Layer: must(tarball.LayerFromFile(layer, tarball.WithMediaType(types.OCILayer))), History: v1.History{Created: created},
	}))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
