package uplink

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/health/healthtest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

func TestLargeAnswersToABatchAreSentInParts(t *testing.T) {
	const questions = 64
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	n.Hosts[0].Claim(256, 256)
	n.Seal()
	n.Hosts[0].Open()
	n.Rule()
	healthtest.Run(t, n, func(t *testing.T, k *healthtest.Keeper) {
		s := &Service{Config: Config{Health: k.Health, Signer: protocol.Signer{Key: ledgertest.Key("keeper")}, Now: func() int64 { return 1 }}}
		q, err := envelope.NewQuestion(api.NodeServiceGetBriefsProcedure, &pb.GetBriefsRequest{Epoch: 1, Round: 1, Claims: make([]uint32, protocol.MaxVotes)})
		if err != nil {
			t.Fatal(err)
		}
		var answered, total, largest int
		err = s.answerAll(t.Context(), slices.Repeat([]*pb.Question{q}, questions), func(part *pb.ForwardResponse) error {
			answered, total, largest = answered+len(part.GetItems()), total+proto.Size(part), max(largest, proto.Size(part))
			return nil
		})
		if err != nil || answered != questions || total < 10<<20 || largest > 512<<10 {
			t.Errorf("%d answers have %d bytes, and the largest part %d (%v)", answered, total, largest, err)
		}
	})
}
