//go:build linux

package main

import (
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A year of whole indexes would take about 10 GB. Every epoch gets its summary and
// all its verdicts, and these get their hosts, names and seats as well.
const (
	wholeNewest = monthEpochs
	wholeEvery  = 8
)

// age gives the stopped keeper epochs up to last, as renumbered copies of the
// index of epoch 1 with empty logs. It returns those that are whole.
func (m *market) age(last uint64) (whole []uint64) {
	data := must(setup.OpenData(must(disk.OS(m.layout.Data(1))), m.client.Network(), 1))
	store := must(archive.Open(data.Archive))
	var rows []archive.Row
	for row, err := range store.Scan(1, nil) {
		rows = append(rows, must(row, err))
	}
	facts := countFacts(rows)
	for epoch := uint64(1); epoch <= last; epoch++ {
		if epoch%wholeEvery == 1 || epoch+wholeNewest > last {
			whole = append(whole, epoch)
		}
	}
	ending := must(setup.ReadSettled(m.layout.Data(1)))
	expect(ending.GetFactCount() == facts, ending.GetFactCount())
	ending.Epoch, ending.FactCount = last+1, last*facts
	var lastRecord []*pb.ExportResponse
	if *month {
		lastRecord = m.closeBooks(ending, last)
	}
	const writers = 8
	each(writers, func(writer int) {
		copier := newCopier(rows, facts)
		for epoch := uint64(writer) + 2; epoch <= last; epoch += writers {
			earlier, isWhole := slices.BinarySearch(whole, epoch)
			if epoch == last {
				copier.record = lastRecord
			}
			copier.write(store, epoch, isWhole, uint64(earlier))
		}
	})
	check(store.Prune(math.MaxUint64))
	check(engine.ReplaceState(data.Log, must(proto.Marshal(ending))))
	check(data.Log.Close())

	var size int64
	for _, path := range must(filepath.Glob(data.Archive.Path("*"))) {
		size += must(os.Stat(path)).Size()
	}
	m.note("stored", "%d verdicts, %.1f GB; %d whole epochs", last**yearHosts, float64(size)/1e9, len(whole))
	return whole
}

// countFacts counts an index's facts. A claim that was accepted before it passed has two.
func countFacts(rows []archive.Row) (count uint64) {
	for _, row := range rows {
		if row.Key[0] == 'f' {
			count++
		}
	}
	return count
}

// copier holds the rows of epoch 1, with those that name their epoch decoded.
type copier struct {
	rows    []archive.Row
	decoded []proto.Message
	facts   uint64
	packing archive.Packing
	// earlier is how many epochs' gains have been added to the decoded balances.
	earlier uint64
	// record is what the next copy has in its record.
	record []*pb.ExportResponse
}

func newCopier(rows []archive.Row, facts uint64) copier {
	c := copier{rows: rows, facts: facts, decoded: make([]proto.Message, len(rows))}
	for i, row := range rows {
		// Package epochs names these sections.
		kind := map[byte]proto.Message{'e': new(pb.Epoch), 'f': new(pb.Fact), 'h': new(pb.HostRecord), 'p': new(pb.Checkpoint)}[row.Key[0]]
		if row.Key[0] == 'h' {
			c.packing.Keys = append(c.packing.Keys, row.Key[1:]...)
		}
		c.decoded[i] = kind
		if kind != nil {
			check(proto.Unmarshal(row.Value, kind))
		}
	}
	return c
}

// write stores one epoch. If it is whole, its balances have the gains of as many whole ones as came earlier.
func (c *copier) write(store *archive.Archive, epoch uint64, whole bool, earlier uint64) {
	w, first := must(store.BeginPacked(epoch, map[archive.Part]*archive.Packing{archive.Index: &c.packing})), (epoch-1)*c.facts
	defer w.Discard()
	renumber := func(f *pb.Fact) { f.Epoch, f.Seq = epoch, first+f.GetSeq()%c.facts }
	var summary *pb.Epoch
	for i, row := range c.rows {
		section := row.Key[0]
		if section == 'l' || !whole && section != 'e' && section != 'f' && section != 'p' {
			continue
		}
		if section == 'n' && c.rows[i-1].Key[0] != 'n' && !*month {
			putIdleLine(w, epoch)
		}
		switch value := c.decoded[i].(type) {
		case *pb.Epoch:
			value.Number, value.FirstFact, summary = epoch, first, value
		case *pb.Checkpoint:
			// It names the epoch before, which is a copy too.
			value.Stamp, value.PreviousHash = summary.GetSettledAt(), summary.GetSeal().GetCheckpointHash()
		case *pb.Fact:
			renumber(value)
			row.Key = binary.BigEndian.AppendUint64([]byte{'f'}, value.GetSeq())
		case *pb.HostRecord:
			p := value.GetPayout()
			p.Balance += (earlier - c.earlier) * (p.GetReward() - p.GetFee())
			value.Epoch = epoch
			renumber(value.GetClaim().GetVerdict())
		}
		if c.decoded[i] != nil {
			row.Value = must(proto.Marshal(c.decoded[i]))
		}
		check(w.Put(row.Key, row.Value))
	}
	if whole {
		c.earlier = earlier
	}
	for _, item := range c.record {
		check(w.Append(archive.Record, must(proto.Marshal(item))))
	}
	check(w.Commit())
}
