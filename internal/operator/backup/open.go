package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/textfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var networkFile, genesisFile = setup.Layout("").Network(), setup.Layout("").Genesis()

// Open reads the backup in a folder, or at a bucket's URL.
func Open(location string) (*Backup, error) {
	at, err := placeAt(location, "")
	if err != nil {
		return nil, err
	}
	if err := at.has(manifestFile); errors.Is(err, bucket.ErrFailed) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%s is not a backup: %w", at.path(""), err)
	}
	return openLocked(at, (*Backup).read)
}

// OpenOrCreate opens a network's backup, and starts one if the place is empty or
// missing. It writes the manifest, network file and genesis again, so a damaged one may be deleted.
// Files on their way to a bucket lie in the local folder scratch.
func OpenOrCreate(location, scratch string, network *pb.Network, genesis *pb.Checkpoint) (*Backup, error) {
	at, err := placeAt(location, scratch)
	if err != nil {
		return nil, err
	}
	return openOrCreate(at, network, genesis, nameDamage)
}

// Claim starts a network's backup in a bucket, unless there is one. The epochs that a keeper copies there are then a part of it.
func Claim(in *bucket.Bucket, network *pb.Network, genesis *pb.Checkpoint) error {
	b, err := openOrCreate(inBucket{Bucket: in, ofOneKeeper: true}, network, genesis, mendDamage)
	if err != nil {
		return err
	}
	return b.Close()
}

// onDamage is what becomes of a damaged manifest or network file. A command tells its operator, and a keeper must go on.
type onDamage bool

const nameDamage, mendDamage onDamage = false, true

func openOrCreate(at place, network *pb.Network, genesis *pb.Checkpoint, policy onDamage) (*Backup, error) {
	if err := checkUsable(at); err != nil {
		return nil, err
	}
	return openLocked(at, func(b *Backup) error { return b.adopt(network, genesis, policy) })
}

// checkUsable also passes a backup that has lost its manifest.
func checkUsable(at place) error {
	if empty, err := at.isUnused(); empty || err != nil {
		return err
	}
	if err := at.has(manifestFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if at.has(networkFile) != nil || at.has(setup.ArchiveFolder) != nil || at.has(setup.LogFolder) == nil {
		return fmt.Errorf("%s is not a backup, and is not empty", at.path(""))
	}
	return nil
}

// openLocked calls load once it has the lock.
func openLocked(at place, load func(*Backup) error) (*Backup, error) {
	checkUnmoved := watch(at)
	lock, err := at.lock()
	if err != nil {
		return nil, err
	}
	b := &Backup{place: at, lock: lock, patience: defaultPatience}
	if err := errors.Join(load(b), checkUnmoved()); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

// openShared opens a network's backup to add to it. It waits briefly for the lock, as its holder may be copying the same epoch.
// But that may be paused, so it goes on without. Nothing may then be deleted, since the holder may be reading.
func openShared(ctx context.Context, at place, network *pb.Network, genesis *pb.Checkpoint) (*Backup, error) {
	const patience = time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	lock, err := at.awaitLock(ctx)
	if err != nil && !errors.Is(err, disk.ErrLocked) {
		return nil, err
	}
	b := &Backup{place: at, lock: lock, unlocked: err != nil}
	if err := b.adopt(network, genesis, mendDamage); err != nil {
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

// read changes no file, so a read-only copy will do.
func (b *Backup) read() error {
	if err := b.readNetwork(); err != nil {
		return err
	}
	if err := b.readManifest(); err != nil {
		return err
	}
	if err := b.readGenesis(); err != nil {
		return err
	}
	folder, err := b.place.sub(setup.ArchiveFolder)
	if err != nil {
		return err
	}
	if err := b.findEpochs(folder); err != nil {
		return err
	}
	return b.openLog()
}

func (b *Backup) openLog() error {
	folder, err := b.place.sub(entriesFolder)
	b.log = LogIn(folder, protocol.NetworkID(b.Network))
	return err
}

func (b *Backup) readNetwork() error {
	data, err := b.place.read(networkFile)
	if err != nil {
		return fmt.Errorf("read the network file: %w", err)
	}
	text, err := io.ReadAll(textfile.Decode(bytes.NewReader(data)))
	if err == nil {
		b.Network, err = protocol.ParseNetwork(text)
	}
	return b.asDamage(networkFile, err)
}

func (b *Backup) readGenesis() error {
	data, err := b.place.read(genesisFile)
	if err != nil {
		return fmt.Errorf("read the genesis file: %w", err)
	}
	b.Genesis, err = setup.ParseGenesis(data, b.Network)
	return b.asDamage(genesisFile, err)
}

// asDamage takes a file that cannot be parsed for damaged, unless it is a later release's.
func (b *Backup) asDamage(name string, err error) error {
	if err == nil || errors.Is(err, protocol.ErrUnknownVersion) {
		return err
	}
	return &disk.CorruptError{Path: b.place.path(name), Reason: err.Error()}
}

// adopt takes the folder for a network, unless anything in it is another's.
func (b *Backup) adopt(network *pb.Network, genesis *pb.Checkpoint, policy onDamage) error {
	networkErr := b.readNetwork()
	if networkErr == nil {
		networkErr = b.isOf(network)
	}
	b.Network, b.Genesis = network, genesis // it may list newer keepers
	manifestErr := b.readManifest()
	// Either file shows whose the backup is. If the other is damaged, it is written again.
	switch {
	case policy == nameDamage:
	case networkErr == nil && isDamage(manifestErr):
		b.Manifest, manifestErr = Manifest{}, nil
	case manifestErr == nil && b.Version == manifestVersion && !isFailedRead(networkErr) && !errors.Is(networkErr, protocol.ErrUnknownVersion):
		networkErr = nil
	}
	for _, err := range []error{networkErr, manifestErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	folder, err := b.place.archiveToExtend(b.Epoch)
	if err != nil {
		return err
	}
	if !b.unlocked {
		// A keeper that is writing one of these without the lock tries again.
		if _, err := disk.RemoveDrafts(folder); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := b.findEpochs(folder); err != nil {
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
		return fmt.Errorf("%s is the backup of another network, named %q", b.place.path(""), b.Network.GetName())
	}
	return nil
}

func (b *Backup) readManifest() error {
	text, err := b.place.read(manifestFile)
	if err != nil {
		return err
	}
	b.Manifest, err = parseManifest(b.place.path(manifestFile), text, b.Network)
	return err
}

// findEpochs opens the archive. Its files outrank a manifest that names fewer
// epochs: an update was cut short, or a manifest with no checksum is damaged.
func (b *Backup) findEpochs(folder disk.FS) error {
	b.folder, b.rotten = folder, fileSet{}
	b.archive = archive.Share(b.folder)
	files, err := b.archive.Files()
	for _, f := range files {
		if f.Part == archive.Index {
			b.Epoch = max(b.Epoch, f.Epoch)
		}
	}
	return err
}
