package epochs

import (
	"errors"
	"io/fs"
	"iter"

	"kestrelgrid.example/assay/internal/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Export sends all that is needed to recompute a stored epoch. The items are the
// same on every keeper and in every backup. If its openings are wanted but have
// been pruned, it sends nothing and refuses with REASON_NOT_FOUND.
func (s *Store) Export(
	network *pb.Network, number uint64, withOpenings bool, send func(*pb.ExportResponse) error,
) error {
	epoch, err := s.Epoch(number)
	if err != nil {
		return err
	}
	x := exporter{stored: epoch.(stored), send: send}
	if withOpenings {
		table, err := s.archive.Table(archive.File{Epoch: number, Part: archive.Openings})
		if errors.Is(err, fs.ErrNotExist) {
			return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the openings of epoch %d are past their retention; it can be exported without them", number)
		} else if err != nil {
			return err
		}
		defer table.Close()
		next, stop := iter.Pull2(table.Scan(nil))
		defer stop()
		x.nextOpening = next
	}
	before, after, err := s.Checkpoints(number)
	if err != nil {
		return err
	}
	if err := x.start(network, before); err != nil {
		return err
	}
	if err := x.entries(); err != nil {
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
	// nextOpening is nil if openings stay without their bulk.
	nextOpening func() (archive.Row, error, bool)
}

// start sends the network, with the epoch's rules and first roster, and the checkpoint before.
// A network file's own version and keepers depend on when it was written.
func (x exporter) start(file *pb.Network, before *pb.Checkpoint) error {
	network := &pb.Network{
		Version: protocol.RulesOf(x.summary), Keepers: before.GetRoster().GetKeepers(),
		Name: file.GetName(), GroupKey: file.GetGroupKey(), OperatorKey: file.GetOperatorKey(),
		GenesisHash: file.GetGenesisHash(), CaPem: file.GetCaPem(),
	}
	if err := x.send(&pb.ExportResponse{Item: &pb.ExportResponse_Network{Network: network}}); err != nil {
		return err
	}
	return x.send(&pb.ExportResponse{Item: &pb.ExportResponse_Before{Before: before}})
}

// entries sends the record without its checkpoints.
func (x exporter) entries() error {
	for value, err := range x.store.archive.Stream(x.number, archive.Record, 0) {
		item := new(pb.ExportResponse)
		if err := x.decode(archive.Record, value, err, item); err != nil {
			return err
		}
		if item.GetEntry() == nil {
			continue
		}
		for _, command := range item.GetEntry().GetBatch().GetCommands() {
			if err := x.restore(command.GetOpening()); err != nil {
				return err
			}
		}
		if err := x.send(item); err != nil {
			return err
		}
	}
	return nil
}

// restore gives an opening its outputs and proof back.
func (x exporter) restore(opening *pb.Opening) error {
	if opening == nil || x.nextOpening == nil {
		return nil
	}
	r, err, ok := x.nextOpening()
	if !ok {
		return x.damaged(archive.Openings, errors.New("it holds fewer openings than the record"))
	}
	bulk := new(pb.Opening)
	err = x.decode(archive.Openings, r.Value, err, bulk)
	opening.Outputs, opening.Proof = bulk.GetOutputs(), bulk.GetProof()
	return err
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
