package backups_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const damageReason = "the feeder cannot read it"

// complainer is a backup that finds a file of the keeper's damaged, once that is archived. It also reads the keeper's log.
type complainer struct {
	backups.Target
	path               string
	archived, reported atomic.Bool
}

func (*complainer) Append(context.Context, backups.Log, backups.Listed) (*pb.Backup, error) {
	return nil, errors.ErrUnsupported
}

func (c *complainer) CopyEpochs(context.Context, backups.Listed) error {
	if !c.archived.Load() {
		return errors.ErrUnsupported
	}
	return &disk.CorruptError{Path: c.path, Reason: damageReason}
}

func (c *complainer) Write(line []byte) (int, error) {
	if text := string(line); strings.Contains(text, "the archive is damaged") && strings.Contains(text, damageReason) {
		c.reported.Store(true)
	}
	return len(line), nil
}

func TestAFeederAsksForTheRepairOfAFileThatItCannotCopy(t *testing.T) {
	target := new(complainer)
	c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) {
		target.path = config.Data.Path("archive/" + archive.File{Epoch: 1, Part: archive.Record}.Name())
		config.Backup, config.Logger = target, slog.New(slog.NewTextHandler(target, nil))
	}})
	c.Play()
	c.Play()
	target.archived.Store(true)
	c.Play()
	c.Until("the damage is reported", target.reported.Load)
}
