package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// Entries and snapshots are stored as a format byte, one word and a payload.
// A new layout takes a new format byte.
const (
	formatProposal         = 1 // the stamp, then the proposal
	formatUnchainedRejoin  = 2 // an incarnation, as logged before there was a chain
	formatUnsignedSnapshot = 3 // a stamp no earlier than its entries', then the state
	formatName             = 4 // the stamp, then a copyName; it is only ever sent, never stored
	formatRejoin           = 5 // an incarnation
	formatSnapshot         = 6 // the chain's stamp, its hash, a list of signatures, then the state

	prefixSize = 1 + 8
	nameSize   = 3*8 + sha256.Size
)

func frame(format byte, w uint64, payload []byte) []byte {
	data := append(make([]byte, 0, prefixSize+len(payload)), format)
	return append(appendWords(data, w), payload...)
}

func unframe(format byte, data []byte) (w uint64, payload []byte, ok bool) {
	if len(data) < prefixSize || data[0] != format {
		return 0, nil, false
	}
	return word(data[1:], 0), data[prefixSize:], true
}

// newProposal copies data into an entry that the leader has yet to stamp.
func newProposal(data []byte) (*pb.Entry, error) {
	if len(data) > consensus.MaxProposal {
		return nil, consensus.ErrTooLarge
	}
	if len(data) == 0 {
		return nil, errors.New("the proposal is empty")
	}
	return &pb.Entry{Data: frame(formatProposal, 0, data)}, nil
}

func setStamp(proposal *pb.Entry, stamp int64) {
	binary.BigEndian.PutUint64(proposal.Data[1:], uint64(stamp))
}

// isStamped reports whether an entry is a proposal, or the name of one.
func isStamped(e *pb.Entry) bool {
	_, proposal := proposalOf(e)
	_, named := nameOf(e)
	return proposal || named
}

// stampOfEntry takes a proposal, or the name of one.
func stampOfEntry(e *pb.Entry) int64 { return int64(word(e.GetData()[1:], 0)) }

func frameName(stamp int64, name copyName) []byte {
	return frame(formatName, uint64(stamp), append(appendWords(nil, name.keeper, name.incarnation, name.number), name.hash[:]...))
}

func nameOf(e *pb.Entry) (copyName, bool) {
	_, name, ok := unframe(formatName, e.GetData())
	if !ok || len(name) != nameSize || e.GetType() != pb.EntryNormal {
		return copyName{}, false
	}
	return copyName{word(name, 0), word(name, 1), word(name, 2), digest(name[3*8:])}, true
}

func proposalOf(e *pb.Entry) (consensus.Entry, bool) {
	stamp, data, ok := unframe(formatProposal, e.GetData())
	return consensus.Entry{Index: e.GetIndex(), Stamp: int64(stamp), Data: data}, ok && len(data) > 0 && e.GetType() == pb.EntryNormal
}

func rejoinOf(e *pb.Entry) (incarnation uint64, ok bool) {
	incarnation, _, ok = unframe(formatRejoin, e.GetData())
	return incarnation, ok && e.GetType() == pb.EntryNormal
}

// checkFormat stops a keeper from skipping entries that a newer one applies.
func checkFormat(e *pb.Entry) error {
	_, proposal := proposalOf(e)
	_, rejoin := rejoinOf(e)
	_, _, oldRejoin := unframe(formatUnchainedRejoin, e.GetData())
	_, change := memberChangeOf(e)
	if proposal || rejoin || change || e.GetType() == pb.EntryNormal && (oldRejoin || len(e.GetData()) == 0) {
		return nil
	}
	return fmt.Errorf("entry %d has an unknown format", e.GetIndex())
}

// Entries yields the proposals from one index to another, inclusive. They
// must have been applied. If they have been compacted, it yields an error.
func Entries(log *wal.Log, from, to uint64) iter.Seq2[consensus.Entry, error] {
	return func(yield func(consensus.Entry, error) bool) {
		for next := max(from, bootstrapIndex+1); next <= to; {
			page, err := log.Entries(next, to+1, maxMessageBytes)
			if err != nil {
				yield(consensus.Entry{}, fmt.Errorf("reading entry %d: %w", next, err))
				return
			}
			for _, e := range page {
				if entry, ok := proposalOf(e); ok && !yield(entry, nil) {
					return
				}
			}
			next += uint64(len(page))
		}
	}
}
