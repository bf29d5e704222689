package reads

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// longestSearch ends a page early. Only epochs from before version 5 take long, since their digests are not stored.
	longestSearch = 200 * time.Millisecond
	// ordersPageBytes ends a page of orders early.
	ordersPageBytes = 512 << 10
	// decodedWork is what a client is charged for each order, and for each account or command of such an older epoch.
	decodedWork = 3 * time.Microsecond
)

// digests reads one part of epochs' digests for one call.
type digests[T any] struct {
	*Service
	open   func(*ledger.View) T
	stored func(*epochs.Digests, uint64) (T, error)
	reader *epochs.Digests
	files  int
	// took includes waits for the disk or a bucket, so it ends a page but is not charged.
	took time.Duration
}

func newDigests[T any](s *Service, open func(*ledger.View) T, stored func(*epochs.Digests, uint64) (T, error)) *digests[T] {
	return &digests[T]{Service: s, open: open, stored: stored, reader: s.Core.Store().Digests()}
}

func (d *digests[T]) work() time.Duration {
	return time.Duration(d.files)*fileWork + time.Duration(d.reader.Decoded)*decodedWork
}

// of needs a quorum unless the epoch is settled. Number 0 is the open one.
func (d *digests[T]) of(ctx context.Context, number uint64) (none T, _ error) {
	if number == 0 || number >= d.Latest.OpenEpoch() {
		view, err := d.Health.ConfirmedView(ctx)
		switch {
		case err != nil:
			return none, err
		case number > view.Number():
			return none, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has not begun; the open epoch is %d", number, view.Number())
		case number == 0 || number == view.Number():
			return d.open(view), nil
		}
	}
	if err := d.needArchived(ctx, number); err != nil {
		return none, err
	}
	type timed struct {
		digest T
		took   time.Duration
	}
	read, err := readInTurn(ctx, d.Service, func(reach reach) (timed, error) {
		if err := reach(number); err != nil {
			return timed{}, err
		}
		start := time.Now()
		digest, err := d.stored(d.reader, number)
		return timed{digest, time.Since(start)}, err
	})
	d.files++
	d.took += read.took
	return read.digest, err
}

// ListFigures needs a quorum only for the open epoch.
func (s *Service) ListFigures(ctx context.Context, r *pb.ListFiguresRequest) (*pb.ListFiguresResponse, error) {
	if n := len(r.GetEpochs()); n == 0 || n > protocol.MaxFigures {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "ask for 1 to %d epochs, not %d", protocol.MaxFigures, n)
	}
	answer, read := new(pb.ListFiguresResponse), newDigests(s, (*ledger.View).Figures, (*epochs.Digests).Figures)
	for _, number := range r.GetEpochs() {
		figures, err := read.of(ctx, number)
		if err != nil {
			return nil, err
		}
		answer.Figures = append(answer.Figures, figures)
		if read.took > longestSearch {
			break
		}
	}
	serve.Charge(ctx, read.work())
	return answer, nil
}

// ListOrders uses the next order's epoch, and its place in that, as the page token.
func (s *Service) ListOrders(ctx context.Context, r *pb.ListOrdersRequest) (*pb.ListOrdersResponse, error) {
	at, err := parsePlace(r.GetPageToken())
	if err != nil {
		return nil, err
	}
	if first := max(r.GetFirstEpoch(), 1); at.Epoch < first {
		at.Epoch, at.Index = first, 0
	}
	last, err := s.lastBegun(ctx, r.GetLastEpoch())
	if err != nil {
		return nil, err
	}
	// One more than fits shows that an epoch goes on.
	wanted := pageSize(r.GetPageSize()) + 1
	read := newDigests(s,
		func(v *ledger.View) []*pb.OrderSummary {
			all := v.Orders()
			return all[min(int(at.Index), len(all)):]
		},
		func(d *epochs.Digests, number uint64) ([]*pb.OrderSummary, error) {
			return d.Orders(number, int(at.Index), wanted)
		})
	answer, bytes := new(pb.ListOrdersResponse), 0
	hasRoom := func() bool { return len(answer.Orders) < pageSize(r.GetPageSize()) && bytes < ordersPageBytes }
	for at.Epoch <= last && hasRoom() && read.took <= longestSearch {
		orders, err := read.of(ctx, at.Epoch)
		if err != nil {
			return nil, err
		}
		for ; len(orders) > 0 && hasRoom(); orders, at.Index = orders[1:], at.Index+1 {
			answer.Orders = append(answer.Orders, orders[0])
			bytes += proto.Size(orders[0])
		}
		if len(orders) == 0 {
			at.Epoch, at.Index = at.Epoch+1, 0
		}
	}
	if at.Epoch <= last {
		answer.NextPageToken = fmt.Sprintf(placeToken, at.Epoch, at.Index)
	}
	serve.Charge(ctx, read.work())
	return answer, nil
}
