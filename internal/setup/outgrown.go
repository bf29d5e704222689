package setup

import (
	"cmp"
	"errors"
	"io/fs"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// outgrownFile marks a data folder that must not be used again.
const outgrownFile = "outgrown"

// ErrOutgrown is why a keeper stops, and does not start, on a copy of its whole machine from before other keepers joined.
var ErrOutgrown = errors.New("this data folder is a copy from before other keepers joined, and may hold a record of its own; " +
	"move it aside and start again with the present network file, and the other keepers will refill this one")

// MarkOutgrown makes OpenData refuse a data folder from now on.
func MarkOutgrown(dir disk.FS) error {
	return disk.WriteFile(dir, outgrownFile, []byte(ErrOutgrown.Error()+"\n"))
}

func checkNotOutgrown(dir disk.FS) error {
	_, err := disk.ReadFile(dir, outgrownFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, ErrOutgrown)
}
