package client

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

var (
	errDamagedBriefs = errors.New("its briefs are not those that were asked for")
	errFalseBriefs   = errors.New("its briefs are not the record's")
)

// briefsThroughRelay takes first-round briefs on the relay's word, since keepers refuse a ballot that rests on false ones.
// About every other claim it asks a keeper, so a relay can neither withhold a brief nor call a claim done.
func briefsThroughRelay(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	a := attemptOf(ctx)
	wait := min(a.wait, a.patience)
	unsigned, err := callRelay(ctx, a, wait, relayCopy.GetBriefs, &pb.GetBriefsRequest{
		Epoch: r.GetEpoch(), Round: r.GetRound(), Claims: r.GetClaims(), WaitMs: wait.Milliseconds(),
	})
	if err != nil {
		return nil, err
	}
	// A relay does not know who has voted. And a false list of samples could leave a second committee's slot with no vote to refuse.
	if r.GetRound() != protocol.FirstRound || len(r.GetValidator()) > 0 {
		unsigned = nil
	}
	rest, err := unbriefed(r.GetClaims(), unsigned)
	if err != nil {
		return nil, a.rejectRelay(err)
	}
	taken := &pb.GetBriefsResponse{Briefs: unsigned.GetBriefs(), Unopened: unsigned.GetUnopened()}
	if len(rest) == 0 {
		return taken, nil
	}
	question, err := envelope.NewQuestion(api.NodeServiceGetBriefsProcedure, &pb.GetBriefsRequest{
		Epoch: r.GetEpoch(), Round: r.GetRound(), Validator: r.GetValidator(), Claims: rest,
	})
	if err != nil {
		return nil, err
	}
	signed := new(pb.GetBriefsResponse)
	if err := a.ask(ctx, question, 0, signed); err != nil {
		return nil, err
	}
	if len(taken.GetBriefs()) > 0 {
		signed.Briefs = interleave(r.GetClaims(), taken.GetBriefs(), signed.GetBriefs(), vote.BriefSize(protocol.FirstRound), briefedClaim)
		signed.Unopened = interleave(r.GetClaims(), taken.GetUnopened(), signed.GetUnopened(), 1, func(claims []uint32) uint32 { return claims[0] })
	}
	return signed, nil
}

// unbriefed returns the claims that a relay's answer leaves out. It refuses an answer that a host could not use.
func unbriefed(claims []uint32, answer *pb.GetBriefsResponse) (rest []uint32, _ error) {
	briefs, err := vote.ParseBriefs(answer.GetBriefs(), protocol.FirstRound)
	if err != nil {
		return nil, errDamagedBriefs
	}
	unopened := answer.GetUnopened()
	for _, claim := range claims {
		if len(briefs) == 0 || briefs[0].Claim != claim || briefs[0].Score == 0 || briefs[0].Score > puzzle.MaxScore {
			rest = append(rest, claim)
			continue
		}
		briefs = briefs[1:]
		if len(unopened) > 0 && unopened[0] == claim {
			unopened = unopened[1:]
		}
	}
	if len(briefs)+len(unopened) > 0 {
		return nil, errDamagedBriefs
	}
	return rest, nil
}

func briefedClaim(briefs []byte) uint32 { return binary.BigEndian.Uint32(briefs) }

// interleave merges two lists that each follow the order of claims. An item has the given size, and claimOf reads the first one's claim.
func interleave[T any](claims []uint32, a, b []T, size int, claimOf func([]T) uint32) []T {
	merged := make([]T, 0, len(a)+len(b))
	for _, claim := range claims {
		switch {
		case len(a) >= size && claimOf(a) == claim:
			merged, a = append(merged, a[:size]...), a[size:]
		case len(b) >= size && claimOf(b) == claim:
			merged, b = append(merged, b[:size]...), b[size:]
		}
	}
	return merged
}

// rejectIfFalseBriefs leaves the relay if keepers say that a ballot rests on false briefs.
func rejectIfFalseBriefs(ctx context.Context, receipt *pb.Receipt, err error) {
	if pb.ReasonOf(err) == pb.Reason_REASON_DRIFTED || slices.Contains(receipt.GetFates(), pb.Fate_FATE_DAMAGED_BRIEF) {
		_ = attemptOf(ctx).rejectRelay(errFalseBriefs)
	}
}
