package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/storage/columns"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/marks"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const keySize = len(protocol.Key{})

// maxTableRows bounds the copy of the weight table, which no rule does, at 128 MiB.
const maxTableRows = 4 * protocol.MaxClaims

var errDamagedFeed = errors.New("the claims in the feed do not fit its table or its seal")

// relaysNews is how long a new list of relays ends the polls of clients that lack it.
const relaysNews = 2 * time.Second

// seedWait is how long watchers are not told that keepers are signing a seed. To wake them twice would delay it.
const seedWait = time.Second

// state is the relay's copy of the open epoch. It is immutable.
type state struct {
	// network has the key that roster and relays are checked against.
	network *pb.Network
	epoch   *pb.Epoch
	roster  *pb.Roster
	facts   uint64
	// relaysAt is when the list of relays last changed.
	relays   *pb.RelayList
	relaysAt time.Time
	// announced is the revision that wakes watchers, and revisedAt when the epoch's own last rose.
	announced uint64
	revisedAt time.Time
	// table is the keys of the epoch's weight table, and hosts and scores are the claims
	// of its seal, as far as they have come. Later states append to them.
	tableID, table []byte
	hosts          []byte
	scores         []uint64
	// weights are those of the table's rows.
	weights []uint64
	// descents are the table's rows whose keys are below the one before. Each class is in order of key, so only a class's first can be.
	descents []int
	// marks is nil until all claims have come.
	marks marks.Marks
	// tooLarge is set if the table has over maxTableRows. It is then not copied, nor are the claims, and validators ask the keepers.
	tooLarge bool
	fedAt    time.Time
	// trouble says why the relay cannot serve, if it cannot.
	trouble string
}

// after returns the state that follows from a message. Marked says whether the one before it in its feed had marks.
func (s *state) after(message *pb.FollowResponse, marked bool) (_ *state, err error) {
	// One keeper may lie, so this only ends its feed.
	if rules := protocol.RulesOf(message.GetEpoch()); rules > protocol.Version {
		return nil, fmt.Errorf("the network runs under rules %d, and this relay knows them only up to %d: upgrade assay, and start it again", rules, protocol.Version)
	}
	next := *s
	next.epoch, next.facts, next.fedAt, next.trouble = message.GetEpoch(), message.GetFacts(), time.Now(), ""
	next.takeRoster(message.GetRoster())
	next.takeRelays(message.GetRelays())
	next.announce(s)
	if !bytes.Equal(message.GetTableId(), s.tableID) {
		next.tableID, next.table, next.tooLarge = message.GetTableId(), nil, false
	}
	if next.tooLarge || len(next.table)+len(message.GetTableKeys()) > maxTableRows*keySize {
		bare := next.withoutCopy()
		bare.tooLarge = true
		return bare, nil
	}
	next.addRows(message.GetTableKeys(), message.GetTableWeights())
	seal := next.epoch.GetSeal()
	if !bytes.Equal(seal.GetId(), s.epoch.GetSeal().GetId()) {
		next.hosts, next.scores, next.marks = nil, nil, nil
	}
	if err := next.addClaims(message); err != nil {
		return nil, err
	}
	if message.GetMarks() == nil {
		return &next, nil
	}
	if len(next.scores) != int(protocol.SealedClaims(seal)) {
		return nil, errDamagedFeed
	}
	if !marked || next.marks == nil {
		next.marks = marks.New(protocol.SealedClaims(seal))
	}
	next.marks, err = next.marks.With(message.GetMarks())
	return &next, err
}

func (s *state) addRows(keys []byte, weights []uint64) {
	first := len(s.table) / keySize
	if first == 0 {
		s.descents, s.weights = nil, nil
	}
	s.table = append(s.table, keys...)
	rows := columns.Keys(s.table)
	if len(weights) != rows.Len()-first {
		weights = slices.Repeat([]uint64{1}, rows.Len()-first)
	}
	s.weights = append(s.weights, weights...)
	for row := max(first, 1); row < rows.Len() && len(s.descents) < protocol.MaxClasses; row++ {
		if bytes.Compare(rows.At(row), rows.At(row-1)) < 0 {
			s.descents = append(s.descents, row)
		}
	}
}

