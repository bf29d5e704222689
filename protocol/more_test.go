package protocol

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestMessageHashFollowsThePage(t *testing.T) {
	order := &pb.Order{Id: "a", Transfers: []*pb.Transfer{{Credit: 7}}, HoldEpoch: new(uint64), AtOnce: true}
	transfer := canon.New("message").Uint(3).Uint(7).Sum()
	whole := canon.New("message").Uint(1).Text("a").Uint(3).Uint(1).Bytes(transfer).Uint(6).Uint(0).Uint(9).Uint(1).Sum()
	want := canon.New("tag").Text("network").Bytes(whole).Sum()
	if got := MessageHash("tag", []byte("network"), order); !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}

// A new field must be of a kind that can be hashed, and stand where a hash covers it or none is meant to.
func TestEveryAdditionCanBeHashed(t *testing.T) {
	fixedFormula := map[protoreflect.Name]bool{
		"Opening": true, "Ballot": true, "Seat": true, "Receipt": true, "Cutoff": true, "Backup": true, "Succession": true,
	}
	messages := pb.File_assay_v1_record_proto.Messages()
	for i := range messages.Len() {
		fields := messages.Get(i).Fields()
		for j := range fields.Len() {
			field := fields.Get(j)
			if field.IsMap() || field.Kind() == protoreflect.FloatKind || field.Kind() == protoreflect.DoubleKind {
				t.Errorf("%s is a map or a float", field.FullName())
			}
			if fixedFormula[messages.Get(i).Name()] && field.Number() >= firstAddition && field.Number() < firstUnhashed {
				t.Errorf("no hash covers %s", field.FullName())
			}
		}
	}
}

func BenchmarkCheckpointHash(b *testing.B) {
	const accounts = 100_000
	for name, payee := range map[string]*pb.Payee{"plain": nil, "payees": {Address: "a@bank", LastInstruction: make([]byte, 32)}} {
		checkpoint := &pb.Checkpoint{Version: Version5}
		for range accounts {
			checkpoint.Accounts = append(checkpoint.Accounts, &pb.Account{Key: make([]byte, 32), Balance: 1, Earnings: 1, Payee: payee})
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				CheckpointHash(checkpoint)
			}
		})
	}
}
