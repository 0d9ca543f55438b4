package config

import (
	"strings"
	"testing"
)

func TestAVariableFromAFileWithWindowsLineEndsIsRefused(t *testing.T) {
	for _, variable := range []string{"ETCD_DATA_DIR", "SWAPLINE_NAME"} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, "a\r")
			if _, _, err := parse(t, "", ""); err == nil || !strings.Contains(err.Error(), variable+": the value ends in a carriage return") {
				t.Errorf("got %v", err)
			}
		})
	}
}
