package reads

import (
	"cmp"
	"context"
	"encoding/hex"
	"time"

	"kestrelgrid.example/assay/internal/keeper/statements"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// sumsAPage is above other pages' size, since each page opens every epoch's file again.
const sumsAPage = 4096

// SumLines uses the next account's key as the page token.
func (s *Service) SumLines(ctx context.Context, r *pb.SumLinesRequest) (*pb.SumLinesResponse, error) {
	first, last := r.GetFirstEpoch(), r.GetLastEpoch()
	if first == 0 || last < first || last-first >= protocol.MaxSummedEpochs {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "ask for 1 to %d epochs, not for %d to %d", protocol.MaxSummedEpochs, first, last)
	}
	from, err := pageKey(r.GetPageToken())
	if err != nil {
		return nil, err
	}
	if err := s.needArchived(ctx, last); err != nil {
		return nil, err
	}
	size := int(min(cmp.Or(r.GetPageSize(), sumsAPage), sumsAPage))
	page, err := readInTurn(ctx, s, func(reach reach) (statements.SumsPage, error) {
		page, err := s.Statements.Sum(first, last, from, size, reach)
		serve.Charge(ctx, time.Duration(last-first+1)*fileWork+time.Duration(page.LinesRead)*lineWork)
		return page, err
	})
	if err != nil {
		return nil, err
	}
	return &pb.SumLinesResponse{Accounts: page.Accounts, NextPageToken: hex.EncodeToString(page.Next)}, nil
}
