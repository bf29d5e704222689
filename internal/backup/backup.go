// Package backup copies a keeper's settled epochs while it runs, and brings
// them back.
//
// A backup holds nothing of the open epoch and none of the replicated log. So
// a keeper that is restored from one has no vote to go back on, and cannot
// make the record differ from what anyone has seen.
package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/archive"
	"kestrelgrid.example/assay/internal/disk"
	"kestrelgrid.example/assay/internal/keys"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const manifestFile = "backup.json"

// Manifest is written last, and says what a backup is sure to hold.
type Manifest struct {
	Version uint32 `json:"version"`
	// Epoch is the last of the settled epochs, which start from 1.
	Epoch uint64 `json:"epoch"`
}

// Backup is an open backup folder, locked until Close.
type Backup struct {
	Manifest
	Network *pb.Network
	Genesis *pb.Checkpoint

	dir     string
	archive *archive.Archive
	unlock  func() error
}

// Open reads a backup folder.
func Open(dir string) (*Backup, error) {
	text, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not a backup: %w", dir, err)
	}
	b := &Backup{dir: dir}
	if b.Manifest, err = parseManifest(text); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, manifestFile), err)
	}
	if b.Network, err = client.ReadNetwork(setup.Layout(dir).Network()); err != nil {
		return nil, err
	}
	if b.Genesis, err = setup.LoadGenesis(setup.Layout(dir).Genesis(), b.Network); err != nil {
		return nil, err
	}
	b.archive, b.unlock, err = openArchive(dir)
	return b, err
}

func parseManifest(text []byte) (m Manifest, err error) {
	if err = json.Unmarshal(text, &m); err == nil && m.Version != protocol.Version {
		err = fmt.Errorf("it has format version %d, and this program reads version %d", m.Version, protocol.Version)
	}
	return m, err
}

// openArchive locks a data folder or a backup, which keep their archives alike.
func openArchive(dir string) (a *archive.Archive, unlock func() error, err error) {
	lock, err := disk.Lock(dir)
	if err != nil {
		return nil, nil, err
	}
	folder, err := disk.OS(filepath.Join(dir, setup.ArchiveFolder))
	if err == nil {
		a, err = archive.Open(folder)
	}
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return a, lock.Close, nil
}

// OpenOrCreate opens a network's backup, and starts one if the folder is empty or missing.
func OpenOrCreate(dir string, network *pb.Network, genesis *pb.Checkpoint) (*Backup, error) {
	if files, _ := os.ReadDir(dir); len(files) == 0 {
		first := &Backup{dir: dir, Network: network, Genesis: genesis}
		if err := first.commit(); err != nil {
			return nil, err
		}
	}
	b, err := Open(dir)
	if err != nil {
		return nil, err
	}
	if err := b.isOf(network); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	b.Network = network // it may list newer keepers
	return b, nil
}

// Close unlocks the folder.
func (b *Backup) Close() error { return b.unlock() }

func (b *Backup) isOf(network *pb.Network) error {
	if !bytes.Equal(protocol.NetworkID(b.Network), protocol.NetworkID(network)) {
		return fmt.Errorf("%s is the backup of another network, named %q", b.dir, b.Network.GetName())
	}
	return nil
}

func (b *Backup) commit() error {
	if err := setup.Layout(b.dir).Publish(b.Network, b.Genesis); err != nil {
		return err
	}
	text, err := json.Marshal(Manifest{Version: protocol.Version, Epoch: b.Epoch})
	if err != nil {
		return err
	}
	return keys.Replace(filepath.Join(b.dir, manifestFile), text)
}

// Update copies the epochs that the backup lacks from a data folder, which a
// keeper may be using, and checks each byte that it copies. It keeps the
// openings of the last keepOpenings epochs.
func (b *Backup) Update(ctx context.Context, data string, keepOpenings uint64) error {
	source, err := setup.ReadArchive(data, b.Network)
	if err != nil {
		return err
	}
	files, err := archive.List(source)
	if err != nil {
		return err
	}
	last := max(b.Epoch, lastWhole(files))
	firstOpenings := last + 1 - min(last, keepOpenings)
	if err := b.archive.Fill(ctx, archive.FolderSource(source), 1, last, firstOpenings); err != nil {
		return err
	}
	b.Epoch = last
	if err := b.commit(); err != nil {
		return err
	}
	return b.archive.Prune(firstOpenings)
}

// lastWhole returns the epoch before the first gap. A keeper that is being refilled has gaps.
func lastWhole(files []archive.File) (last uint64) {
	has := make(map[archive.File]bool, len(files))
	for _, f := range files {
		has[f] = true
	}
	for has[archive.File{Epoch: last + 1, Part: archive.Index}] && has[archive.File{Epoch: last + 1, Part: archive.Record}] {
		last++
	}
	return last
}

// Verify reads every byte of the backup, and names each damaged file.
func (b *Backup) Verify() error {
	files, err := b.archive.Files()
	if err != nil {
		return err
	}
	var damage []error
	for _, f := range files {
		damage = append(damage, b.archive.Verify(f))
	}
	return errors.Join(damage...)
}

// Restore fills an empty data folder's archive, and may be run again after a
// failure. The keeper then gets the rest from the others, as after a lost disk.
func (b *Backup) Restore(ctx context.Context, data string, network *pb.Network) error {
	if err := b.isOf(network); err != nil {
		return err
	}
	files, err := os.ReadDir(data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.ContainsFunc(files, func(f fs.DirEntry) bool { return f.Name() == setup.LogFolder }) {
		return fmt.Errorf("%s holds a keeper's log, which may be newer than the backup: restore into an empty folder", data)
	}
	target, unlock, err := openArchive(data)
	if err != nil {
		return err
	}
	return errors.Join(target.Fill(ctx, b.archive.Source(), 1, b.Epoch, 1), unlock())
}
