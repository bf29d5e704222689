package explorer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// noteName keeps the name of a host whose page is shown, since only a quorum can look one up.
func (r *record) noteName(name string, key []byte) {
	if name != "" && !r.held {
		r.names.Add(name, key)
	}
}

// heldHost returns what the held record knows of a name or a key in the open epoch. Its key is nil if that is not known.
func (r *record) heldHost(e *pb.Epoch, host string) member {
	host = protocol.CanonicalHost(host)
	key, isKey := protocol.ParseKey(host)
	matches := func(m member) bool { return m.Name == host || isKey && bytes.Equal(m.Key, key[:]) }
	members := r.heldMembers(e)
	if at := slices.IndexFunc(members, matches); at >= 0 {
		return members[at]
	}
	for _, name := range r.names.Keys() {
		shown, _ := r.names.Peek(name)
		if m := (member{Name: name, Key: shown}); matches(m) {
			return m
		}
	}
	if isKey {
		return member{Key: key[:], Name: r.directory.nameOf(key)}
	}
	return member{}
}

// heldMembers returns the hosts of the open epoch's last census, if it has had one.
func (r *record) heldMembers(e *pb.Epoch) []member {
	if hosts := r.details.of(e).census.held(); hosts != nil {
		return hosts.members
	}
	return nil
}

// heldKey returns a host's key in hex. It also takes a name that one key alone had in the settled epochs.
func (r *record) heldKey(ctx context.Context, host string) (string, error) {
	if known := r.heldHost(r.head().open, host); known.Key != nil {
		return hex.EncodeToString(known.Key), nil
	}
	settled := r.settled.Load()
	if err := r.readDirectory(ctx, settled); err != nil {
		return "", err
	}
	found, searched := r.directory.find(host)
	found = slices.DeleteFunc(found, func(e entry) bool { return e.Name != host })
	if len(found) != 1 || searched < settled {
		return "", errNoQuorum
	}
	return hex.EncodeToString(found[0].Key), nil
}

// heldRecord returns a host's record in the open epoch, with all of its facts that are held.
// It builds on the record that a page last showed, unless that is nil.
func (r *record) heldRecord(ctx context.Context, e *pb.Epoch, host string, shown *pb.HostRecord) (*pb.HostRecord, error) {
	if shown != nil {
		host = hex.EncodeToString(shown.GetKey())
	}
	found := proto.CloneOf(shown)
	err := r.study(ctx, e, func(s *sealed) {
		known := r.heldHost(e, host)
		m := s.census.find(known.Key)
		if m == nil {
			return
		}
		if found == nil {
			found = &pb.HostRecord{Epoch: e.GetNumber(), Key: m.Key, Name: known.Name, Class: m.Class}
		}
		if m.Weight > 0 {
			found.Seat = cmp.Or(found.GetSeat(), &pb.Seat{Weight: m.Weight})
		}
		if m.Score > 0 {
			found.Claim = cmp.Or(found.GetClaim(), &pb.ClaimRecord{Index: m.claim, Score: m.Score})
			addFacts(found.GetClaim(), e, s.facts)
		}
	})
	if err == nil && found == nil {
		err = errNoQuorum
	}
	return found, err
}

// addFacts gives a claim those of an epoch's facts that are its own.
func addFacts(c *pb.ClaimRecord, e *pb.Epoch, facts []fact) {
	for _, f := range facts {
		if f.claim != c.GetIndex() {
			continue
		}
		whole := &pb.Fact{
			Epoch: e.GetNumber(), Claim: f.claim, Score: c.GetScore(), Stamp: e.GetSealedAt() + f.AfterMs,
			Outcome: f.Outcome, Basis: f.Basis, ValidSlots: f.Valid, InvalidSlots: f.Invalid,
		}
		switch {
		case f.Outcome == pb.Outcome_OUTCOME_ACCEPTED:
			c.Acceptance = whole
		case protocol.IsVerdict(f.Outcome):
			c.Verdict = whole
		default:
			c.Resolution = whole
		}
	}
}

// censusOfFacts stands in for a census that cannot be taken. It has the hosts whose claims have a fact, with no name or weight.
func (r *record) censusOfFacts(e *pb.Epoch) *census {
	log := &r.details.of(e).facts
	log.mu.Lock()
	defer log.mu.Unlock()
	c := &census{claimants: make([]*member, protocol.SealedClaims(e.GetSeal())), partial: true}
	for claim, host := range log.claimants {
		if host.score > 0 {
			c.members = append(c.members, member{Key: host.key[:], Score: host.score, claim: uint32(claim)})
		}
	}
	for i, m := range c.members {
		c.members[i].Class = protocol.PartWith(e.GetSeal(), m.claim).Class
		c.claimants[m.claim] = &c.members[i]
	}
	return c
}
