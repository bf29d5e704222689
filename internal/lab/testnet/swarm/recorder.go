package swarm

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/support/headroom"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// recorder is what the hosts of one swarm share.
type recorder struct {
	*history.Writer
	network []byte
	// efforts holds the *host.Counters of each epoch.
	efforts sync.Map
	// bursts is nil if hosts work until the seal, since preparing the memory would make their closing posts late.
	bursts *headroom.Bursts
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

// connected counts a connection, and from then on its bytes. It does not wait for the history, or the dial would seem to have no reply.
func (r *recorder) connected(conn net.Conn) net.Conn {
	go r.Write(&history.Event{AtUs: r.Now(), Kind: &history.Event_Connected{Connected: new(history.Connected)}})
	return countedConn{conn, r.Writer}
}

func (r *recorder) close() error {
	for epoch := range r.efforts.Range {
		r.Write(r.effort(epoch.(uint64)))
	}
	return r.Close()
}

// recordedClient is one host's client, which records the host's posts and their answers.
type recordedClient struct {
	host.API
	record *recorder
	host   uint32
	seated atomic.Pointer[history.Seated]
	// opened is the last epoch whose outputs it has written down.
	opened atomic.Uint64
}

func (c *recordedClient) event(epoch uint64) *history.Event {
	return &history.Event{AtUs: c.record.Now(), Epoch: epoch, Host: c.host}
}

func (c *recordedClient) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	response, err := c.API.Watch(ctx, r)
	if c.record.bursts != nil {
		c.record.bursts.Expect(response.GetEpoch().GetSealAt(), response.GetNow())
	}
	if seal := response.GetEpoch().GetSeal(); seal != nil && response.GetStanding() != nil {
		seated := &history.Seated{SealId: seal.GetId(), Seat: response.GetStanding().GetSeat()}
		if !proto.Equal(c.seated.Swap(seated), seated) {
			e := c.event(response.GetEpoch().GetNumber())
			e.Kind = &history.Event_Seated{Seated: seated}
			c.record.Write(e)
		}
	}
	return response, err
}

func (c *recordedClient) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	claim := r.GetClaim()
	e := c.event(claim.GetEpoch())
	e.Kind = &history.Event_Claimed{Claimed: history.NewClaimed(claim)}
	return recordPost(ctx, c, e, c.API.PostClaim, r)
}

func (c *recordedClient) PostNote(ctx context.Context, r *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	e := c.event(r.GetClaim().GetEpoch())
	trip, _ := c.NoteWay()
	noted := history.NewClaimed(r.GetClaim())
	noted.TripUs = trip.Microseconds()
	e.Kind = &history.Event_Noted{Noted: noted}
	return recordPost(ctx, c, e, c.API.PostNote, r)
}

func (c *recordedClient) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	opening := r.GetOpening()
	if c.opened.Load() != opening.GetEpoch() {
		e := c.event(opening.GetEpoch())
		e.Kind = &history.Event_Outputs{Outputs: &history.Outputs{Root: opening.GetRoot(), Outputs: opening.GetOutputs()}}
		c.record.Write(e)
		c.opened.Store(opening.GetEpoch())
	}
	e := c.event(opening.GetEpoch())
	e.Kind = &history.Event_Opened{Opened: new(history.Opened)}
	return recordPost(ctx, c, e, c.API.PostOpening, r)
}

// recordPost makes a call and finishes its event. That names the keeper which answered, if it is known.
func recordPost[Q, R any](ctx context.Context, c *recordedClient, e *history.Event, call func(context.Context, Q) (R, error), request Q) (R, error) {
	ctx, heard := speakers.With(ctx)
	response, err := call(ctx, request)
	if by := heard.Keepers(); len(by) > 0 {
		e.Keeper = by[0]
	}
	c.record.Finish(e, err)
	return response, err
}

func (c *recordedClient) PostGoodbye(ctx context.Context, r *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error) {
	e := c.event(r.GetGoodbye().GetEpoch())
	e.Kind = &history.Event_Goodbye{Goodbye: new(history.Goodbye)}
	response, err := c.API.PostGoodbye(ctx, r)
	c.record.Finish(e, err)
	return response, err
}

func (c *recordedClient) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	return c.PostFlawed(ctx, r.GetBallot(), history.Flaw_FLAW_UNSPECIFIED)
}

// PostFlawed writes the ballot down before it leaves, so that no vote can be
// on the record and missing from the history.
func (c *recordedClient) PostFlawed(ctx context.Context, b *pb.Ballot, flaw history.Flaw) (*pb.PostBallotResponse, error) {
	sent := history.NewSent(c.record.NextBallot(), c.record.network, b)
	sent.Flaw = flaw
	c.record.Write(&history.Event{Epoch: b.GetEpoch(), Host: c.host, Kind: &history.Event_Sent{Sent: sent}}, c.record.effort(b.GetEpoch()))

	e := c.event(b.GetEpoch())
	response, err := c.API.PostBallot(ctx, &pb.PostBallotRequest{Ballot: b})
	e.Kind = &history.Event_Answer{Answer: history.NewAnswer(sent.GetId(), response.GetReceipt())}
	c.record.Finish(e, err)
	return response, err
}
