package upgrade_test

import (
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/mend/mendtest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// upgradedArchive has the files that a release wrote, and last the epoch that was open at the upgrade.
func upgradedArchive(t *testing.T, format uint32) (*pb.Network, disk.FS, uint64) {
	s := unpackPhase(t, format, "escalation")
	n, last := startKeepers(t, s.layout, s.atMs), s.epoch.GetNumber()
	n.awaitUpgrade()
	n.settleWithoutHosts(last)
	sound := get(disk.OS(filepath.Join(s.layout.Data(1), setup.ArchiveFolder)))
	n.await("keeper 1 has stored the epoch", func(*pb.GetStatusResponse) bool { return get(archive.View(sound).Has(last)) })
	n.stop()
	return n.Network, sound, last
}

func TestKnownIssueAnIndexOfRules1Or2IsNotRebuilt(t *testing.T) {
	t.Parallel()
	network, folder, _ := upgradedArchive(t, 2)
	files := archive.View(folder)
	check(t, files.Remove(archive.File{Epoch: 1, Part: archive.Index}))
	store := epochs.NewStore(files, protocol.NetworkID(network))
	err := epochs.Replay{
		Store: store, Epoch: 1,
		NewLedger: func(from *pb.Checkpoint) (*ledger.Ledger, error) { return ledger.New(network, from, ledger.CombineBLS) },
		Hints:     func() (*epochs.Hints, error) { return store.Hints(1) },
	}.WriteIndex(t.Context())
	knownbug.Want(t, err == nil, "the replay fails: %v", err)
}

func TestOneFaultyArchiveOfAReleaseGetsNoFileIntoARefill(t *testing.T) {
	testmode.Full(t)
	eachFormat(t, func(t *testing.T, format uint32) {
		network, sound, last := upgradedArchive(t, format)
		mendtest.Run(t, network, sound, last)
	})
}
