package proof

import (
	"fmt"

	"kestrelgrid.example/assay/beacon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// MaxLines is the most lines in one proof.
const MaxLines = 100

// VerifyLines checks that a majority of the network's keepers, past or present, signed lines of a statement.
func VerifyLines(network *pb.Network, signed *pb.SignedLines) error {
	if n := len(signed.GetLines()); n == 0 || n > MaxLines {
		return fmt.Errorf("a proof holds 1 to %d lines, not %d", MaxLines, n)
	}
	message := protocol.LinesHash(protocol.NetworkID(network), signed.GetLines())
	if err := beacon.Verify(network.GetGroupKey(), message, signed.GetSignature()); err != nil {
		return fmt.Errorf("this network's keepers did not sign these lines, which are altered or of another network: %w", err)
	}
	return nil
}
