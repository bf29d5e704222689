package replica

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

type unreadable struct{ disk.FS }

func (unreadable) Open(string) (disk.File, error) { return nil, syscall.EIO }

func TestARunnerThatCannotReadItsAttestationsStartsAndSaysSo(t *testing.T) {
	c := running(t, 1)
	for data, warns := range map[disk.FS]bool{memory(): false, unreadable{memory()}: true} {
		var said strings.Builder
		log := must(wal.Open(c.keepers[1].disk.Clone(), wal.Options{}))
		must(NewRunner(consensus.Config{Data: data, Keys: consensustest.Keys(1), ID: 1, Members: c.ids, Log: log, Logger: slog.New(slog.NewTextHandler(&said, nil))}))
		if strings.Contains(said.String(), "cannot read who votes") != warns {
			t.Errorf("on a %T, it says %q", data, &said)
		}
	}
}
