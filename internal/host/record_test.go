package host

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// record serves the real rules as an API, with no network. In a synctest
// bubble its time is virtual, and decades away from the machine's clock.
type record struct {
	tb  testing.TB
	net *ledgertest.Net
	// seals is shared by the record's hosts, and has verified this many.
	seals    *Seals
	verified atomic.Int32

	mu      sync.Mutex
	changed chan struct{}
	clock   clock
	down    bool
	// notes came in time for the next seal, and are not logged yet.
	notes   []*pb.Claim
	notedAt map[*pb.Claim]time.Time
}

func newRecord(tb testing.TB, weights ...uint64) *record {
	return serve(tb, ledgertest.New(tb, ledgertest.Config{Weights: weights}))
}

func tunedRecord(tb testing.TB, tune func(*pb.Params), weights ...uint64) *record {
	return serve(tb, ledgertest.New(tb, ledgertest.Config{Weights: weights, Tune: tune}))
}

func serve(tb testing.TB, net *ledgertest.Net) *record {
	r := &record{tb: tb, net: net, changed: make(chan struct{}), notedAt: map[*pb.Claim]time.Time{}, clock: clock{net.Now, time.Now()}}
	r.seals = &Seals{verify: r.verifySeal, verifySigned: verifyStandIn}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ticker := time.NewTicker(100 * time.Millisecond); ; {
			select {
			case <-tb.Context().Done():
				return
			case <-ticker.C:
				r.write(r.tick)
			}
		}
	}()
	tb.Cleanup(func() { <-done })
	return r
}

// verifySeal is protocol.CheckSeal for the stand-in that signs this record's seeds.
func (r *record) verifySeal(s *pb.Seal) error {
	r.verified.Add(1)
	network := r.net.Operator.Network
	signed := &pb.Share{
		Purpose: pb.Purpose_PURPOSE_SEED, Epoch: s.GetEpoch(), Attempt: s.GetAttempt(),
		StateHash: protocol.SnapshotHash(network, s),
	}
	return verifyStandIn(protocol.BeaconMessage(network, signed), s.GetSeed())
}

func verifyStandIn(message, signature []byte) error {
	right, err := ledgertest.Combine(nil, message, nil)
	if err == nil && !bytes.Equal(right, signature) {
		return errors.New("the seed is not the keepers'")
	}
	return err
}

// outage takes the record down for a while. The keepers keep their notes, as in a partition.
func (r *record) outage(length time.Duration) {
	var from int64
	r.write(func() { r.down, from = true, r.net.Now })
	time.Sleep(length)
	r.write(func() {
		r.down, r.net.Now = false, from
		r.logNotes()
		r.net.Outage(length.Milliseconds())
	})
}

// crash is an outage in which the keepers lose the notes that are not on their disks yet.
func (r *record) crash(length time.Duration) {
	const toDisk = 20 * time.Millisecond
	r.write(func() {
		r.down = true
		r.notes = slices.DeleteFunc(r.notes, func(c *pb.Claim) bool { return time.Since(r.notedAt[c]) < toDisk })
	})
	r.outage(length)
}

// sleepUntil lets record time pass.
func (r *record) sleepUntil(at int64) { time.Sleep(millis(at - r.clock.now())) }

func (r *record) account(i int) (a *pb.Account) {
	r.read(func() { a = r.net.View().Standing(r.net.Hosts[i].Public()).GetAccount() })
	return a
}

// tick plays keepers that leave all but their own two samples to the validators until the midpoint.
func (r *record) tick() {
	if r.down {
		return
	}
	r.logNotes()
	r.net.GoTo(r.net.Now)
	r.net.Sign()
	r.net.RuleOn(vote.Spot())
	if r.net.Now > r.net.View().Summary().GetMidpoint() {
		r.net.Rule()
	}
}

// logNotes plays keepers that log their notes once the seal is due, the highest first.
func (r *record) logNotes() {
	if len(r.notes) > 0 && r.clock.now() >= r.net.View().Summary().GetSealAt() {
		slices.SortFunc(r.notes, func(a, b *pb.Claim) int { return cmp.Compare(b.GetScore(), a.GetScore()) })
		current := slices.DeleteFunc(r.notes, func(c *pb.Claim) bool { return !r.net.View().WantsNote(1, r.net.View().Summary().GetSealAt(), c) })
		if len(current) > 0 {
			r.net.LogNotes(current...)
		}
		r.notes = nil
	}
}

func (r *record) read(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *record) write(f func()) {
	r.read(func() {
		r.net.Now = max(r.net.Now, r.clock.now())
		f()
		close(r.changed)
		r.changed = make(chan struct{})
	})
}

