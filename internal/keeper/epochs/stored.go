package epochs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/bounded"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

type stored struct {
	store   *Store
	number  uint64
	summary *pb.Epoch
	// from is the file whose rows are being decoded, if that may be a copy with little room.
	from *archive.Table
}

func (e stored) file(part archive.Part) archive.File {
	return archive.File{Epoch: e.number, Part: part}
}

func (e stored) path(part archive.Part) string { return e.store.archive.Path(e.file(part)) }

func (e stored) damaged(part archive.Part, cause error) error {
	return &disk.CorruptError{Path: e.path(part), Reason: cause.Error()}
}

// notCopiedError reports a file that a refill has yet to bring. Callers treat it like any other that is missing.
type notCopiedError struct{ *disk.CorruptError }

func (e notCopiedError) Error() string { return "this keeper has yet to copy " + e.Path }

func (e notCopiedError) Unwrap() error { return e.CorruptError }

// decode parses a value that was read with the given error.
func (e stored) decode(part archive.Part, value []byte, err error, into proto.Message) error {
	if err == nil {
		err = e.from.AdmitDecoding(new(uint64), value, into)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err != nil && e.store.Untraced(e.number) {
		return notCopiedError{&disk.CorruptError{Path: e.path(part), Reason: err.Error()}}
	}
	if err == nil {
		err = bounded.OfRow(value).Unmarshal(value, into)
	}
	if err != nil {
		return e.damaged(part, err)
	}
	return nil
}

// index is an epoch's open index.
type index struct {
	stored
	table *archive.Table
}

// read opens the index once for a run of look-ups.
func (e stored) read(use func(index) error) error {
	table, err := e.store.archive.Table(archive.File{Epoch: e.number, Part: archive.Index})
	if err != nil {
		return e.decode(archive.Index, nil, err, nil)
	}
	defer table.Close()
	return use(index{e, table})
}

// readSummary fills in the summary, and returns the layout of the index, which its key names.
func (i index) readSummary() (layout uint64, _ error) {
	i.from = i.table
	for r, err := range withPrefix(i.table, []byte{sectionSummary}) {
		if err != nil {
			return 0, err
		}
		if len(r.Key) != len(numberKey(sectionSummary, 0)) {
			break
		}
		layout = binary.BigEndian.Uint64(r.Key[1:])
		if layout != layoutWithoutLines && layout != layoutWithLines {
			return 0, &disk.VersionError{Path: i.path(archive.Index), Found: layout, Newest: layoutWithLines}
		}
		if err := i.decode(archive.Index, r.Value, nil, i.summary); err != nil {
			return 0, err
		}
		if seal := i.summary.GetSeal(); !bytes.Equal(protocol.SealID(i.store.network, seal), seal.GetId()) {
			return 0, i.ofAnotherNetwork()
		}
		return layout, nil
	}
	return 0, i.damaged(archive.Index, errors.New("it has no summary"))
}

// get reads one row, or returns missing.
func (i index) get(key []byte, into proto.Message, missing error) error {
	value, found, err := i.table.Get(key)
	if err == nil && !found {
		return missing
	}
	return i.decode(archive.Index, value, err, into)
}

// follow reads the host that a row of the claims or names points to.
func (i index) follow(key []byte, record *pb.HostRecord, missing error) error {
	if err := i.get(key, record, missing); err != nil {
		return err
	}
	return i.get(textKey(sectionHosts, record.GetKey()), record, i.dangling())
}

func (i index) dangling() error {
	return i.damaged(archive.Index, errors.New("it points to a host that it does not hold"))
}

// hostRecords reads many rows, or returns what missing gives for the place of the first that the index lacks.
func (i index) hostRecords(keys [][]byte, missing func(place int) error) ([]*pb.HostRecord, error) {
	records := make([]*pb.HostRecord, len(keys))
	err := i.table.GetEach(keys, func(place int, value []byte) error {
		records[place] = new(pb.HostRecord)
		return i.decode(archive.Index, value, nil, records[place])
	})
	if err != nil {
		return nil, i.decode(archive.Index, nil, err, nil)
	}
	if place := slices.Index(records, nil); place >= 0 {
		return nil, missing(place)
	}
	return records, nil
}

// message is a pointer to a generated message type.
type message[T any] interface {
	*T
	proto.Message
}

// row is one decoded row of a section, with the section's byte cut from its key.
type row[M any] struct {
	key   []byte
	value M
}

// scan yields the rest of the section that the key from is in. An error ends it.
func scan[T any, M message[T]](e stored, from []byte) iter.Seq2[row[M], error] {
	return func(yield func(row[M], error) bool) {
		for r, err := range e.store.archive.Scan(e.number, from) {
			if err == nil && (len(r.Key) == 0 || r.Key[0] != from[0]) {
				return
			}
			value := M(new(T))
			if err := e.decode(archive.Index, r.Value, err, value); err != nil {
				yield(row[M]{}, err)
				return
			}
			if !yield(row[M]{r.Key[1:], value}, nil) {
				return
			}
		}
	}
}

func page[T any, M message[T]](e stored, from []byte, limit int) (values []M, _ error) {
	for r, err := range scan[T, M](e, from) {
		if err != nil || len(values) == limit {
			return values, err
		}
		values = append(values, r.value)
	}
	return values, nil
}

func (e stored) Summary() *pb.Epoch { return e.summary }

func (e stored) Host(host string) (*pb.HostRecord, error) {
	record, missing := new(pb.HostRecord), NoHost(e.number, host)
	return record, e.read(func(i index) error {
		if key, isKey := protocol.ParseKey(host); isKey {
			return i.get(textKey(sectionHosts, key[:]), record, missing)
		}
		return i.follow(textKey(sectionNames, host), record, missing)
	})
}

func (e stored) Claimants(claims []uint32) (hosts []*pb.HostRecord, _ error) {
	keys := make([][]byte, len(claims))
	for n, claim := range claims {
		keys[n] = numberKey(sectionClaims, uint64(claim))
	}
	err := e.read(func(i index) error {
		pointers, err := i.hostRecords(keys, func(n int) error { return NoClaim(e.number, claims[n]) })
		if err != nil {
			return err
		}
		for n, pointer := range pointers {
			keys[n] = textKey(sectionHosts, pointer.GetKey())
		}
		hosts, err = i.hostRecords(keys, func(int) error { return i.dangling() })
		return err
	})
	return hosts, err
}

func (e stored) Hosts(from []byte, limit int) ([]*pb.HostRecord, error) {
	return page[pb.HostRecord](e, textKey(sectionHosts, from), limit)
}

func (e stored) Facts(from uint64, limit int) ([]*pb.Fact, error) {
	return page[pb.Fact](e, numberKey(sectionFacts, from), limit)
}

func (e stored) Seats() (*Seats, error) {
	s := &e.store.seatsOnDisk
	if e.store.Moved(e.number) {
		s = &e.store.seatsInBucket
	}
	s.Lock()
	defer s.Unlock()
	if s.epoch == e.number {
		return s.seats, nil
	}
	var rows []committee.Row
	names := map[string]string{}
	for r, err := range scan[pb.Account](e, []byte{sectionSeats}) {
		if err != nil {
			return nil, err
		}
		names[string(r.key)] = r.value.GetName()
		rows = append(rows, committee.Row{ID: r.key, Weight: r.value.GetWeight(), Class: r.value.GetClass()})
	}
	table, err := committee.NewTableOrEmpty(rows)
	if err == nil && table.Total() != protocol.SealedWeight(e.summary.GetSeal()) {
		err = errors.New("its weight table is not the one that was sealed")
	}
	if err != nil {
		return nil, e.damaged(archive.Index, err)
	}
	s.epoch, s.seats = e.number, &Seats{Table: table, Name: func(row int) string { return names[string(table.Row(row).ID)] }}
	return s.seats, nil
}
