package backup

import (
	"context"
	"errors"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Rest replays the log that follows the backup's last epoch, and returns its lines and the state that a new network takes over.
func (b *Backup) Rest(ctx context.Context) (lines []*pb.Line, ending *pb.Checkpoint, _ error) {
	last, replayed, err := b.lastLedger()
	if err != nil {
		return nil, nil, err
	}
	if replayed.Earlier() != nil {
		return nil, nil, errors.New("the backup ends under rules 1 to 4, whose open epoch has no lines")
	}
	_, err = b.readAll(ctx, last, func(e consensus.Entry) error {
		applied, err := replay(replayed, e)
		if settled, hasLines := applied.Settled.(ledger.Details); hasLines {
			lines = append(lines, linesOf(settled)...)
		}
		return err
	})
	if err := errors.Join(b.checkNotOvertaken(), err); err != nil {
		return nil, nil, err
	}
	ending = replayed.Books()
	return append(lines, linesOf(replayed.View())...), ending, nil
}

func linesOf(epoch ledger.Details) (lines []*pb.Line) {
	keys := map[protocol.Key]bool{}
	for booked := range epoch.Booked() {
		keys[protocol.Key(booked[0].GetHost())] = true
	}
	for position := range epoch.Hosts() {
		keys[protocol.Key(epoch.Key(position))] = true
	}
	for key := range keys {
		lines = append(lines, epoch.Lines(key)...)
	}
	return lines
}
