package keeper_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAClientOfAnotherNetworkWithTheSameKeepersGetsNoAnswer(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	former := proto.CloneOf(c.Network)
	former.GenesisHash[0] ^= 1
	stranger := get(client.New(former, client.Options{Direct: true}))
	defer stranger.Close()
	_, err := stranger.At(1).GetEpoch(t.Context(), new(pb.GetEpochRequest))
	if err == nil || !strings.Contains(err.Error(), "the network file is of another") {
		t.Errorf("got %v", err)
	}
}
