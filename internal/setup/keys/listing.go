package keys

import (
	"errors"
	"fmt"
	"io/fs"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const blockListing = "ASSAY KEEPER"

func (f Folder) listingPath(networkID []byte) string {
	return f.Path(fmt.Sprintf("listing.%.8x.pem", networkID))
}

// SaveListing stores the keeper's own entry in the roster, unless the folder has it.
// By that it can start from a network file that has dropped it, while it still votes.
func (f Folder) SaveListing(networkID []byte, keeper *pb.Keeper) error {
	data, err := proto.Marshal(keeper)
	if err != nil {
		return err
	}
	if err := writeBlock(f.listingPath(networkID), blockListing, data); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// Listing reads what SaveListing stored. If there is none, the error matches fs.ErrNotExist.
func (f Folder) Listing(networkID []byte) (*pb.Keeper, error) {
	return load(f.listingPath(networkID), func(text []byte) (*pb.Keeper, error) {
		data, err := decodeBlock(text, blockListing)
		if err != nil {
			return nil, err
		}
		keeper := new(pb.Keeper)
		return keeper, proto.Unmarshal(data, keeper)
	})
}
