package setup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// ownerFile says whose a data folder is, and in which format.
	ownerFile = "owner"
	ownerLine = "format %d, keeper %d, network %x"
	// dataFormat is the newest format of a data folder. Opening a folder raises it
	// to this, so that an earlier release refuses the folder before it misreads any file.
	dataFormat = 3
	// anyKeeper owns a folder that was restored from a backup, until a keeper of its network starts on it.
	anyKeeper = 0
)

// owner is the content of ownerFile.
type owner struct {
	format, keeper uint64
	network        []byte
}

func (o owner) String() string { return fmt.Sprintf(ownerLine, o.format, o.keeper, o.network) }

func (o owner) isOf(network *pb.Network) bool {
	return bytes.Equal(o.network, protocol.NetworkID(network))
}

// parseOwner refuses a folder of a later format, whatever follows its number.
func parseOwner(path string, text []byte) (o owner, _ error) {
	_, err := fmt.Sscanf(string(text), ownerLine, &o.format, &o.keeper, &o.network)
	if o.format > dataFormat {
		return o, &disk.VersionError{Path: path, Found: o.format, Newest: dataFormat}
	}
	if err != nil || o.format == 0 || o.String() != string(text) {
		return o, &disk.CorruptError{Path: path, Reason: fmt.Sprintf("it says %.120q", text)}
	}
	return o, nil
}

// claim marks a data folder as this keeper's and of the newest format, unless it is another's.
func claim(dir disk.FS, network *pb.Network, id uint64) error {
	ours := owner{format: dataFormat, keeper: id, network: protocol.NetworkID(network)}
	text, err := disk.ReadFile(dir, ownerFile)
	if errors.Is(err, fs.ErrNotExist) {
		return disk.WriteFile(dir, ownerFile, []byte(ours.String()))
	} else if err != nil {
		return err
	}
	found, err := parseOwner(dir.Path(ownerFile), text)
	switch {
	case err != nil:
		return err
	case found.keeper != id && found.keeper != anyKeeper || !found.isOf(network):
		return fmt.Errorf("this is another keeper's data folder or another network's, or the network file is damaged: "+
			"%s says %.120q, not %q", dir.Path(ownerFile), found, ours)
	case found.format < dataFormat || found.keeper != id:
		return disk.WriteFile(dir, ownerFile, []byte(ours.String()))
	}
	return nil
}

// ClaimForRestore marks a data folder that has no log as a network's, unless it is another's.
func ClaimForRestore(data string, network *pb.Network) error {
	dir, err := disk.OS(data)
	if err != nil {
		return err
	}
	found, err := readOwner(data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return claim(dir, network, found.keeper)
}

// readOwner reads the mark of a data folder that a keeper may be using.
func readOwner(data string) (owner, error) {
	path := filepath.Join(data, ownerFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return owner{keeper: anyKeeper}, fmt.Errorf("%s is not a keeper's data folder: %w", data, err)
	}
	return parseOwner(path, text)
}
