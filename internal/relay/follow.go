package relay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/relay/marks"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// signingWait is how long watchers are not told that keepers are signing a challenge or a seed.
// Hosts can do nothing until it exists, and to wake them twice would delay that.
const signingWait = time.Second

// state is the relay's copy of the open epoch. It is immutable.
type state struct {
	epoch  *pb.Epoch
	roster *pb.Roster
	relays *pb.RelayList
	facts  uint64
	// announced is the revision that wakes watchers, and revisedAt when the epoch's own last rose.
	announced uint64
	revisedAt time.Time
	// hosts and scores are the claims of the epoch's seal that have come so far. Later states append to them.
	hosts  []byte
	scores []uint64
	// marks is nil until all claims have come.
	marks marks.Marks
	fedAt time.Time
	// trouble says why the relay cannot serve, if it cannot.
	trouble string
}

// follow keeps the state fresh from one keeper after another. Relays start at different ones.
func (r *Relay) follow(ctx context.Context) {
	for turn := r.ID(); ctx.Err() == nil; turn++ {
		keepers := *r.keepers.Load()
		u := keepers[turn%uint64(len(keepers))]
		if u.condition() > r.leastBusy().condition() {
			continue
		}
		err := r.followOne(ctx, u)
		if ctx.Err() != nil {
			return
		}
		r.metrics.feedBreaks.Inc()
		r.log.Debug("the feed broke off", "keeper", u.id, "reason", err)
		if time.Since(r.state.Load().fedAt) > grace || connect.CodeOf(err) == connect.CodeUnauthenticated {
			r.stopServing(err)
		}
		_ = client.Pause(ctx, firstPause, nil) // the loop notices the end of ctx
	}
}

func (r *Relay) stopServing(reason error) {
	next := *r.state.Load()
	if next.trouble == "" {
		r.log.Warn("out of service", "reason", reason)
	}
	next.trouble = reason.Error()
	r.state.Store(&next)
	r.revised.fire()
	r.marked.fire()
	r.facts.fire()
}

// followOne takes one keeper's feed until it fails.
func (r *Relay) followOne(ctx context.Context, u *uplink) error {
	feed, cancel := context.WithCancelCause(*u.calls.Load())
	defer cancel(nil)
	// The keeper may answer probes while its feed hangs.
	silence := time.AfterFunc(grace, func() { cancel(errSilent) })
	defer silence.Stop()
	now := r.state.Load()
	stream, err := u.quick.Follow(feed, &pb.FollowRequest{
		Token: r.identity.Token, Relays: now.relays, SealId: now.epoch.GetSeal().GetId(), Claims: uint32(len(now.scores)),
	})
	if err != nil {
		return err
	}
	defer stream.Close()
	defer cancel(nil) // first, or Close would wait for the keeper to finish
	for marked := false; stream.Receive(); marked = stream.Msg().GetMarks() != nil {
		u.heard.Add(1)
		silence.Reset(grace)
		next, err := r.state.Load().after(stream.Msg(), marked)
		if err != nil {
			return err
		}
		r.publish(ctx, next)
	}
	return cmp.Or(context.Cause(feed), stream.Err(), errors.New("the keeper ended the feed"))
}

// after returns the state that follows from a message. Marked says whether the one before it in its feed had marks.
func (s *state) after(message *pb.FollowResponse, marked bool) (_ *state, err error) {
	next := *s
	next.epoch, next.facts, next.fedAt, next.trouble = message.GetEpoch(), message.GetFacts(), time.Now(), ""
	if message.GetRoster().GetGeneration() > s.roster.GetGeneration() {
		next.roster = message.GetRoster()
	}
	if message.GetRelays().GetGeneration() > s.relays.GetGeneration() {
		next.relays = message.GetRelays()
	}
	next.announce(s)
	seal := next.epoch.GetSeal()
	if !bytes.Equal(seal.GetId(), s.epoch.GetSeal().GetId()) {
		next.hosts, next.scores, next.marks = make([]byte, 0, int(seal.GetClaims())*len(protocol.Key{})), nil, nil
	}
	if len(message.GetHosts()) != len(message.GetScores())*len(protocol.Key{}) {
		return nil, errors.New("the feed has more or fewer keys than scores")
	}
	next.hosts, next.scores = append(next.hosts, message.GetHosts()...), append(next.scores, message.GetScores()...)
	if message.GetMarks() == nil {
		return &next, nil
	}
	if len(next.scores) != int(seal.GetClaims()) {
		return nil, errors.New("the feed has more or fewer claims than the seal")
	}
	if !marked || next.marks == nil {
		next.marks = marks.New(seal.GetClaims())
	}
	next.marks, err = next.marks.With(message.GetMarks())
	return &next, err
}

// announce lets watchers learn of the epoch's revision, unless a more useful one is about to follow.
func (s *state) announce(before *state) {
	if s.epoch.GetRevision() != before.epoch.GetRevision() {
		s.revisedAt = s.fedAt
	}
	signing := s.epoch.GetPhase() == pb.Phase_PHASE_CHALLENGE || s.epoch.GetPhase() == pb.Phase_PHASE_SEALED
	if !signing || s.fedAt.Sub(s.revisedAt) >= signingWait {
		s.announced = s.epoch.GetRevision()
	}
}

// publish makes a state the relay's, and wakes those whom its changes concern.
func (r *Relay) publish(ctx context.Context, next *state) {
	before := r.state.Swap(next)
	if next.roster != before.roster && next.roster.GetGeneration() > max(r.config.Network.GetGeneration(), 1) {
		r.connectTo(ctx, client.WithRoster(r.config.Network, next.roster).GetKeepers())
		r.exporter.Learn(next.roster)
		if r.config.OnRoster != nil {
			r.config.OnRoster(next.roster)
		}
	}
	if before.trouble != "" {
		r.log.Info("serving")
	}
	if before.fedAt.IsZero() {
		close(r.serving)
	}
	if next.announced != before.announced {
		r.revised.fire()
	}
	if next.announced != before.announced || !bytes.Equal(next.marks, before.marks) {
		r.marked.fire()
	}
	if next.facts != before.facts {
		r.facts.fire()
	}
}
