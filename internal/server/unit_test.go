package server

import (
	"os"
	"strings"
	"testing"
)

func TestSystemdNeverGivesUpRestartingAReplica(t *testing.T) {
	file, err := os.ReadFile("../../packaging/swapline.service")
	if err != nil {
		t.Fatal(err)
	}
	unit, service, _ := strings.Cut(string(file), "[Service]") // systemd ignores a setting in the wrong section
	if !strings.Contains(unit, "\nStartLimitIntervalSec=0\n") || !strings.Contains(service, "\nRestart=always\n") {
		t.Error("a replica that exits at each start for a few seconds would stay down")
	}
}
