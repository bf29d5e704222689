package promise

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/naive"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// outputsSize is that of all the outputs that a claim opens.
const outputsSize = len(vote.Outputs{})

// run is a history with what the checkers derive from it. They only read it.
type run struct {
	*history.History
	network []byte
	roles   map[string]*history.Role
	records []*record
	// orders holds those that were recorded as they were sent, by ID.
	orders map[string]*order
	// faulty names the faulty keeper, if there is one. The history then lacks its word.
	faulty *history.Fault
}

// record is one epoch's events beside its final record.
type record struct {
	*history.Epoch
	// unusable says why the fields below could not be filled in.
	unusable error

	// classes has the record of each class. In those, class is its name.
	classes map[string]*record
	class   string

	summary *pb.Epoch
	naive   naive.Epoch
	// founders are the keepers of the network file. Only a log shows a change of keepers.
	founders []uint64
	hosts    map[string]*pb.HostRecord
	claims   []*pb.HostRecord
	table    *committee.Table
	rounds   [protocol.SecondRound]*round
	senders  []sender
	// opened has the outputs that each claim's host sent, by the claim's index.
	opened [][]byte
	// right has those that it should have sent, if the rig has computed them.
	right [][]byte
	// log is nil unless the epoch's log was read back.
	log *recount
	// lazy and duties are by table row.
	lazy   []bool
	duties []duties
}

// newRun returns a run that has no records yet.
func newRun(h *history.History) *run {
	faulty := faultyKeeper(h)
	if faulty != nil {
		h = withoutWordOf(faulty.GetFaultyKeeper(), h)
	}
	return &run{History: h, faulty: faulty, network: naive.NetworkID(h.Network), roles: h.RolesByKey(), orders: ordersSent(h.Calls)}
}

func (r *run) newRecord(whole *history.Epoch) *record {
	rec := &record{Epoch: whole, founders: keeperIDs(r.Network.GetKeepers())}
	if rec.unusable = rec.index(); rec.unusable != nil {
		return rec
	}
	rec.naive = naive.Epoch{Epoch: rec.summary, Network: r.network}
	rec.sortVotes(r.Roles)
	rec.addRoles(r.Roles)
	if log := whole.Log(); log != nil {
		rec.log = rec.readLog(log)
	}
	rec.splitByClass()
	return rec
}

// logged returns an epoch if its log is at hand, and otherwise nil.
func (r *run) logged(epoch uint64) *record {
	if epoch-1 >= uint64(len(r.records)) || r.records[epoch-1].log == nil {
		return nil
	}
	return r.records[epoch-1]
}

// withLogs yields the epochs whose logs are at hand.
func (r *run) withLogs() iter.Seq[*record] {
	return slices.Values(slices.DeleteFunc(slices.Clone(r.records), func(rec *record) bool { return rec.log == nil }))
}

// settled yields the epochs whose final record is at hand, and reports the others to result.
func (r *run) settled(result *Result) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		for _, rec := range r.records {
			if rec.unusable != nil {
				result.unproven("epoch %d: %v", rec.Number, rec.unusable)
			} else if !yield(rec) {
				return
			}
		}
	}
}

// index lays out the final record, and builds the table and the draws from it.
func (rec *record) index() error {
	summary, hosts := rec.Settled()
	seal := summary.GetSeal()
	if seal == nil {
		return errors.New("no keeper showed it settled")
	}
	if err := protocol.CheckParams(summary.GetParams()); err != nil {
		return fmt.Errorf("its settings are unusable: %w", err)
	}
	rec.summary, rec.hosts = summary, make(map[string]*pb.HostRecord, len(hosts))
	var rows []committee.Row
	for _, h := range hosts {
		rec.hosts[string(h.GetKey())] = h
		if protocol.ClassParams(summary, h.GetClass()) == nil {
			return fmt.Errorf("it lacks the class %q of a host", h.GetClass())
		}
		if weight := h.GetSeat().GetWeight(); weight > 0 {
			rows = append(rows, committee.Row{ID: h.GetKey(), Weight: weight, Class: h.GetClass()})
		}
	}
	var err error
	if rec.table, err = committee.NewTableOrEmpty(rows); err != nil {
		return err
	}
	if rec.table.Total() != protocol.SealedWeight(seal) {
		return fmt.Errorf("the seats weigh %d, and the seal says %d", rec.table.Total(), protocol.SealedWeight(seal))
	}
	if rec.claims, err = claimList(hosts, protocol.SealedClaims(seal)); err != nil {
		return err
	}
	for i, deadline := range []int64{summary.GetDeadline(), summary.GetSecondDeadline()} {
		if r := vote.NewRound(summary, uint32(i+1)); r != nil {
			rec.rounds[i] = &round{Round: r, deadline: deadline}
		}
	}
	rec.duties = make([]duties, rec.table.Len())
	return nil
}