// weightOf returns a host's weight, or 0 if the table lacks it.
func (s *state) weightOf(host []byte) uint64 {
	rest := columns.Keys(s.table)
	for _, first := range slices.Backward(slices.Concat([]int{0}, s.descents)) {
		start := min(first*keySize, len(rest))
		if row, found := rest[start:].Find(host); found {
			return s.weights[first+row]
		}
		rest = rest[:start]
	}
	return 0
}

// withoutCopy returns the state with no table and no claims.
func (s *state) withoutCopy() *state {
	next := *s
	next.table, next.hosts, next.scores, next.marks, next.tooLarge = nil, nil, nil, nil, false
	return &next
}

// takeRoster takes a roster that the keepers have certified, if it supersedes the one that the relay has.
func (s *state) takeRoster(roster *pb.Roster) (taken bool) {
	taken = protocol.Supersedes(roster, s.knownRoster()) && protocol.CheckRoster(s.network, roster) == nil
	if taken {
		s.roster = roster
	}
	return taken
}

// knownRoster returns the latest certified roster, or else the network file's.
func (s *state) knownRoster() *pb.Roster {
	if s.roster == nil {
		return protocol.ListedRoster(s.network)
	}
	return s.roster
}

// takeRelays takes a later list of relays, if the operator has signed it.
func (s *state) takeRelays(list *pb.RelayList) {
	if list.GetGeneration() > s.relays.GetGeneration() && protocol.Extends(list.GetSuccessions(), s.relays.GetSuccessions()) &&
		protocol.CheckRelays(s.network, list) == nil {
		s.relays, s.relaysAt = list, time.Now()
	}
}

// hasNewRelays reports whether the list has just changed, and a client lacks it. One that never takes it is soon held again.
func (s *state) hasNewRelays(known uint64) bool {
	return s.relays.GetGeneration() > known && time.Since(s.relaysAt) < relaysNews
}

func (s *state) addClaims(message *pb.FollowResponse) error {
	if added := len(message.GetScores()); added != len(message.GetSteps()) || len(s.scores)+added > protocol.MaxClaims {
		return errDamagedFeed
	}
	others, row := message.GetOtherKeys(), -1
	for _, step := range message.GetSteps() {
		row += int(step)
		switch {
		case step == 0 && len(others) >= keySize:
			s.hosts, others = append(s.hosts, others[:keySize]...), others[keySize:]
		case step != 0 && row >= 0 && row < len(s.table)/keySize:
			s.hosts = append(s.hosts, s.table[row*keySize:][:keySize]...)
		default:
			return errDamagedFeed
		}
	}
	s.scores = append(s.scores, message.GetScores()...)
	return nil
}

// announce lets watchers learn of the epoch's revision, unless a more useful one is about to follow.
// A host that was woken just before the challenge would still be asking again when that came.
func (s *state) announce(before *state) {
	if s.epoch.GetRevision() != before.epoch.GetRevision() {
		s.revisedAt = s.fedAt
	}
	signing := s.epoch.GetPhase() == pb.Phase_PHASE_CHALLENGE || s.epoch.GetPhase() == pb.Phase_PHASE_SEALED && s.fedAt.Sub(s.revisedAt) < seedWait
	if !signing {
		s.announced = s.epoch.GetRevision()
	}
}

// await returns the relay's state once it is the wanted one, or the wait is over. It looks again after
// each change, but at most once in a gap. It fails once the relay cannot serve.
func (r *Relay) await(ctx context.Context, change *wake.Signal, wait, gap time.Duration, wanted func(*state) bool) (*state, error) {
	var timeout <-chan time.Time
	for {
		changed, now := change.Wait(), r.state.Load()
		if now.trouble != "" {
			return nil, unavailable(now.trouble)
		}
		if wait <= 0 || wanted(now) {
			return now, nil
		}
		if timeout == nil {
			timeout = time.After(wait)
		}
		lookedAt := time.Now()
		select {
		case <-changed:
			time.Sleep(gap - time.Since(lookedAt))
		case <-timeout:
			wait = 0
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
