package archive

import (
	"errors"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

func TestAFileOfAnotherVersionIsNamedWhereverItIsRead(t *testing.T) {
	d, f := memdisk.New(), File{1, Index}
	check(t, disk.WriteFile(d, f.Name(), []byte("assay/12/laid out in another way")))
	a := must(Open(d))
	for _, err := range []error{a.Verify(f), must(Open(memdisk.New())).Copy(t.Context(), a.Source(), f)} {
		if other, ok := errors.AsType[*disk.VersionError](err); !ok || other.Found != 12 {
			t.Errorf("got %v", err)
		}
	}
}
