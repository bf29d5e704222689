package swarm

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/testnet/history"
	"kestrelgrid.example/assay/internal/support/headroom"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// recorder is what the lines of one swarm share.
type recorder struct {
	*history.Writer
	network []byte
	// efforts holds the *host.Counters of each epoch.
	efforts sync.Map
	bursts  headroom.Bursts
}

// counters returns what all the swarm's hosts count one epoch's checks in.
func (r *recorder) counters(epoch uint64) *host.Counters {
	c, ok := r.efforts.Load(epoch)
	if !ok {
		c, _ = r.efforts.LoadOrStore(epoch, new(host.Counters))
	}
	return c.(*host.Counters)
}

// effort returns an event for the checks that no earlier one has counted.
func (r *recorder) effort(epoch uint64) *history.Event {
	c := r.counters(epoch)
	return &history.Event{Epoch: epoch, Kind: &history.Event_Effort{
		Effort: &history.Effort{Checks: c.Checks.Swap(0), Samples: c.Samples.Swap(0)},
	}}
}

func (r *recorder) connected() {
	r.Write(&history.Event{AtUs: r.Now(), Kind: &history.Event_Connected{Connected: new(history.Connected)}})
}

func (r *recorder) close() error {
	for epoch := range r.efforts.Range {
		r.Write(r.effort(epoch.(uint64)))
	}
	return r.Close()
}

// line is one host's client, which records the host's posts and their answers.
type line struct {
	*client.Client
	record *recorder
	host   uint32
	seated atomic.Pointer[history.Seated]
	// opened is the last epoch whose outputs it has written down.
	opened atomic.Uint64
}

func (l *line) event(epoch uint64) *history.Event {
	return &history.Event{AtUs: l.record.Now(), Epoch: epoch, Host: l.host}
}

func (l *line) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	response, err := l.Client.Watch(ctx, r)
	l.record.bursts.Expect(response.GetEpoch().GetSealAt(), response.GetNow())
	if seal := response.GetEpoch().GetSeal(); seal != nil {
		seated := &history.Seated{SealId: seal.GetId(), Seat: response.GetStanding().GetSeat()}
		if !proto.Equal(l.seated.Swap(seated), seated) {
			e := l.event(response.GetEpoch().GetNumber())
			e.Kind = &history.Event_Seated{Seated: seated}
			l.record.Write(e)
		}
	}
	return response, err
}

func (l *line) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	claim := r.GetClaim()
	e := l.event(claim.GetEpoch())
	e.Kind = &history.Event_Claimed{Claimed: &history.Claimed{Score: claim.GetScore(), Challenge: history.ShortChallenge(claim.GetChallenge())}}
	response, err := l.Client.PostClaim(ctx, r)
	l.record.Finish(e, err)
	return response, err
}

func (l *line) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	opening := r.GetOpening()
	if l.opened.Load() != opening.GetEpoch() {
		e := l.event(opening.GetEpoch())
		e.Kind = &history.Event_Outputs{Outputs: &history.Outputs{Root: opening.GetRoot(), Outputs: opening.GetOutputs()}}
		l.record.Write(e)
		l.opened.Store(opening.GetEpoch())
	}
	e := l.event(opening.GetEpoch())
	e.Kind = &history.Event_Opened{Opened: new(history.Opened)}
	response, err := l.Client.PostOpening(ctx, r)
	l.record.Finish(e, err)
	return response, err
}

func (l *line) PostGoodbye(ctx context.Context, r *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error) {
	e := l.event(r.GetGoodbye().GetEpoch())
	e.Kind = &history.Event_Goodbye{Goodbye: new(history.Goodbye)}
	response, err := l.Client.PostGoodbye(ctx, r)
	l.record.Finish(e, err)
	return response, err
}

func (l *line) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	return l.PostFlawed(ctx, r.GetBallot(), history.Flaw_FLAW_UNSPECIFIED)
}

// PostFlawed writes the ballot down before it leaves, so that no vote can be
// on the record and missing from the history.
func (l *line) PostFlawed(ctx context.Context, b *pb.Ballot, flaw history.Flaw) (*pb.PostBallotResponse, error) {
	id := l.record.NextBallot()
	sent := &history.Event{Epoch: b.GetEpoch(), Host: l.host, Kind: &history.Event_Sent{Sent: &history.Sent{
		Id: id, Hash: binary.BigEndian.Uint64(protocol.BallotHash(l.record.network, b)),
		Round: b.GetRound(), Votes: b.GetVotes(), Flaw: flaw,
	}}}
	l.record.Write(sent, l.record.effort(b.GetEpoch()))

	e := l.event(b.GetEpoch())
	response, err := l.Client.PostBallot(ctx, &pb.PostBallotRequest{Ballot: b})
	receipt := response.GetReceipt()
	fates := make([]byte, len(receipt.GetFates()))
	for i, fate := range receipt.GetFates() {
		fates[i] = byte(fate)
	}
	e.Kind = &history.Event_Answer{Answer: &history.Answer{Id: id, Index: receipt.GetIndex(), Stamp: receipt.GetStamp(), Fates: fates}}
	l.record.Finish(e, err)
	return response, err
}
