package protocol

import (
	"crypto/sha256"
	"hash"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ExportDigest sums up the first messages of an export's stream, so that a keeper can confirm those that a relay gave.
type ExportDigest struct{ sum hash.Hash }

// NewExportDigest returns the digest of no messages.
func NewExportDigest() ExportDigest { return ExportDigest{sha256.New()} }

// Add takes the next message, and returns how many bytes it hashed. Of the network it takes only the ID, as keepers may differ in the rest.
func (d ExportDigest) Add(message *pb.ExportResponse) (size int) {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message) // what was decoded can be encoded
	if network := message.GetNetwork(); network != nil {
		encoded = NetworkID(network)
	}
	size, _ = d.sum.Write(encoded)
	return size
}

// Sum returns the digest of the messages so far.
func (d ExportDigest) Sum() []byte { return d.sum.Sum(nil) }
