package ledgertest

import (
	"fmt"
	"maps"
	"slices"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// CheckLines reports an account whose lines do not lead from one checkpoint of a settled epoch to the other.
func CheckLines(settled *ledger.View) error {
	before, after := holdings(settled.Before()), holdings(settled.After())
	keys := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	for lines := range settled.Booked() {
		keys = append(keys, protocol.Key(lines[0].GetHost()))
	}
	if settled.Number() == 1 {
		clear(before) // opening funds are a line
	}
	for _, key := range keys {
		held, err := protocol.AddUp(before[key], settled.Lines(key))
		if err != nil {
			return fmt.Errorf("key %x: %w", key, err)
		}
		if want := after[key]; held != want {
			return fmt.Errorf("key %x holds %d after epoch %d, but its lines come to %d", key, want, settled.Number(), held)
		}
	}
	return nil
}

func holdings(c *pb.Checkpoint) map[protocol.Key]uint64 {
	held := make(map[protocol.Key]uint64, len(c.GetAccounts()))
	for _, a := range c.GetAccounts() {
		held[protocol.Key(a.GetKey())] = protocol.Total(a)
	}
	return held
}
