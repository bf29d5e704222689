package explorer

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/inspect/explain"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

var (
	markValid   = mark{"passed", "✓", "valid"}
	markInvalid = mark{"failed", "✕", "invalid"}
	markSilent  = mark{"waiting", "", "not voted"}
	markUnasked = mark{"unasked", "", "with no sample to check"}
)

// claimView is one host's part in one epoch.
type claimView struct {
	Epoch             *pb.Epoch
	Host              *pb.HostRecord
	Panels            []panel
	Cover             *cover
	Story, Settlement []string
	// Conduct is how it voted, if it was not paid for all its slots. Counting is set until that is known.
	Conduct  *member
	Counting bool
}

// panel is one committee of a claim.
type panel struct {
	Name  string
	Seats []seat
	// Validators has each host once for each way that it voted, those with the most slots first.
	Validators []seat
	// Parts counts the slots by vote, and Tally draws that. Valid slots grow from the left
	// to a quorum at ValidPercent, and invalid ones, if any, from the right to InvalidPercent.
	Parts []part
	Tally []bar
	// Quorum is 0 for a committee that only covers samples.
	Quorum                       int
	ValidPercent, InvalidPercent float64
}

// seat is one or more slots of one validator.
type seat struct {
	mark
	Host  *pb.Slot
	Vote  string
	Slots int
}

// askedHost returns the name or key in an address.
func askedHost(r *http.Request) (string, error) {
	host := protocol.CanonicalHost(r.PathValue("host"))
	if _, isKey := protocol.ParseKey(host); !isKey && protocol.CheckName(host) != nil {
		return "", pb.Refuse(pb.Reason_REASON_MALFORMED, "%.40q is neither a host's name nor a key", host)
	}
	// Only a keeper knows whether a key in base64 is also a name.
	return r.PathValue("host"), nil
}

// claimByIndex leads to the page of the host that made a claim.
func (x *Explorer) claimByIndex(ctx context.Context, r *http.Request) (page, error) {
	index, err := strconv.ParseUint(r.PathValue("claim"), 10, 32)
	if err != nil {
		return page{}, pb.Refuse(pb.Reason_REASON_MALFORMED, "a claim is a number from 0, and %.40q is not", r.PathValue("claim"))
	}
	e, err := x.askedSealedEpoch(ctx, r)
	if err != nil {
		return page{}, err
	}
	if index >= uint64(protocol.SealedClaims(e.GetSeal())) {
		return page{}, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has no claim %d", e.GetNumber(), index)
	}
	if x.record.held {
		return x.heldClaimByIndex(ctx, e, index)
	}
	ask := &pb.ListHostsRequest{Epoch: e.GetNumber(), Claims: []uint32{uint32(index)}}
	listed, err := call(ctx, x.record, (*client.Client).ListHosts, ask)
	if err != nil {
		return page{}, err
	}
	if len(listed.GetHosts()) != 1 {
		return page{}, notAsSealed(e)
	}
	return toClaim(e, listed.GetHosts()[0].GetKey()), nil
}

func (x *Explorer) heldClaimByIndex(ctx context.Context, e *pb.Epoch, index uint64) (page, error) {
	var host *member
	err := x.record.study(ctx, e, func(s *sealed) {
		if s.census != nil {
			host = s.census.claimants[index]
		}
	})
	if host == nil {
		return page{}, cmp.Or(err, errNoQuorum)
	}
	return toClaim(e, host.Key), nil
}

func toClaim(e *pb.Epoch, key []byte) page {
	return page{redirect: fmt.Sprintf("/epochs/%d/hosts/%x", e.GetNumber(), key)}
}

func (x *Explorer) claim(ctx context.Context, r *http.Request) (page, error) {
	name, err := askedHost(r)
	if err != nil {
		return page{}, err
	}
	e, err := x.askedSealedEpoch(ctx, r)
	if err != nil {
		return page{}, err
	}
	found, err := callAndKeep(ctx, x.record, (*client.Client).GetHost, &pb.GetHostRequest{Epoch: e.GetNumber(), Host: name})
	host := found.GetHost()
	if x.record.held && !isSettled(e) {
		return x.heldClaim(ctx, e, name, host)
	}
	if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
		host, err = explain.Absent(ctx, recordAPI{x.record}, e, name, err)
	}
	if err != nil {
		return page{}, err
	}
	if !isSettled(e) {
		x.record.noteName(host.GetName(), host.GetKey())
	}
	view := claimView{Host: host}
	view.readConduct(x.record, e)
	e = protocol.InClass(e, host.GetClass())
	view.Epoch, view.Story, view.Settlement = e, explain.Claim(e, host, nil, nil), explain.Settlement(e, host)
	reasons, err := explain.Score(ctx, recordAPI{x.record}, e, host)
	if err != nil {
		return page{}, err
	}
	view.Story = append(view.Story, reasons...)
	view.Cover = newCover(explain.CoverOf(e, host.GetClaim()))
	view.Panels, err = x.record.panels(ctx, e, host)
	return view.page(), err
}

// readConduct finds out from the census whether slots that were not paid for were silent or invalid. No one record says which.
func (v *claimView) readConduct(r *record, e *pb.Epoch) {
	if p := v.Host.GetPayout(); p.GetSlotsDone() >= p.GetSlotsOwed() {
		return
	}
	hosts, err := r.census(e)
	switch {
	case err != nil: // the rest of the page stands without it
	case hosts == nil || !hosts.final:
		v.Counting = true
	default:
		v.Conduct = hosts.find(v.Host.GetKey())
	}
}

