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
	e := stored{store: s, number: number, summary: new(pb.Epoch)}
	booked := map[protocol.Key][]*pb.Line{}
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
			booked[key] = append(booked[key], line)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for host, err := range scan[pb.HostRecord](e, []byte{sectionHosts}) {
		if err != nil {
			return nil, err
		}
		key := protocol.Key(host.key)
		lines = append(lines, ledger.JoinLines(booked[key], host.value, e.summary)...)
		delete(booked, key)
	}
	for _, rest := range booked {
		lines = append(lines, ledger.JoinLines(rest, nil, e.summary)...)
	}
	return lines, nil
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
