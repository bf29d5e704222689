//go:build linux

package main

import (
	"fmt"
	"io/fs"
	"net/http/httptest"
	"path/filepath"
	"syscall"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/shelf"
)

// copies are files that have no fingerprint, since their records are empty.
type copies struct{ *epochs.Store }

func (copies) Fingerprint(archive.File, *archive.Table) ([]byte, error) { return make([]byte, 32), nil }

// moveToBucket does the stopped keeper's moving for it. It would refuse, since the copies do not form one history.
func (m *market) moveToBucket(last uint64) {
	const kept, movers = keeper.DefaultKeepOpenings, 64
	server := httptest.NewServer(&buckettest.Server{RoundTrip: 30 * time.Millisecond})
	place := must(buckettest.Place(m.dir, server.URL, "assay"))
	m.bucketArgs = []string{"--bucket", place, "--keep-epochs", fmt.Sprint(kept)}
	folder := must(disk.OS(filepath.Join(m.layout.Data(1), setup.ArchiveFolder)))
	files := shelf.New(folder, setup.PlaceOf(must(bucket.Open(ctx, place, nil)), 1).Within(setup.ArchiveFolder))
	each(movers, func(mover int) {
		for epoch := uint64(mover) + 1; epoch+kept <= last; epoch += movers {
			for _, f := range archive.KeptFilesOf(epoch) {
				check(files.Move(f, copies{}))
			}
		}
	})
	const blockBytes = 512
	var used int64
	check(filepath.Walk(m.layout.Data(1), func(_ string, info fs.FileInfo, err error) error {
		used += must(info, err).Sys().(*syscall.Stat_t).Blocks * blockBytes
		return nil
	}))
	m.note("the data folder, beside a bucket", "%d MB of disk", used/1e6)
}
