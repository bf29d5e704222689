package keys

import (
	"fmt"
	"io/fs"
	"os"
	"slices"

	"kestrelgrid.example/assay/beacon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// AwaitsCompany reports whether this is a lone keeper's folder that is prepared for the roster in a network
// file, and has not taken it up: it still holds the whole group key. Files that cannot be read show nothing.
func (f Folder) AwaitsCompany(network *pb.Network) bool {
	files, whole := os.DirFS(string(f)), beacon.Group{Commits: [][]byte{network.GetGroupKey()}}
	handovers, _ := fs.Glob(files, fmt.Sprintf("handover-%d-*.pem", network.GetGeneration()))
	shares, _ := fs.Glob(files, "share-*.key")
	return len(handovers) > 0 && slices.ContainsFunc(shares, func(name string) bool {
		share, err := load(f.Path(name), parseShare)
		return err == nil && whole.Holds(share)
	})
}
