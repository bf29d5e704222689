package basis

import (
	"encoding/binary"
	"iter"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A witness names openings by their hashes. One that is among the same rows is stored as
// a varint: how far it stands from the opening that was named before it.

func (b *Basis) stripWitnesses(batches []*pb.Batch) {
	places := map[string]int64{}
	for place, hash := range b.openingHashes(batches) {
		places[string(hash)] = int64(place)
	}
	var last int64
	for name := range namedOpenings(batches) {
		if place, found := places[string(*name)]; found {
			*name, last = binary.AppendVarint(nil, place-last), place
		}
	}
}

func (b *Basis) restoreWitnesses(batches []*pb.Batch) error {
	hashes := b.openingHashes(batches)
	var place int64
	for name := range namedOpenings(batches) {
		if len(*name) == hashSize {
			continue
		}
		step, _ := binary.Varint(*name)
		place += step
		if place < 0 || place >= int64(len(hashes)) {
			return ErrMalformed
		}
		*name = hashes[place]
	}
	return nil
}

func (b *Basis) openingHashes(batches []*pb.Batch) (hashes [][]byte) {
	for command := range commandsOf(batches) {
		if o := command.GetOpening(); o != nil {
			hashes = append(hashes, protocol.WholeOpeningHash(b.Network, o))
		}
	}
	return hashes
}

func namedOpenings(batches []*pb.Batch) iter.Seq[*[]byte] {
	return func(yield func(*[]byte) bool) {
		for _, batch := range batches {
			for _, w := range batch.GetWitnesses() {
				for i := range w.GetOpenings() {
					if !yield(&w.Openings[i]) {
						return
					}
				}
			}
		}
	}
}
