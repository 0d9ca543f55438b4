package main

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestAURLIsRefusedInPlaceOfAPath(t *testing.T) {
	const readReplica = "serve --check --follow http://127.0.0.1:1 "
	for _, arguments := range []string{
		readReplica + "--archive s3://bucket/x",
		readReplica + "--archive gs:/bucket/x",
		readReplica + "--archive file:///x",
		readReplica + "--data-dir s3://bucket/x",
		"serve --check --counter-dir nfs://host/x",
		"serve --check --snapshot s3://bucket/x",
		"snapshot status s3://bucket/x",
		"snapshot restore s3://bucket/x --until 5",
		"snapshot export s3://bucket/x target",
		"snapshot export source s3://bucket/x",
	} {
		binary := clustertest.Binary(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		command := exec.CommandContext(ctx, binary, strings.Fields(arguments)...)
		command.Dir = t.TempDir()
		output, err := command.CombinedOutput()
		cancel()
		if err == nil || !strings.Contains(string(output), "is a URL") {
			t.Errorf("%s: %v: %.200s", arguments, err, output)
		}
		left, _ := os.ReadDir(command.Dir)
		if strings.HasPrefix(arguments, "snapshot restore") { // which marks its data directory, whatever fails
			left = slices.DeleteFunc(left, func(e os.DirEntry) bool { return e.Name() == "default.swapline" })
		}
		if len(left) > 0 {
			t.Errorf("%s: it left %v", arguments, left)
		}
	}
}
