package main

import (
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/disk"
)

func TestABackupFailsWhileNoQuorumSaysHowFarTheRecordHasCome(t *testing.T) {
	t.Parallel()
	data, folder := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	var files disk.FS
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		if id == 1 && files != nil {
			config.Data = files
		}
	}})
	c.Stop(1)
	files, err := disk.OS(data)
	noError(t, err)
	c.Start(1)
	c.Leader()
	c.Play()
	expectOn(t, c, keeperCommand(), 0, "holds 1 settled", "backup", "--data", data, folder)

	// From keeper 1's machine, this looks just like being cut off.
	c.Stop(2)
	c.Stop(3)
	c.Until("keeper 1 has no quorum", func() bool { return !c.Client.Survey(t.Context(), statusTimeout).GetReady() })
	expectOn(t, c, keeperCommand(), exitUnavailable, "no keeper with a quorum", "backup", "--verify", "--data", data, folder)

	c.Stop(1)
	last := filepath.Join(t.TempDir(), "last")
	expectOn(t, c, keeperCommand(), exitUnavailable, "no keeper with a quorum", "backup", "--data", data, last)
	expectOn(t, c, exportCommand(), 0, "", "--from-backup", last, "--epoch", "1", "--out", filepath.Join(t.TempDir(), "export"))
}
