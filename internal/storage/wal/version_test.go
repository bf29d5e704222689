package wal

import (
	"bytes"
	"errors"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
)

func TestAFileOfAnotherVersionIsNamedAndKept(t *testing.T) {
	whole, _ := populated(t)
	for _, name := range must(whole.List()) {
		d := whole.Clone()
		later := append([]byte("assay/4/"), must(disk.ReadFile(d, name))[len("assay/4/"):]...)
		check(t, disk.WriteFile(d, name, later))
		_, err := Open(d, small)
		if other, ok := errors.AsType[*disk.VersionError](err); !ok || other.Found != 4 || other.Path != d.Path(name) {
			t.Errorf("%s: got %v", name, err)
		}
		if !bytes.Equal(must(disk.ReadFile(d, name)), later) {
			t.Errorf("%s was changed", name)
		}
	}
}
