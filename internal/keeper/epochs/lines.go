package epochs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Books is the part of an epoch's index that says whose funds changed. The lines of
// payouts are not stored: they follow from the hosts' records.
type Books struct {
	index
	// booked has the sections of lines and their names. It is the index itself, unless that is of layout 1.
	booked *archive.Table
}

// ReadBooks opens an epoch's books for a run of look-ups. An index of layout 1 has
// no lines, so openOld is then called for a table of the rows of OldLines.
func (s *Store) ReadBooks(number uint64, openOld func() (*archive.Table, error), use func(Books) error) error {
	return stored{store: s, number: number, summary: new(pb.Epoch)}.read(func(i index) error {
		layout, err := i.readSummary()
		if err != nil {
			return err
		}
		if err := i.checkLineage(); err != nil {
			return err
		}
		if layout >= layoutWithLines {
			return use(Books{i, i.table})
		}
		old, err := openOld()
		if err != nil {
			return err
		}
		defer old.Close()
		return use(Books{i, old})
	})
}

// EachLine passes on a key's lines in the epoch, oldest first.
func (b Books) EachLine(key protocol.Key, take func(*pb.Line)) error {
	joiner := ledger.LineJoiner{Take: take}
	for r, err := range withPrefix(b.booked, textKey(sectionLines, key[:])) {
		line := new(pb.Line)
		if err := b.decode(archive.Index, r.Value, err, line); err != nil {
			return err
		}
		line.Epoch, line.Host = b.number, key[:]
		joiner.Add(line)
	}
	host := new(pb.HostRecord)
	if err := b.get(textKey(sectionHosts, key[:]), host, nil); err != nil {
		return err
	}
	joiner.End(host, b.summary)
	return nil
}

// KeyOf returns the key that had a name, or nil if no host or line of the epoch has it.
func (b Books) KeyOf(name string) ([]byte, error) {
	named := new(pb.HostRecord)
	if err := b.get(textKey(sectionNames, name), named, nil); err != nil || named.GetKey() != nil {
		return named.GetKey(), err
	}
	err := index{b.stored, b.booked}.get(textKey(sectionLineNames, name), named, nil)
	return named.GetKey(), err
}

// Term returns what Terms yields for a host, given its name or its key in hex.
func Term(host string) []byte {
	if key, isKey := protocol.ParseKey(host); isKey {
		return textKey(sectionHosts, key[:])
	}
	return textKey(sectionNames, host)
}

// Terms returns lists, each in order, that together hold the key and the name of
// every account that has a record or a line in the epoch. A term may be repeated.
func (b Books) Terms() []iter.Seq2[archive.Row, error] {
	list := func(table *archive.Table, section, as byte, suffix int) iter.Seq2[archive.Row, error] {
		return func(yield func(archive.Row, error) bool) {
			for r, err := range withPrefix(table, []byte{section}) {
				if err != nil {
					yield(archive.Row{}, err)
					return
				}
				if !yield(archive.Row{Key: textKey(as, r.Key[1:len(r.Key)-suffix])}, nil) {
					return
				}
			}
		}
	}
	return []iter.Seq2[archive.Row, error]{
		list(b.table, sectionHosts, sectionHosts, 0), list(b.booked, sectionLines, sectionHosts, linePlaceSize),
		list(b.table, sectionNames, sectionNames, 0), list(b.booked, sectionLineNames, sectionNames, 0),
	}
}

// withPrefix yields the rows whose keys start with prefix. An error ends it.
func withPrefix(table *archive.Table, prefix []byte) iter.Seq2[archive.Row, error] {
	return func(yield func(archive.Row, error) bool) {
		for r, err := range table.Scan(prefix) {
			if err == nil && !bytes.HasPrefix(r.Key, prefix) || !yield(r, err) {
				return
			}
		}
	}
}

// linePlaceSize is the length of the number that follows the host in the key of a line.
const linePlaceSize = 4

// named is a row of a section of names.
type named struct {
	name string
	key  []byte
}

func (w *writer) putNames(section byte, names []named) {
	slices.SortFunc(names, func(a, b named) int { return cmp.Compare(a.name, b.name) })
	for _, n := range names {
		w.put(textKey(section, n.name), &pb.HostRecord{Key: n.key})
	}
}

// putLines stores booked lines, and those of their names that are not hosts' names in the epoch.
func (w *writer) putLines(booked iter.Seq[[]*pb.Line], hostName func(key []byte) string) {
	var names []named
	for lines := range booked {
		for place, l := range lines {
			key := binary.BigEndian.AppendUint32(textKey(sectionLines, l.GetHost()), uint32(place))
			w.put(key, withoutEpochAndHost(l))
		}
		if last := lines[len(lines)-1]; last.GetName() != "" && last.GetName() != hostName(last.GetHost()) {
			names = append(names, named{last.GetName(), last.GetHost()})
		}
	}
	w.putNames(sectionLineNames, names)
}

func withoutEpochAndHost(line *pb.Line) *pb.Line {
	short := proto.CloneOf(line)
	short.Epoch, short.Host = 0, nil
	return short
}
