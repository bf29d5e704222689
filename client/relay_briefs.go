package client

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

var errDamagedBriefs = errors.New("its briefs are not those that were asked for")

// briefsThroughRelay takes first-round briefs on the relay's word, since keepers refuse a ballot that rests on false ones.
// About every other claim it asks a keeper, so a relay can neither withhold a brief nor call a claim done.
func briefsThroughRelay(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	a := attemptOf(ctx)
	wait := min(a.wait, a.client.signed.patience())
	unsigned, err := callRelay(ctx, callForUnsigned.GetBriefs, &pb.GetBriefsRequest{
		Epoch: r.GetEpoch(), Round: r.GetRound(), Claims: r.GetClaims(), WaitMs: wait.Milliseconds(),
	})
	if err != nil {
		return nil, err
	}
	// A relay does not know who has voted. And a false list of samples could leave a second committee's slot with no vote to refuse.
	if r.GetRound() != protocol.FirstRound || len(r.GetValidator()) > 0 || !a.client.signed.briefs.take(a.endpoint, r.GetEpoch(), unsigned) {
		unsigned = nil
	}
	rest, err := unbriefed(protocol.FirstRound, r.GetClaims(), unsigned)
	if err != nil {
		return nil, a.rejectServer(err)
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
	if err := a.ask(ctx, question, signed); err != nil {
		return nil, err
	}
	if len(taken.GetBriefs()) > 0 {
		signed.Briefs = interleave(r.GetClaims(), taken.GetBriefs(), signed.GetBriefs(), vote.BriefSize(protocol.FirstRound), briefedClaim)
		signed.Unopened = interleave(r.GetClaims(), taken.GetUnopened(), signed.GetUnopened(), 1, func(claims []uint32) uint32 { return claims[0] })
	}
	return signed, nil
}

// unbriefed returns the claims for which an answer has no brief. It refuses an answer that a host could not use.
func unbriefed(round uint32, claims []uint32, answer *pb.GetBriefsResponse) (rest []uint32, _ error) {
	briefs, err := vote.ParseBriefs(answer.GetBriefs(), round)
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

// briefSources knows which relays' word a client has taken for briefs in the latest epoch.
type briefSources struct {
	mu     sync.Mutex
	epoch  uint64
	relays []*endpoint
	// doubted is set once some were false. Any relay may have given those, so none is believed for the rest of the epoch.
	doubted bool
}

// take reports whether a relay's briefs may be used, and then notes their source.
func (s *briefSources) take(relay *endpoint, epoch uint64, answer *pb.GetBriefsResponse) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if epoch != s.epoch {
		s.epoch, s.relays, s.doubted = epoch, nil, false
	}
	if !s.doubted && len(answer.GetBriefs()) > 0 && !slices.Contains(s.relays, relay) {
		s.relays = append(s.relays, relay)
	}
	return !s.doubted
}

// doubt returns the relays to blame for an epoch's false briefs, once. The carrier of the ballot is to blame only if no other
// gave any: a liar that refuses ballots would otherwise have each honest relay blamed in its place.
func (s *briefSources) doubt(epoch uint64, carrier *endpoint) (blamed []*endpoint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if epoch != s.epoch {
		return nil
	}
	blamed, s.relays, s.doubted = s.relays, nil, true
	if len(blamed) == 1 {
		return blamed
	}
	return slices.DeleteFunc(blamed, func(relay *endpoint) bool { return relay == carrier })
}

func restsOnFalseBriefs(receipt *pb.Receipt, err error) bool {
	return pb.ReasonOf(err) == pb.Reason_REASON_DRIFTED || slices.Contains(receipt.GetFates(), pb.Fate_FATE_DAMAGED_BRIEF)
}

// rejectIfFalseBriefs leaves the relay that gave a ballot's briefs, if keepers say that they are false.
func rejectIfFalseBriefs(ctx context.Context, ballot *pb.Ballot, receipt *pb.Receipt, err error) {
	if !restsOnFalseBriefs(receipt, err) {
		return
	}
	a := attemptOf(ctx)
	for _, relay := range a.client.signed.briefs.doubt(ballot.GetEpoch(), a.endpoint) {
		a.client.reject(relay)
	}
}
