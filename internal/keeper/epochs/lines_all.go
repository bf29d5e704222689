package epochs

import (
	"iter"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// AllLines returns every line of an epoch, each account's oldest first.
func (s *Store) AllLines(number uint64) (lines []*pb.Line, _ error) {
	if err := s.EachLine(number, func(line *pb.Line) { lines = append(lines, line) }); err != nil {
		return nil, err
	}
	return lines, nil
}

// EachLine passes on those of AllLines one at a time.
func (s *Store) EachLine(number uint64, take func(*pb.Line)) error {
	e := stored{store: s, number: number, summary: new(pb.Epoch)}
	joiners := map[protocol.Key]*ledger.LineJoiner{}
	joinerOf := func(key protocol.Key) *ledger.LineJoiner {
		if joiners[key] == nil {
			joiners[key] = &ledger.LineJoiner{Take: take}
		}
		return joiners[key]
	}
	err := e.read(func(i index) error {
		layout, err := i.readSummary()
		if err != nil {
			return err
		}
		rows := withPrefix(i.table, []byte{sectionLines})
		if layout < layoutWithLines {
			rows = s.oldLineRows(number)
		}
		for r, err := range rows {
			line := new(pb.Line)
			if err := e.decode(archive.Index, r.Value, err, line); err != nil {
				return err
			}
			key := protocol.Key(r.Key[1 : len(r.Key)-linePlaceSize])
			line.Epoch, line.Host = number, key[:]
			joinerOf(key).Add(line)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for host, err := range scan[pb.HostRecord](e, []byte{sectionHosts}) {
		if err != nil {
			return err
		}
		key := protocol.Key(host.key)
		joinerOf(key).End(host.value, e.summary)
		delete(joiners, key)
	}
	for _, rest := range joiners {
		rest.End(nil, e.summary)
	}
	return nil
}

// oldLineRows yields those of OldLines that are lines.
func (s *Store) oldLineRows(number uint64) iter.Seq2[archive.Row, error] {
	return func(yield func(archive.Row, error) bool) {
		rows, err := s.OldLines(number)
		if err != nil {
			yield(archive.Row{}, err)
		}
		for _, r := range rows {
			if r.Key[0] == sectionLines && !yield(r, nil) {
				return
			}
		}
	}
}
