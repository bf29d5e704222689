package backup

import (
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/mend/mendtest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
)

func TestOneFaultyFeedersForgeryIsNamedBesideASoundKeepersCopy(t *testing.T) {
	m := newMarket(t)
	data, sound := m.settle(1), t.TempDir()
	get(m.backUp(sound, data))
	compare := func(dir string) error {
		b := get(Open(dir))
		defer b.Close()
		return b.Compare(t.Context(), data)
	}
	get(0, compare(sound))
	for _, forgery := range []mendtest.Forgery{mendtest.Verdicts, mendtest.Facts, mendtest.Scores, mendtest.Ending} {
		dir := copyOf(t, sound)
		get(0, forgery.Apply(get(disk.OS(filepath.Join(dir, setup.ArchiveFolder))), 1))
		wantError(t, pathOf(dir, archive.File{Epoch: 1, Part: forgery.Part}), compare(dir))
	}
}
