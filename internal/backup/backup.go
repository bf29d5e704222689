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
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/archive"
	"kestrelgrid.example/assay/internal/disk"
	"kestrelgrid.example/assay/internal/keys"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Backup is an open backup folder, locked until Close.
type Backup struct {
	Manifest
	Network *pb.Network
	Genesis *pb.Checkpoint

	dir     string
	archive *archive.Archive
	lock    io.Closer
}

// Open reads a backup folder.
func Open(dir string) (*Backup, error) {
	if err := checkIsBackup(dir); err != nil {
		return nil, err
	}
	return openLocked(dir, (*Backup).read)
}

// OpenOrCreate opens a network's backup, and starts one if the folder is empty or missing.
func OpenOrCreate(dir string, network *pb.Network, genesis *pb.Checkpoint) (*Backup, error) {
	// A folder that is no backup may be a running keeper's, so it is refused before the wait for its lock.
	if _, err := isNew(dir); err != nil {
		return nil, err
	}
	return openLocked(dir, func(b *Backup) error {
		fresh, err := isNew(dir)
		if err != nil {
			return err
		}
		if fresh {
			b.Network, b.Genesis = network, genesis
			if err := b.commit(); err != nil {
				return err
			}
		}
		if err := b.read(); err != nil {
			return err
		}
		if err := b.isOf(network); err != nil {
			return err
		}
		b.Network = network // it may list newer keepers
		return nil
	})
}

// isNew reports whether a folder is empty. One that holds anything but a backup is an error.
func isNew(dir string) (bool, error) {
	empty, err := disk.IsEmpty(dir)
	if empty || err != nil {
		return empty, err
	}
	return false, checkIsBackup(dir)
}

func checkIsBackup(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, manifestFile)); err != nil {
		return fmt.Errorf("%s is not a backup: %w", dir, err)
	}
	return nil
}

// openLocked calls load once no other process can change the folder.
func openLocked(dir string, load func(*Backup) error) (*Backup, error) {
	lock, err := disk.Lock(dir)
	if err != nil {
		return nil, err
	}
	b := &Backup{dir: dir, lock: lock}
	if err := load(b); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

func (b *Backup) read() (err error) {
	layout, path := setup.Layout(b.dir), filepath.Join(b.dir, manifestFile)
	if b.Network, err = client.ReadNetwork(layout.Network()); err != nil {
		return err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if b.Manifest, err = parseManifest(path, text, b.Network); err != nil {
		return err
	}
	if b.Genesis, err = setup.LoadGenesis(layout.Genesis(), b.Network); err != nil {
		return err
	}
	if b.archive, err = openArchive(b.dir); err != nil {
		return err
	}
	// The files outrank a manifest that names fewer: an update was cut short, or one with no checksum is damaged.
	files, err := b.archive.Files()
	for _, f := range files {
		if f.Part == archive.Index {
			b.Epoch = max(b.Epoch, f.Epoch)
		}
	}
	return err
}

// openArchive opens the archive of a locked data folder or backup, which keep theirs alike.
func openArchive(dir string) (*archive.Archive, error) {
	folder, err := disk.OS(filepath.Join(dir, setup.ArchiveFolder))
	if err != nil {
		return nil, err
	}
	return archive.Open(folder)
}

// Close unlocks the folder.
func (b *Backup) Close() error { return b.lock.Close() }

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
	b.Version = manifestVersion
	return keys.Replace(filepath.Join(b.dir, manifestFile), b.encode(b.Network))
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

// Verify reads every byte of the backup, and names each damaged or missing file.
func (b *Backup) Verify() error {
	files, err := b.archive.Files()
	if err != nil {
		return err
	}
	var damage []error
	if whole := lastWhole(files); whole < b.Epoch {
		damage = append(damage, &disk.CorruptError{Path: b.dir, Reason: fmt.Sprintf("it lacks files of epoch %d", whole+1)})
	}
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
	// The first look spares the wait for a running keeper's lock. The second is the one that counts.
	if err := checkHasNoLog(data); err != nil {
		return err
	}
	lock, err := disk.Lock(data)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := checkHasNoLog(data); err != nil {
		return err
	}
	target, err := openArchive(data)
	if err != nil {
		return err
	}
	return target.Fill(ctx, b.archive.Source(), 1, b.Epoch, 1)
}

func checkHasNoLog(data string) error {
	_, err := os.Stat(filepath.Join(data, setup.LogFolder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%s holds a keeper's log, which may be newer than the backup: restore into an empty folder", data)
}
