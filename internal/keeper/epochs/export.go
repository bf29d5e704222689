package epochs

import (
	"iter"

	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// lastVersionWithAuthority is the last whose exports name the certificate authority.
const lastVersionWithAuthority = 2

// Export sends all that is needed to recompute a stored epoch. The items are the
// same on every keeper and in every backup. If its openings are wanted, it sends
// nothing and refuses with REASON_NOT_FOUND once they have been pruned, and with
// REASON_UNAVAILABLE until its proofs are gathered.
func (s *Store) Export(
	network *pb.Network, number uint64, withOpenings bool, send func(*pb.ExportResponse) error,
) error {
	epoch, err := s.Epoch(number)
	if err != nil {
		return err
	}
	x := exporter{stored: epoch.(stored), send: send}
	if withOpenings {
		if x.openings, err = x.openOpenings(); err != nil {
			return err
		}
		defer x.openings.close()
	}
	before, after, err := s.Checkpoints(number)
	if err != nil {
		return err
	}
	if !x.endsAt(after) {
		return x.ofAnotherHistory(archive.Record)
	}
	if err := x.start(network, before); err != nil {
		return err
	}
	if err := x.sendEntries(); err != nil {
		return err
	}
	if err := x.results(); err != nil {
		return err
	}
	return send(&pb.ExportResponse{Item: &pb.ExportResponse_After{After: after}})
}

type exporter struct {
	stored
	send func(*pb.ExportResponse) error
	// openings is nil if the export is without them.
	openings *openings
}

// start sends the network, with the epoch's format and first roster, and the checkpoint before.
// A network file's own version and keepers depend on when it was written.
func (x exporter) start(file *pb.Network, before *pb.Checkpoint) error {
	network := &pb.Network{
		Version: protocol.FormatOf(x.summary), Keepers: before.GetRoster().GetKeepers(),
		Name: file.GetName(), GroupKey: file.GetGroupKey(), OperatorKey: file.GetOperatorKey(),
		GenesisHash: file.GetGenesisHash(),
	}
	// The authority can be replaced, so keepers' files differ in it. Released exports keep the bytes that they had.
	if network.GetVersion() <= lastVersionWithAuthority {
		network.CaPem = file.GetCaPem()
	}
	if err := x.send(&pb.ExportResponse{Item: &pb.ExportResponse_Network{Network: network}}); err != nil {
		return err
	}
	return x.send(&pb.ExportResponse{Item: &pb.ExportResponse_Before{Before: before}})
}

// sendEntries sends the record without its checkpoints.
func (x exporter) sendEntries() error {
	for entry, err := range x.entries() {
		if err == nil && x.openings != nil {
			err = x.openings.restore(entry)
		}
		if err == nil {
			err = x.send(&pb.ExportResponse{Item: &pb.ExportResponse_Entry{Entry: entry}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// entries yields the entries as they are stored. An error ends it.
func (e stored) entries() iter.Seq2[*pb.Entry, error] {
	return e.decodeEntries(e.store.archive.Stream(e.number, archive.Record, 0))
}

// skim is entries for a reader that needs nothing which archive.Table.Skim may leave out. Orders and proofs' digests are whole.
func (e stored) skim() iter.Seq2[*pb.Entry, error] {
	return e.decodeEntries(func(yield func([]byte, error) bool) {
		table, err := e.store.archive.Table(e.file(archive.Record))
		if err != nil {
			yield(nil, err)
			return
		}
		defer table.Close()
		table.Skim().Scan(nil)(func(row archive.Row, err error) bool { return yield(row.Value, err) })
	})
}

// decodeEntries yields the entries among a record's items.
func (e stored) decodeEntries(items iter.Seq2[[]byte, error]) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		for value, err := range items {
			item := new(pb.ExportResponse)
			if err := e.decode(archive.Record, value, err, item); err != nil {
				yield(nil, err)
				return
			}
			if item.GetEntry() != nil && !yield(item.GetEntry(), nil) {
				return
			}
		}
	}
}

// results sends the summary, the facts and the hosts.
func (x exporter) results() error {
	if err := x.send(&pb.ExportResponse{Item: &pb.ExportResponse_Epoch{Epoch: x.summary}}); err != nil {
		return err
	}
	err := sendSection(x, sectionFacts, func(fact *pb.Fact) *pb.ExportResponse {
		return &pb.ExportResponse{Item: &pb.ExportResponse_Fact{Fact: fact}}
	})
	if err != nil {
		return err
	}
	return sendSection(x, sectionHosts, func(host *pb.HostRecord) *pb.ExportResponse {
		return &pb.ExportResponse{Item: &pb.ExportResponse_Host{Host: host}}
	})
}

func sendSection[T any, M message[T]](x exporter, section byte, wrap func(M) *pb.ExportResponse) error {
	for r, err := range scan[T, M](x.stored, []byte{section}) {
		if err == nil {
			err = x.send(wrap(r.value))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
