package explorer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/support/paging"
	"kestrelgrid.example/assay/internal/support/panics"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// docs/explorer.md states these limits.
const (
	// censusPage is small so that other calls get their turns in the budget.
	censusPage    = 250
	censusTimeout = 5 * time.Minute
	// After a census of the open epoch, the next waits for censusRest and
	// restFactor times as long as that one took. So a busy keeper is asked less.
	censusRest = time.Second
	restFactor = 9
	// A page waits up to censusWait for the census of an epoch that has a square for each claim.
	censusWait = 250 * time.Millisecond
)

// member is one host's part in an epoch. It holds no verdict, since a census may be old.
type member struct {
	Key    []byte
	Name   string
	Class  string
	Weight uint64
	// Score is 0 if it has no claim.
	Score uint64
	claim uint32
	// Slots are its first-committee slots, of which it has voted Voted. Of those, Invalid were so on a claim that is accepted and not ruled false.
	Slots, Voted, Invalid uint32
	// Owed and Done are the slots that the settlement counted, if Settled.
	Owed, Done uint64
	Settled    bool
	Offence    pb.Offence
	// AcceptedScore is 0 unless its claim was accepted when it was counted.
	AcceptedScore, Reward, Burnt uint64
}

// Silent returns how many of its first-committee slots have not voted.
func (m *member) Silent() uint32 { return m.Slots - m.Voted }

// PaidOtherwise reports whether the settlement counted other slots than those voted: it leaves out invalid votes and
// claims that were not accepted, and adds second committees.
func (m *member) PaidOtherwise() bool {
	return m.Settled && (m.Done != uint64(m.Voted) || m.Owed != uint64(m.Slots) && m.Owed != m.Done)
}

// census is one pass over all of an epoch's hosts.
type census struct {
	// members has the heaviest first, and claimants the same by claim index.
	members   []member
	claimants []*member
	takenAt   time.Time
	// final is set if the epoch was settled.
	final bool
	// partial is set if it was made from facts alone.
	partial  bool
	rankings [len(criteria)]ranking
}

// censusTaker keeps an epoch's last census.
type censusTaker struct {
	mu   sync.Mutex
	last *census
	err  error
	// due is when another may begin. taking is closed when the one under way ends.
	due    time.Time
	taking chan struct{}
}

// held returns the last census, or nil.
func (t *censusTaker) held() *census {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.last
}

// census returns the last census of a sealed epoch, or nil while the first is
// being taken. It begins another in the background if one is due.
func (r *record) census(e *pb.Epoch) (*census, error) {
	t := &r.details.of(e).census
	t.mu.Lock()
	defer t.mu.Unlock()
	// The final census is taken only once, so it need not wait for the rest to end.
	due := time.Now().After(t.due) || isSettled(e) && t.err == nil
	if due && (t.last == nil || !t.last.final) && t.taking == nil && r.scanning.TryAcquire(1) {
		t.taking = make(chan struct{})
		go r.retake(t, e)
	}
	if taking := t.taking; taking != nil && protocol.SealedClaims(e.GetSeal()) <= maxSquares {
		t.mu.Unlock()
		select {
		case <-taking:
		case <-time.After(censusWait):
		}
		t.mu.Lock()
	}
	if t.last == nil {
		return nil, t.err
	}
	return t.last, nil
}

func (r *record) retake(t *censusTaker, e *pb.Epoch) {
	ctx, cancel := context.WithTimeout(r.ctx, censusTimeout)
	defer cancel()
	taken, err := panics.CatchValue(func() (*census, error) { return r.takeCensus(ctx, e) })
	r.scanning.Release(1)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.err, t.due = err, time.Now().Add(censusRest)
	if err == nil {
		t.last, t.due = taken, t.due.Add(restFactor*time.Since(taken.takenAt))
	}
	close(t.taking)
	t.taking = nil
}