// addRoles notes what only the rig knows: what hosts opened, what they should have, and who checked nothing.
func (rec *record) addRoles(roles map[uint32]*history.Role) {
	rec.opened, rec.lazy = make([][]byte, len(rec.claims)), make([]bool, rec.table.Len())
	for _, e := range rec.Outputs {
		sent, claim := e.GetOutputs(), rec.hosts[string(roles[e.GetHost()].GetKey())].GetClaim()
		if claim != nil && bytes.Equal(sent.GetRoot(), claim.GetRoot()) && len(sent.GetOutputs()) == outputsSize {
			rec.opened[claim.GetIndex()] = sent.GetOutputs()
		}
	}
	rec.right = make([][]byte, len(rec.claims))
	for _, right := range rec.RightOutputs {
		if claim := rec.hosts[string(right.GetClaimant())].GetClaim(); claim != nil && len(right.GetOutputs()) == outputsSize {
			rec.right[claim.GetIndex()] = right.GetOutputs()
		}
	}
	for _, role := range roles {
		if role.BehaviourIn(rec.Number) != scenario.Lazy {
			continue
		}
		if row, seated := rec.table.Find(role.GetKey()); seated {
			rec.lazy[row] = true
		}
	}
}

// closedOut reports whether the upgrade to rules 5 cut the epoch short.
func (rec *record) closedOut() bool { return rec.summary.GetClosedOutAt() != 0 }

// hasFirstCommittee reports whether a claim was opened in time for one, in a class that has any.
func (rec *record) hasFirstCommittee(c *pb.ClaimRecord) bool {
	return rec.openedInTime(c) && !protocol.PartWith(rec.summary.GetSeal(), c.GetIndex()).Small
}

func (rec *record) openedInTime(c *pb.ClaimRecord) bool {
	return c.GetOpenedAt() != 0 && c.GetOpenedAt() <= rec.summary.GetMidpoint()
}

// hasServiceClock is false for an epoch of rules 4 or earlier, as a run with an upgrade has.
func (rec *record) hasServiceClock() bool { return rec.summary.GetVersion() > protocol.Version4 }

// openedWrongly reports whether a claim is known to have opened a wrong output.
func (rec *record) openedWrongly(claim int) bool {
	return rec.claims[claim].GetClaim().GetOpenedAt() != 0 && rec.right[claim] != nil && !bytes.Equal(rec.opened[claim], rec.right[claim])
}

// sampleIsRight needs the outputs that a claim opened, and the right ones.
func (rec *record) sampleIsRight(claim, sample int) bool {
	return bytes.Equal((*vote.Outputs)(rec.opened[claim]).At(sample), (*vote.Outputs)(rec.right[claim]).At(sample))
}

// claimList returns the claimants in the order of the sealed list.
func claimList(hosts []*pb.HostRecord, sealed uint32) ([]*pb.HostRecord, error) {
	claims, found := make([]*pb.HostRecord, min(int(sealed), len(hosts))), 0
	for _, h := range hosts {
		if h.GetClaim() == nil {
			continue
		}
		i := int(h.GetClaim().GetIndex())
		if i >= len(claims) || claims[i] != nil {
			return nil, fmt.Errorf("claim %d is out of range or listed twice", i)
		}
		claims[i] = h
		found++
	}
	if found != int(sealed) {
		return nil, fmt.Errorf("the record lists %d claims, and the seal %d", found, sealed)
	}
	return claims, nil
}

// label names a host in a violation.
func (r *run) label(key []byte) string {
	if role := r.roles[string(key)]; role != nil {
		return role.GetName()
	}
	return fmt.Sprintf("%.8x", key)
}

// voter names the sender of a vote in a violation.
func (r *run) voter(v *cast) string { return r.Roles[v.ballot.Host].GetName() }
