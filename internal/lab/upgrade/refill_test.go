package upgrade_test

import (
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/mend/mendtest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The archive has the files that a release wrote, and the epoch that was open at the upgrade.
func TestOneFaultyArchiveOfAReleaseGetsNoFileIntoARefill(t *testing.T) {
	eachFormat(t, func(t *testing.T, format uint32) {
		s := unpackPhase(t, format, "escalation")
		n, last := startKeepers(t, s.layout, s.atMs), s.epoch.GetNumber()
		n.awaitUpgrade()
		n.settleWithoutHosts(last)
		sound := get(disk.OS(filepath.Join(s.layout.Data(1), setup.ArchiveFolder)))
		n.await("keeper 1 has stored the epoch", func(*pb.GetStatusResponse) bool { return get(archive.View(sound).Has(last)) })
		n.stop()
		mendtest.Run(t, n.Network, sound, last)
	})
}
