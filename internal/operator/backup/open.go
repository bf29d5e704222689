package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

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

// Close unlocks the folder.
func (b *Backup) Close() error { return b.lock.Close() }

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
	if b.folder, b.archive, err = openArchive(b.dir); err != nil {
		return err
	}
	files, err := b.archive.Files()
	for _, f := range files {
		if f.Part == archive.Index {
			b.Epoch = max(b.Epoch, f.Epoch)
		}
	}
	return err
}

// openArchive opens the archive of a locked data folder or backup, which keep theirs alike.
func openArchive(dir string) (disk.FS, *archive.Archive, error) {
	folder, err := disk.OS(filepath.Join(dir, setup.ArchiveFolder))
	if err != nil {
		return nil, nil, err
	}
	opened, err := archive.Open(folder)
	return folder, opened, err
}
