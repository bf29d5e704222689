package epochs

import (
	"encoding/binary"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// BenchmarkCheckpoints reads the epoch that is furthest from a whole checkpoint, with 4,000 active hosts.
func BenchmarkCheckpoints(b *testing.B) {
	const active = 4_000
	for _, accounts := range []int{active, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(accounts), func(b *testing.B) {
			before := &pb.Checkpoint{Epoch: 1}
			for i := range accounts {
				key := binary.BigEndian.AppendUint64(make([]byte, 24), uint64(i))
				account := &pb.Account{Key: key, Name: fmt.Sprint("host-", i), Balance: 1e9}
				before.Accounts = append(before.Accounts, account)
			}
			s, stored := NewStore(get(archive.Open(get(disk.OS(b.TempDir())))), nil), 0
			for {
				after := payEvery(before, accounts/active)
				ending, whole, err := s.planEnding(before, after)
				if get(whole, err) && before.GetEpoch() > 1 {
					break
				}
				w := &writer{Writer: get(s.archive.Begin(before.GetEpoch()))}
				if whole {
					w.record(&pb.ExportResponse{Item: &pb.ExportResponse_Before{Before: before}})
					stored += proto.Size(before)
				}
				w.record(ending)
				get(0, w.Commit())
				stored += proto.Size(ending)
				before = after
			}
			last := before.GetEpoch() - 1
			for b.Loop() {
				_, after, err := s.Checkpoints(last)
				get(after, err)
			}
			b.ReportMetric(float64(last), "files")
			b.ReportMetric(float64(stored)/float64(last), "stored-B/epoch")
			b.ReportMetric(float64(2*proto.Size(before)), "whole-B/epoch")
		})
	}
}

// payEvery returns the next checkpoint, in which one account in so many has changed.
func payEvery(before *pb.Checkpoint, step int) *pb.Checkpoint {
	after := &pb.Checkpoint{Epoch: before.GetEpoch() + 1, PreviousHash: protocol.CheckpointHash(before)}
	for i, a := range before.GetAccounts() {
		if i%step == 0 {
			a = proto.CloneOf(a)
			a.Balance++
		}
		after.Accounts = append(after.Accounts, a)
	}
	return after
}