// heldClaim shows a claim of the open epoch from its held facts, and from the record that was last shown, if any.
func (x *Explorer) heldClaim(ctx context.Context, e *pb.Epoch, name string, shown *pb.HostRecord) (page, error) {
	if shown == nil {
		key, err := x.record.heldKey(ctx, name)
		if err != nil {
			return page{}, err
		}
		name = key
	}
	host, err := x.record.heldRecord(ctx, e, name, shown)
	if err != nil {
		return page{}, err
	}
	if host.GetName() == "" && x.record.readDirectory(ctx, x.record.settled.Load()) == nil {
		host.Name = x.record.directory.nameOf(protocol.Key(host.GetKey()))
	}
	e = protocol.InClass(e, host.GetClass())
	view := claimView{Epoch: e, Host: host, Story: explain.Lasting(e, host)}
	if c := shown.GetClaim(); protocol.Final(explain.Outcome(c)) {
		view.Cover = newCover(explain.CoverOf(e, c))
		if c.GetVerdict() != nil {
			view.Story = explain.Claim(e, host, nil, nil)
		}
	}
	if shown != nil {
		// The page does without whichever of these is no longer held.
		reasons, _ := explain.Score(ctx, recordAPI{x.record}, e, shown)
		view.Story = append(view.Story, reasons...)
		view.Panels, _ = x.record.panels(ctx, e, shown)
	}
	p := view.page()
	if c := host.GetClaim(); c != nil && !protocol.Final(explain.Outcome(c)) {
		p.status = http.StatusServiceUnavailable
	}
	return p, nil
}

func (v claimView) page() page {
	title := fmt.Sprintf("%s in epoch %d", label(v.Host.GetName(), v.Host.GetKey()), v.Epoch.GetNumber())
	return page{template: "claim", Title: title, Section: "Hosts", Data: v, Live: !isSettled(v.Epoch) || v.Counting}
}

// panels reads the committees that have sat on a host's claim.
func (r *record) panels(ctx context.Context, e *pb.Epoch, host *pb.HostRecord) (panels []panel, _ error) {
	for _, round := range explain.Rounds(host.GetClaim()) {
		ask := &pb.GetCommitteeRequest{Epoch: e.GetNumber(), Host: hex.EncodeToString(host.GetKey()), Round: round}
		sitting, err := callAndKeep(ctx, r, (*client.Client).GetCommittee, ask)
		if err != nil {
			return nil, err
		}
		votes := explain.Votes(host.GetClaim(), round)
		if len(sitting.GetSlots()) != len(votes) || len(votes) != protocol.CommitteeSize(e, round) {
			return nil, fmt.Errorf("a committee of %d slots has %d votes", len(sitting.GetSlots()), len(votes))
		}
		panels = append(panels, newPanel(e, host.GetClaim(), round, sitting.GetSlots()))
	}
	return panels, nil
}

// newPanel takes the votes from the host's record and not from the slots, which
// were read later, so that the picture agrees with the sentences.
func newPanel(e *pb.Epoch, c *pb.ClaimRecord, number uint32, slots []*pb.Slot) panel {
	round := vote.RecordedRound(e, number)
	p := panel{Name: "First", Quorum: committee.Quorum(len(slots))}
	if round.Number == protocol.SecondRound {
		p.Name = "Second"
	}
	if round.Number == protocol.SecondRound && len(c.GetListed()) > 0 {
		p.Quorum = 0
	}
	type voter struct{ key, vote string }
	counts, place := map[mark]int{}, map[voter]int{}
	for i, cast := range explain.Votes(c, round.Number) {
		s := newSeat(slots[i], cast)
		if !explain.Asked(e, round, c, uint16(i)) {
			s.mark, s.Vote = markUnasked, markUnasked.Name
		}
		p.Seats = append(p.Seats, s)
		counts[s.mark]++
		who := voter{string(s.Host.GetKey()), s.Vote}
		if at, seen := place[who]; seen {
			p.Validators[at].Slots++
		} else {
			place[who] = len(p.Validators)
			p.Validators = append(p.Validators, s)
		}
	}
	slices.SortStableFunc(p.Validators, func(a, b seat) int { return cmp.Compare(b.Slots, a.Slots) })
	for _, m := range []mark{markValid, markSilent, markUnasked, markInvalid} {
		p.Parts = append(p.Parts, part{m, counts[m]})
	}
	p.Parts = occurring(p.Parts)
	p.Tally, p.ValidPercent = strip(p.Parts, len(slots)), hundredths(share(p.Quorum, len(slots)))
	if counts[markInvalid] > 0 {
		p.InvalidPercent = hundredths(100 - p.ValidPercent)
	}
	return p
}

func newSeat(slot *pb.Slot, cast byte) seat {
	switch cast {
	case protocol.SlotSilent:
		return seat{markSilent, slot, markSilent.Name, 1}
	case protocol.SlotValid:
		return seat{markValid, slot, markValid.Name, 1}
	case protocol.SlotInvalid:
		return seat{markInvalid, slot, markInvalid.Name, 1}
	}
	return seat{markInvalid, slot, fmt.Sprintf("invalid, naming sample %d", cast-1), 1}
}
