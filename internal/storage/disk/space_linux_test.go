package disk_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
)

func TestAFolderKnowsItsVolumesSpace(t *testing.T) {
	if space := must(must(disk.OS(t.TempDir())).Space()); space.Free == 0 || space.Free > space.Size {
		t.Errorf("the volume has %+v", space)
	}
}
