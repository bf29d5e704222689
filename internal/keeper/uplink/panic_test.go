package uplink

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/health/healthtest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/panics"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

func TestAPanicInARelayedLookUpSpoilsOnlyThatQuestion(t *testing.T) {
	healthtest.Run(t, ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}}), func(t *testing.T, k *healthtest.Keeper) {
		s := &Service{Config: Config{Health: k.Health, Signer: protocol.Signer{Key: ledgertest.Key("keeper")}, Now: func() int64 { return 1 }}}
		s.lookUps = map[string]lookUpFunc{
			api.RecordServiceGetHostProcedure:  func(context.Context, []byte) (proto.Message, error) { panic("planted") },
			api.RecordServiceGetEpochProcedure: func(context.Context, []byte) (proto.Message, error) { return new(pb.GetEpochResponse), nil },
		}
		nonce := make([]byte, 16)
		questions := []*pb.Question{{Procedure: api.RecordServiceGetHostProcedure, Nonce: nonce}, {Procedure: api.RecordServiceGetEpochProcedure, Nonce: nonce}}
		var answered []*pb.ForwardResponse_Item
		err := s.answerAll(t.Context(), questions, func(part *pb.ForwardResponse) error {
			answered = append(answered, part.GetItems()...)
			return nil
		})
		if _, caught := errors.AsType[*panics.Error](err); !caught || len(answered) != 1 || answered[0].GetQuestion() != 1 {
			t.Errorf("the answers are %v (%v)", answered, err)
		}
	})
}
