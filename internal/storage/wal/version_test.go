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
		later := bytes.Replace(must(disk.ReadFile(d, name)), []byte("assay/1/"), []byte("assay/2/"), 1)
		check(t, disk.WriteFile(d, name, later))
		_, err := Open(d, small)
		if other, ok := errors.AsType[*disk.VersionError](err); !ok || other.Found != 2 || other.Path != d.Path(name) {
			t.Errorf("%s: got %v", name, err)
		}
		if !bytes.Equal(must(disk.ReadFile(d, name)), later) {
			t.Errorf("%s was changed", name)
		}
	}
}
