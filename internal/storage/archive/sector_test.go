package archive

import (
	"errors"
	"syscall"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
)

type badSector struct{}

func (badSector) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestABadSectorIsDamageToItsFile(t *testing.T) {
	f := File{1, Index}
	_, err := ReadTable(badSector{}, blockBytes, f, f.Name())
	if damage, ok := errors.AsType[*disk.CorruptError](err); !ok || damage.Path != f.Name() {
		t.Errorf("got %v", err)
	}
}
