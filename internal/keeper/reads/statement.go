package reads

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/statements"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// placeToken is the form of a statement's page token: the epoch and index of the page's first line.
const placeToken = "%d.%d"

// ListStatement needs a quorum only for a name, or for a page that reaches the open epoch.
func (s *Service) ListStatement(ctx context.Context, r *pb.ListStatementRequest) (*pb.ListStatementResponse, error) {
	host, err := s.parseHost(r.GetHost())
	if err != nil {
		return nil, err
	}
	query := statements.Query{First: max(r.GetFirstEpoch(), 1), OldestFirst: r.GetOldestFirst(), TransfersOnly: r.GetTransfersOnly(), Size: pageSize(r.GetPageSize())}
	if query.From, err = parsePlace(r.GetPageToken()); err != nil {
		return nil, err
	}
	last := r.GetLastEpoch()
	if !query.OldestFirst && query.From.Epoch > 0 {
		last = min(cmp.Or(last, query.From.Epoch), query.From.Epoch)
	}
	if query.Last, err = s.lastBegun(ctx, last); err != nil {
		return nil, err
	}
	if query.Key, err = s.keyOf(ctx, host); err != nil {
		return nil, err
	}
	page, err := readInTurn(ctx, s, func(reach reach) (statements.Page, error) {
		query.Reach, query.Open = reach, health.DatedView(ctx)
		page, err := s.Statements.List(query)
		serve.Charge(ctx, time.Duration(page.Reads)*fileWork+time.Duration(page.LinesRead)*lineWork)
		return page, err
	})
	if err != nil {
		return nil, err
	}
	answer := &pb.ListStatementResponse{Host: query.Key[:], Lines: page.Lines}
	if page.Next.Epoch > 0 {
		answer.NextPageToken = fmt.Sprintf(placeToken, page.Next.Epoch, page.Next.Index)
	}
	return answer, nil
}

func parsePlace(token string) (place statements.Place, _ error) {
	if token == "" {
		return place, nil
	}
	_, err := fmt.Sscanf(token, placeToken, &place.Epoch, &place.Index)
	if err != nil || place.Epoch == 0 || token != fmt.Sprintf(placeToken, place.Epoch, place.Index) {
		return place, errPageToken
	}
	return place, nil
}

// lastBegun returns an epoch, or the open one if that is earlier or the number is 0, once this keeper is sure to have it.
func (s *Service) lastBegun(ctx context.Context, number uint64) (uint64, error) {
	if number > 0 && number < s.Latest.OpenEpoch() {
		return number, nil
	}
	view, err := s.Health.ConfirmedView(ctx)
	if err != nil {
		return 0, err
	}
	return min(cmp.Or(number, view.Number()), view.Number()), nil
}

// A client is charged for each file that a search looks for, and for each line that it reads. docs/limits.md states these.
const (
	fileWork = 20 * time.Microsecond
	lineWork = 600 * time.Nanosecond
)

func chargeForFiles(ctx context.Context, files int) { serve.Charge(ctx, time.Duration(files)*fileWork) }

// Lines returns the lines that a request names, and halts the keeper if they are damaged. A quorum confirms that one is absent.
func (s *Service) Lines(ctx context.Context, r *pb.ProveLinesRequest) ([]*pb.Line, error) {
	lines, err := s.ownLines(r)
	if pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
		return lines, err
	}
	if _, err := s.Health.ConfirmedView(ctx); err != nil {
		return nil, err
	}
	return s.ownLines(r)
}

func (s *Service) ownLines(r *pb.ProveLinesRequest) ([]*pb.Line, error) {
	if open := s.Core.View().Number(); r.GetEpoch() > open {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has not begun; the open epoch is %d", r.GetEpoch(), open)
	}
	picked, count := make([]*pb.Line, len(r.GetLines())), 0
	err := s.Statements.EachLine(r.GetEpoch(), protocol.Key(r.GetHost()), func(line *pb.Line) {
		count++
		if place := slices.Index(r.GetLines(), line.GetIndex()); place >= 0 {
			picked[place] = line
		}
	})
	if err := s.Health.HaltIfCorrupt(err); err != nil {
		return nil, err
	}
	if s.Core.Broken() {
		return nil, s.Health.Unavailable()
	}
	if place := slices.Index(picked, nil); place >= 0 {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "key %x has %d lines in epoch %d, so none has index %d", r.GetHost(), count, r.GetEpoch(), r.GetLines()[place])
	}
	return picked, nil
}
