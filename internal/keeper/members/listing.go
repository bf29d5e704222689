package members

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// FindID returns the ID that goes with a folder's signing key, wherever FindListing would look.
func FindID(folder keys.Folder, network *pb.Network, first *pb.Roster) (uint64, error) {
	signing, err := keys.Load(folder.Path(keys.SigningFile))
	if err != nil {
		return 0, err
	}
	stored, _ := folder.Listing(protocol.NetworkID(network)) // only a keeper that joined later has one
	for _, k := range slices.Concat(network.GetKeepers(), first.GetKeepers(), []*pb.Keeper{stored}) {
		if bytes.Equal(k.GetKey(), keys.Public(signing)) {
			return k.GetId(), nil
		}
	}
	return 0, fmt.Errorf("the network file has no keeper with the key in %s", folder.Path(keys.SigningFile))
}

// FindListing returns a keeper's own entry, and refuses keys that are not those of a keeper of the network.
// The network file drops a keeper that is leaving while it still votes, so the entry may come from the
// first roster or, for one that joined later, from its key folder.
func FindListing(identity *keys.Identity, folder keys.Folder, network *pb.Network, first *pb.Roster) (*pb.Keeper, error) {
	founder := protocol.FindKeeper(first.GetKeepers(), identity.ID())
	listing := cmp.Or(protocol.FindKeeper(network.GetKeepers(), identity.ID()), founder)
	if listing == nil {
		stored, err := folder.Listing(protocol.NetworkID(network))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("the network file has no keeper %d", identity.ID())
		}
		return stored, err
	}
	if !bytes.Equal(listing.GetKey(), keys.Public(identity.Signing)) {
		return nil, fmt.Errorf("%s is not the key that the network file gives keeper %d", folder.Path(keys.SigningFile), identity.ID())
	}
	if founder != nil {
		return listing, nil
	}
	return listing, folder.SaveListing(protocol.NetworkID(network), listing)
}
