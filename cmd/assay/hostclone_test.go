package main

import (
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/setup/keys"
)

func TestOnlyANewKeyClearsAFoldersMarkers(t *testing.T) {
	for _, keyDeleted := range []bool{false, true} {
		dir, _ := initHost(t)
		markers := []string{filepath.Join(dir, "leaving"), filepath.Join(dir, "limited"), filepath.Join(dir, "leaving-0123456789abcdef")}
		for _, marker := range markers {
			noError(t, os.WriteFile(marker, nil, 0o600))
		}
		if keyDeleted {
			noError(t, os.Remove(filepath.Join(dir, keys.HostFile)))
		}
		_, err := outputOf(hostCommand(), "init", "--dir", dir)
		noError(t, err)
		for _, marker := range markers {
			if _, err := os.Stat(marker); os.IsNotExist(err) != keyDeleted {
				t.Errorf("with the key deleted: %t, %s gives %v", keyDeleted, marker, err)
			}
		}
	}
}