func (r *record) takeCensus(ctx context.Context, e *pb.Epoch) (*census, error) {
	c := &census{claimants: make([]*member, protocol.SealedClaims(e.GetSeal())), takenAt: time.Now(), final: isSettled(e)}
	votes, sound := make([][]byte, len(c.claimants)), make([]bool, len(c.claimants))
	get := func(token string) (*pb.ListHostsResponse, error) {
		return call(ctx, r, (*client.Client).ListHosts, &pb.ListHostsRequest{Epoch: e.GetNumber(), PageSize: censusPage, PageToken: token})
	}
	for h, err := range paging.Items((*pb.ListHostsResponse).GetHosts, get) {
		if err != nil {
			return nil, err
		}
		claim := h.GetClaim()
		m := member{
			Key: h.GetKey(), Name: h.GetName(), Class: h.GetClass(), Weight: h.GetSeat().GetWeight(),
			Score: claim.GetScore(), claim: claim.GetIndex(), Offence: h.GetPayout().GetOffence(),
			Owed: h.GetPayout().GetSlotsOwed(), Done: h.GetPayout().GetSlotsDone(), Settled: h.GetPayout() != nil,
			Reward: h.GetPayout().GetReward(), Burnt: h.GetPayout().GetBurnt(),
		}
		if protocol.ClaimAccepted(claim) {
			m.AcceptedScore = m.Score
		}
		c.members = append(c.members, m)
		if claim == nil {
			continue
		}
		if int(m.claim) >= len(votes) {
			return nil, notAsSealed(e)
		}
		if explain.Sat(claim) {
			votes[m.claim] = claim.GetFirstVotes()
			sound[m.claim] = protocol.ClaimAccepted(claim) && !claim.GetRuledFalse()
		}
	}
	if err := c.countSlots(e, votes, sound); err != nil {
		return nil, err
	}
	slices.SortFunc(c.members, func(a, b member) int {
		if a.Weight != b.Weight || a.Class != b.Class {
			return cmp.Or(cmp.Compare(a.Class, b.Class), cmp.Compare(b.Weight, a.Weight))
		}
		return cmp.Or(cmp.Compare(a.Name, b.Name), bytes.Compare(a.Key, b.Key))
	})
	for i := range c.members {
		if m := &c.members[i]; m.Score > 0 {
			c.claimants[m.claim] = m
		}
	}
	if slices.Contains(c.claimants, nil) {
		return nil, notAsSealed(e)
	}
	return c, nil
}

// find returns the member with a key, or nil.
func (c *census) find(key []byte) *member {
	at := slices.IndexFunc(c.members, func(m member) bool { return bytes.Equal(m.Key, key) })
	if at < 0 {
		return nil
	}
	return &c.members[at]
}

func notAsSealed(e *pb.Epoch) error {
	return fmt.Errorf("the hosts that keepers list for epoch %d are not those of its seal", e.GetNumber())
}

// countSlots repeats the draw to learn whose each vote is. Members must be in order of key.
func (c *census) countSlots(e *pb.Epoch, votes [][]byte, sound []bool) error {
	var rows []committee.Row
	var validators []*member
	for i := range c.members {
		if m := &c.members[i]; m.Weight > 0 {
			rows, validators = append(rows, committee.Row{ID: m.Key, Weight: m.Weight, Class: m.Class}), append(validators, m)
		}
	}
	slices.SortStableFunc(validators, func(a, b *member) int { return cmp.Compare(a.Class, b.Class) })
	table, err := committee.NewTableOrEmpty(rows)
	if err != nil || !bytes.Equal(table.Hash(), e.GetSeal().GetTableHash()) {
		return notAsSealed(e)
	}
	draw := protocol.NewDraw(e, protocol.FirstRound)
	for claim, cast := range votes {
		if len(cast) != committee.Slots {
			continue
		}
		for slot, row := range draw.Committee(table, claim) {
			validators[row].Slots++
			if cast[slot] != protocol.SlotSilent {
				validators[row].Voted++
			}
			if cast[slot] == protocol.SlotInvalid && sound[claim] {
				validators[row].Invalid++
			}
		}
	}
	return nil
}
