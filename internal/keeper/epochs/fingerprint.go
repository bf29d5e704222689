package epochs

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"iter"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Fingerprint hashes what all sound copies of a file have in common, whichever release wrote them.
// Two copies with one fingerprint give the same answers.
func (s *Store) Fingerprint(f archive.File, table *archive.Table) ([]byte, error) {
	if f.Part == archive.Record {
		return stored{store: s, number: f.Epoch}.fingerprintRecord(table)
	}
	sum := sha256.New()
	for r, err := range table.Scan(nil) {
		if err != nil {
			return nil, err
		}
		hashField(sum, r.Key)
		hashField(sum, r.Value)
	}
	return sum.Sum(nil), nil
}

// FingerprintOfOwn is Fingerprint of the store's own copy.
func (s *Store) FingerprintOfOwn(f archive.File) (fingerprint []byte, _ error) {
	err := s.archive.Check(f, func(table *archive.Table) (err error) {
		fingerprint, err = s.Fingerprint(f, table)
		return err
	})
	return fingerprint, err
}

// CommonEnding returns what a stored epoch has changed in the checkpoint, in a form that all sound copies share. It reads no entry.
func (s *Store) CommonEnding(number uint64) (encoded []byte, _ error) {
	err := s.archive.Check(archive.File{Epoch: number, Part: archive.Record}, func(table *archive.Table) (err error) {
		encoded, _, err = stored{store: s, number: number}.commonEnding(table)
		return err
	})
	return encoded, err
}

// commonEnding also reports whether the record starts with a whole checkpoint, as only some copies do. The ending has its hash.
func (e stored) commonEnding(table *archive.Table) (encoded []byte, startsWhole bool, _ error) {
	whole, ending, err := e.checkedEnds(table)
	if err != nil {
		return nil, false, err
	}
	if ending.GetLayout() < recordLayout {
		after, err := ending.apply(whole)
		if err != nil || whole == nil {
			return nil, false, e.damaged(archive.Record, errMisfit)
		}
		ending = newEnding(whole, after)
	}
	ending.ReplayRows = 0
	encoded, err = proto.Marshal(ending)
	return encoded, whole != nil, err
}

func (e stored) fingerprintRecord(table *archive.Table) ([]byte, error) {
	encoded, startsWhole, err := e.commonEnding(table)
	if err != nil {
		return nil, err
	}
	sum := sha256.New()
	hashField(sum, encoded)
	for entry, err := range e.encodedEntries(table, startsWhole) {
		if err != nil {
			return nil, err
		}
		hashField(sum, entry)
	}
	return sum.Sum(nil), nil
}

func hashField(sum hash.Hash, field []byte) {
	sum.Write(binary.BigEndian.AppendUint64(nil, uint64(len(field))))
	sum.Write(field)
}

// checkedEnds is endsOf for a record that may be forged.
func (e stored) checkedEnds(table *archive.Table) (whole *pb.Checkpoint, _ *Ending, _ error) {
	whole, ending, err := e.endsOf(table)
	switch {
	case err != nil:
		return nil, nil, err
	case len(ending.ProtoReflect().GetUnknown()) > 0: // a reader of the entries could take it for one
		return nil, nil, e.damaged(archive.Record, errors.New("its ending has an unknown field"))
	case whole != nil && !ending.startsFrom(whole):
		return nil, nil, e.damaged(archive.Record, errMisfit)
	}
	return whole, ending, nil
}

// startsFrom reports whether a checkpoint is the one that the ending names as the one before.
func (x *Ending) startsFrom(before *pb.Checkpoint) bool {
	return bytes.Equal(protocol.CheckpointHash(before), x.GetAfter().GetPreviousHash()) &&
		protocol.CheckModules(before) == nil
}

// encodedEntries yields the items between a record's ends. An error ends it.
func (e stored) encodedEntries(table *archive.Table, startsWhole bool) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var position uint64
		for r, err := range table.Scan(nil) {
			if err == nil && !bytes.Equal(r.Key, archive.PositionKey(position)) {
				err = e.damaged(archive.Record, errors.New("its items are not numbered in order"))
			}
			if err != nil {
				yield(nil, err)
				return
			}
			isEnd := position == 0 && startsWhole || position == table.Len()-1
			if !isEnd && !yield(r.Value, nil) {
				return
			}
			position++
		}
	}
}
