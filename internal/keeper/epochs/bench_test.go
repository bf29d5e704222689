package epochs

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/proof/weights"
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

// BenchmarkWeights times what 100,000 rows of weights add to the packing of an index, and reports their bytes in it.
// One host in ten is a machine of one of a hundred owners.
func BenchmarkWeights(b *testing.B) {
	const hosts = 100_000
	random, rows := rand.New(rand.NewPCG(1, 1)), make([]*pb.WeightRow, hosts)
	keyOf := func(n int) []byte { return new(sha256.Sum256(fmt.Append(nil, n)))[:] }
	for i := range rows {
		rows[i] = &pb.WeightRow{Key: keyOf(i), Name: fmt.Sprint("host-", i), Pace: random.Uint64N(1e6), Weight: random.Uint64N(1e6)}
		if i%10 == 0 {
			rows[i].Owner = keyOf(-i % 1000)
		}
	}
	slices.SortFunc(rows, func(a, b *pb.WeightRow) int { return bytes.Compare(a.GetKey(), b.GetKey()) })
	var keys []byte
	for _, row := range rows {
		keys = append(keys, row.GetKey()...)
	}
	table, index := weights.NewTable(new(pb.WeightsHead), rows), archive.File{Epoch: 1, Part: archive.Index}
	for b.Loop() {
		dir := memdisk.New()
		begun := get(archive.View(dir).BeginPacked(1, map[archive.Part]*archive.Packing{archive.Index: {Keys: keys}}))
		w := &writer{Writer: begun, putRow: begun.Put}
		w.putWeights(table)
		get(0, cmp.Or(w.err, w.Commit()))
		b.ReportMetric(float64(get(get(dir.Open(index.Name())).Size())-int64(len(keys)))/hosts, "B/row")
	}
}