// await calls ready under the lock until it returns true.
func (r *record) await(ctx context.Context, ready func() bool) error {
	for {
		var done bool
		var changed chan struct{}
		r.read(func() { done, changed = !r.down && ready(), r.changed })
		if done {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// until lets the epoch run until a condition holds, and returns it then.
func (r *record) until(condition func(*pb.Epoch) bool) (e *pb.Epoch) {
	r.tb.Helper()
	ctx, cancel := context.WithTimeout(r.tb.Context(), time.Hour)
	defer cancel()
	if r.await(ctx, func() bool { e = r.net.View().Summary(); return condition(e) }) != nil {
		r.tb.Fatalf("still waiting in %v", e)
	}
	return e
}

// settle lets the open epoch run to its end.
func (r *record) settle() (e ledger.Record) {
	r.tb.Helper()
	var number uint64
	r.read(func() { number = r.net.View().Number() })
	r.until(func(now *pb.Epoch) bool { e = r.net.Settled; return now.GetNumber() > number })
	return e
}

func (r *record) post(ctx context.Context, command *pb.Command) (result ledger.Result) {
	if err := r.await(ctx, func() bool { return true }); err != nil {
		return ledger.Result{Err: err}
	}
	r.write(func() { result = r.net.Post(command) })
	return result
}

func (r *record) Watch(ctx context.Context, q *pb.WatchRequest) (response *pb.WatchResponse, err error) {
	end := r.clock.now() + q.GetWaitMs()
	err = r.await(ctx, func() bool {
		if r.net.View().Summary().GetRevision() <= q.GetAfterRevision() && r.clock.now() < end {
			return false
		}
		response = &pb.WatchResponse{Epoch: proto.CloneOf(r.net.View().Summary()), Now: r.clock.now(), Standing: r.net.View().Standing(q.GetHost())}
		response.CheckpointHash = r.net.View().CheckpointHash()
		response.NextPuzzle = r.net.View().NextParams().GetPuzzle()
		return true
	})
	return response, err
}

func (r *record) IsUnleased(_ context.Context, host []byte, news *pb.Epoch) (is bool) {
	r.read(func() { is = !protocol.Leased(r.net.View().Standing(host).GetAccount().GetAbsence(), news.GetNumber()) })
	return is
}

func (r *record) PostClaim(ctx context.Context, q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	return new(pb.PostClaimResponse), r.post(ctx, &pb.Command{Kind: &pb.Command_Claim{Claim: q.GetClaim()}}).Err
}

func (r *record) PostNote(_ context.Context, q *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	r.read(func() {
		if !r.down && r.clock.now() <= r.net.View().Summary().GetSealAt() {
			r.notes, r.notedAt[q.GetClaim()] = append(r.notes, q.GetClaim()), time.Now()
		}
	})
	return new(pb.PostNoteResponse), nil
}

func (r *record) NoteWay() (trip, burst time.Duration) { return 0, 0 }

func (r *record) PostOpening(ctx context.Context, q *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	return new(pb.PostOpeningResponse), r.post(ctx, &pb.Command{Kind: &pb.Command_Opening{Opening: q.GetOpening()}}).Err
}

func (r *record) PostBallot(ctx context.Context, q *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	result := r.post(ctx, &pb.Command{Kind: &pb.Command_Ballot{Ballot: q.GetBallot()}})
	return &pb.PostBallotResponse{Receipt: result.Receipt}, result.Err
}

func (r *record) PostGoodbye(ctx context.Context, q *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error) {
	return new(pb.PostGoodbyeResponse), r.post(ctx, &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: q.GetGoodbye()}}).Err
}

func (r *record) GetBriefs(ctx context.Context, q *pb.GetBriefsRequest) (response *pb.GetBriefsResponse, refusal error) {
	end := r.clock.now() + q.GetWaitMs()
	err := r.await(ctx, func() bool {
		response, refusal = r.net.View().Briefs(q)
		return refusal != nil || len(response.GetBriefs())+len(response.GetDone()) > 0 || r.clock.now() >= end
	})
	return response, cmp.Or(err, refusal)
}

func (r *record) Module(_ context.Context, kind string) (module []byte, _ error) {
	r.read(func() { module = r.net.View().Module(kind) })
	return module, nil
}

func (r *record) GetProgress(context.Context, *pb.GetProgressRequest) (response *pb.GetProgressResponse, err error) {
	r.read(func() { response, err = r.net.View().Progress() })
	return response, err
}

func (r *record) GetEpoch(context.Context, *pb.GetEpochRequest) (response *pb.GetEpochResponse, _ error) {
	r.read(func() { response = &pb.GetEpochResponse{Epoch: r.net.Settled.Summary()} })
	return response, nil
}

func (r *record) GetHost(_ context.Context, q *pb.GetHostRequest) (response *pb.GetHostResponse, _ error) {
	r.read(func() {
		for _, h := range r.net.Hosts {
			if hex.EncodeToString(h.Public()) == q.GetHost() {
				response = &pb.GetHostResponse{Host: h.In(r.net.Settled)}
			}
		}
	})
	return response, nil
}

// ListHosts gives the claimants of the last settled epoch.
func (r *record) ListHosts(_ context.Context, q *pb.ListHostsRequest) (*pb.ListHostsResponse, error) {
	response := new(pb.ListHostsResponse)
	r.read(func() {
		for _, claim := range q.GetClaims() {
			position, _ := r.net.Settled.Claimant(claim)
			response.Hosts = append(response.Hosts, r.net.Settled.Host(position))
		}
	})
	return response, nil
}
