package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Open reads a backup folder.
func Open(dir string) (*Backup, error) {
	if _, err := os.Stat(filepath.Join(dir, manifestFile)); err != nil {
		return nil, fmt.Errorf("%s is not a backup: %w", dir, err)
	}
	return openLocked(dir, (*Backup).read)
}

// OpenOrCreate opens a network's backup, and starts one if the folder is empty or
// missing. It writes the manifest, network file and genesis again, so a damaged one may be deleted.
func OpenOrCreate(dir string, network *pb.Network, genesis *pb.Checkpoint) (*Backup, error) {
	empty, err := isUnused(dir)
	if err != nil {
		return nil, err
	}
	if !empty && !looksLikeBackup(dir) {
		return nil, fmt.Errorf("%s is not a backup, and is not empty", dir)
	}
	return openLocked(dir, func(b *Backup) error { return b.adopt(network, genesis) })
}

// isUnused also passes what a first backup leaves if it fails before it has written a file.
func isUnused(dir string) (bool, error) {
	empty, err := disk.IsEmpty(dir, setup.ArchiveFolder)
	if !empty || err != nil {
		return false, err
	}
	return disk.IsEmpty(filepath.Join(dir, setup.ArchiveFolder))
}

// looksLikeBackup also knows a backup that has lost its manifest.
func looksLikeBackup(dir string) bool {
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	has := func(name string) bool { return exists(filepath.Join(dir, name)) }
	return has(manifestFile) || exists(setup.Layout(dir).Network()) && has(setup.ArchiveFolder) && !has(setup.LogFolder)
}

// openLocked calls load once no other process can change the folder.
func openLocked(dir string, load func(*Backup) error) (*Backup, error) {
	lock, err := disk.Lock(dir)
	if err != nil {
		return nil, err
	}
	b := &Backup{dir: dir, lock: lock, patience: defaultPatience}
	if err := load(b); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

// openShared opens a network's backup to add to it. It waits briefly for the lock, as its holder may be copying the same epoch.
// But that may be paused, so it goes on without. Nothing may then be deleted, since the holder may be reading.
func openShared(ctx context.Context, dir string, network *pb.Network, genesis *pb.Checkpoint) (*Backup, error) {
	const patience = time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	lock, err := disk.LockContext(ctx, dir)
	if err != nil && !errors.Is(err, disk.ErrLocked) {
		return nil, err
	}
	b := &Backup{dir: dir, lock: lock, unlocked: err != nil}
	if err := b.adopt(network, genesis); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

// Close unlocks the folder.
func (b *Backup) Close() error {
	if b.unlocked {
		return nil
	}
	return b.lock.Close()
}

func (b *Backup) read() (err error) {
	layout := setup.Layout(b.dir)
	if err := b.readNetwork(); err != nil {
		return err
	}
	if err := b.readManifest(); err != nil {
		return err
	}
	if b.Genesis, err = setup.LoadGenesis(layout.Genesis(), b.Network); err != nil {
		return asDamage(layout.Genesis(), err)
	}
	if err := b.findEpochs(); err != nil {
		return err
	}
	return b.openLog()
}

func (b *Backup) openLog() error {
	folder, err := disk.OS(filepath.Join(b.dir, entriesFolder))
	b.log = LogIn(folder, protocol.NetworkID(b.Network))
	return err
}

func (b *Backup) readNetwork() (err error) {
	path := setup.Layout(b.dir).Network()
	if b.Network, err = client.ReadNetwork(path); err != nil {
		return asDamage(path, err)
	}
	return nil
}

// asDamage takes a file of the backup for damaged, unless it could not be read or is a later release's.
func asDamage(path string, err error) error {
	if _, unread := errors.AsType[*fs.PathError](err); unread || errors.Is(err, protocol.ErrUnknownVersion) {
		return err
	}
	return &disk.CorruptError{Path: path, Reason: strings.TrimPrefix(err.Error(), path+": ")}
}

// adopt takes the folder for a network, unless anything in it is another's.
func (b *Backup) adopt(network *pb.Network, genesis *pb.Checkpoint) error {
	networkErr := b.readNetwork()
	if networkErr == nil {
		networkErr = b.isOf(network)
	}
	b.Network, b.Genesis = network, genesis // it may list newer keepers
	for _, err := range []error{networkErr, b.readManifest()} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := b.findEpochs(); err != nil {
		return err
	}
	// With no network file, only a seal shows whose the epochs are.
	if networkErr != nil && b.Epoch > 0 {
		if _, err := b.storeWith(b.Epoch); err != nil {
			return err
		}
	}
	if err := b.commit(); err != nil {
		return err
	}
	return b.openLog()
}

func (b *Backup) isOf(network *pb.Network) error {
	if !bytes.Equal(protocol.NetworkID(b.Network), protocol.NetworkID(network)) {
		return fmt.Errorf("%s is the backup of another network, named %q", b.dir, b.Network.GetName())
	}
	return nil
}

func (b *Backup) readManifest() error {
	path := filepath.Join(b.dir, manifestFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	b.Manifest, err = parseManifest(path, text, b.Network)
	return err
}

// findEpochs opens the archive. Its files outrank a manifest that names fewer
// epochs: an update was cut short, or a manifest with no checksum is damaged.
func (b *Backup) findEpochs() (err error) {
	if b.folder, err = archiveFolder(b.dir); err != nil {
		return err
	}
	if !b.unlocked {
		// A keeper that is writing one of these without the lock tries again.
		if _, err := disk.RemoveDrafts(b.folder); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	b.archive = archive.Share(b.folder)
	files, err := b.archive.Files()
	for _, f := range files {
		if f.Part == archive.Index {
			b.Epoch = max(b.Epoch, f.Epoch)
		}
	}
	return err
}

// archiveFolder returns that of a data folder or a backup, which keep theirs alike.
func archiveFolder(dir string) (disk.FS, error) {
	return disk.OS(filepath.Join(dir, setup.ArchiveFolder))
}
