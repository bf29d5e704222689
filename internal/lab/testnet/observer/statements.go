package observer

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// newestLines is how many lines a reader asks one keeper for during the run.
	newestLines = 8
	// wholeStatements bounds how many are read at the end. A larger run has an even sample read.
	wholeStatements = 512
)

// readNewestLines records the end of a host's statement as one keeper shows it.
func (o *observer) readNewestLines(ctx context.Context, keeper uint64, t target) {
	e := &history.Event{AtUs: o.record.Now(), Epoch: t.epoch, Keeper: keeper}
	response, err := o.Client.At(keeper).ListStatement(ctx, &pb.ListStatementRequest{Host: hex.EncodeToString(t.host), PageSize: newestLines})
	if read := history.NewStatementRead(t.host, response); read != nil {
		e.Kind = &history.Event_StatementRead{StatementRead: read}
		o.record.Finish(e, err)
	}
}

// readStatements records the whole statements of the watched hosts and of some keys, after the last epoch.
func (o *observer) readStatements(ctx context.Context, keys []protocol.Key) error {
	hosts := slices.Clone(o.targets.watched)
	for some := range slices.Chunk(keys, len(keys)/wholeStatements+1) {
		hosts = append(hosts, some[0][:])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(accountReaders)
	for _, host := range hosts {
		group.Go(func() error { return o.readStatement(ctx, host) })
	}
	return group.Wait()
}

// readStatement records a host's whole statement. If keepers contradict each other, it records each one's, for the checker to judge.
func (o *observer) readStatement(ctx context.Context, host []byte) error {
	_, failure := o.readStatementAt(ctx, o.Client, 0, host)
	if failure == nil {
		return nil
	}
	var first *history.StatementRead
	for _, k := range o.Client.Keepers() {
		read, err := o.readStatementAt(ctx, o.Client.At(k.GetId()), k.GetId(), host)
		first = cmp.Or(first, read)
		if err == nil && o.contradict(first.GetLines(), read.GetLines()) {
			failure = nil
		}
	}
	return failure
}

// contradict reports whether two statements differ in the scenario's epochs. Those have settled, so no later line explains it.
func (o *observer) contradict(a, b []*pb.Line) bool {
	settled := func(lines []*pb.Line) []*pb.Line {
		return slices.DeleteFunc(slices.Clone(lines), func(l *pb.Line) bool { return l.GetEpoch() > o.Scenario.Epochs })
	}
	return !slices.EqualFunc(settled(a), settled(b), func(a, b *pb.Line) bool { return proto.Equal(a, b) })
}

func (o *observer) readStatementAt(ctx context.Context, c *client.Client, keeper uint64, host []byte) (*history.StatementRead, error) {
	read := &history.StatementRead{Host: host, Whole: true}
	for line, err := range c.Statement(ctx, hex.EncodeToString(host), 0, 0) {
		if err != nil {
			return nil, fmt.Errorf("read a statement: %w", err)
		}
		read.Lines = append(read.Lines, line)
	}
	o.record.Write(&history.Event{AtUs: o.record.Now(), Epoch: o.Scenario.Epochs, Keeper: keeper, Kind: &history.Event_StatementRead{StatementRead: read}})
	return read, nil
}
