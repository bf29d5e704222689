package comet

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The fewest validators that survive the loss of one.
const validators = 4

func keyOf(id uint64) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(id)}, ed25519.SeedSize))
}

func testNetwork() *pb.Network {
	network := &pb.Network{Name: "test"}
	for id := uint64(1); id <= validators; id++ {
		network.Keepers = append(network.Keepers, &pb.Keeper{Id: id, Key: protocol.Signer{Key: keyOf(id)}.Public()})
	}
	return network
}

func signerOf(id uint64) protocol.Signer {
	return protocol.Signer{Network: protocol.NetworkID(testNetwork()), Key: keyOf(id)}
}

func batchOf(t testing.TB, keeper, nonce uint64, commands ...*pb.Command) []byte {
	t.Helper()
	data, err := proto.Marshal(&pb.Batch{Version: protocol.Version, Keeper: keeper, Nonce: nonce, Commands: commands})
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// claim returns a host's signed claim.
func claim() *pb.Command {
	host := signerOf(99)
	c := host.Claim(&pb.Claim{Epoch: 1, Host: host.Public(), Score: 256, Root: make([]byte, 32)})
	return &pb.Command{Kind: &pb.Command_Claim{Claim: c}}
}

func TestValidatorsRefuseWhatNoKeeperSigned(t *testing.T) {
	honest := newTx(signerOf(1), formatBatch, 1, batchOf(t, 1, 0, claim()))
	v := newVerifier(testNetwork())
	if err := v.begin(honest).result(); err != nil {
		t.Fatalf("an honest batch was refused: %v", err)
	}
	for name, forged := range map[string]tx{
		"another keeper's signature":       newTx(signerOf(1), formatBatch, 2, batchOf(t, 2, 0)),
		"a stranger":                       newTx(signerOf(9), formatBatch, 9, batchOf(t, 9, 0)),
		"a signature that was seen before": slices.Concat(honest[:payloadAt], batchOf(t, 1, 7)),
	} {
		if v.begin(forged).result() == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func FuzzTransaction(f *testing.F) {
	honest := newTx(signerOf(1), formatBatch, 1, batchOf(f, 1, 0, claim()))
	f.Add([]byte(honest))
	v := newVerifier(testNetwork())
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseTx(data); err == nil && v.verify(parsed) == nil && !bytes.Equal(data, honest) {
			t.Errorf("accepted %x, which no keeper signed", data)
		}
	})
}
