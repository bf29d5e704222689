package promise

import (
	"bytes"
	"errors"
	"fmt"
	"iter"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// run is a history with what the checkers derive from it. They only read it.
type run struct {
	*history.History
	network []byte
	roles   map[string]*history.Role
	records []*record
}

// record is one epoch's events beside its final record.
type record struct {
	*history.Epoch
	// unusable says why the fields below could not be filled in.
	unusable error

	summary *pb.Epoch
	hosts   map[string]*pb.HostRecord
	claims  []*pb.HostRecord
	table   *committee.Table
	rounds  [protocol.SecondRound]*round
	senders []sender
	// opened has the outputs that each claim's host sent, by the claim's index.
	opened [][]byte
	// lazy and duties are by table row.
	lazy   []bool
	duties []duties
}

func newRun(h *history.History) *run {
	r := &run{History: h, network: protocol.NetworkID(h.Network), roles: h.RolesByKey()}
	for _, e := range h.Epochs {
		rec := &record{Epoch: e}
		rec.unusable = rec.index()
		if rec.unusable == nil {
			rec.sortVotes(h.Roles)
			rec.addRoles(h.Roles)
		}
		r.records = append(r.records, rec)
	}
	return r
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
		if weight := h.GetSeat().GetWeight(); weight > 0 {
			rows = append(rows, committee.Row{ID: h.GetKey(), Weight: weight})
		}
	}
	var err error
	if rec.table, err = committee.NewTable(rows); err != nil {
		return err
	}
	if rec.table.Total() != seal.GetTotalWeight() {
		return fmt.Errorf("the seats weigh %d, and the seal says %d", rec.table.Total(), seal.GetTotalWeight())
	}
	if rec.claims, err = claimList(hosts, seal.GetClaims()); err != nil {
		return err
	}
	for i := range rec.rounds {
		if r := vote.NewRound(summary, uint32(i+1)); r != nil {
			rec.rounds[i] = &round{Round: r}
		}
	}
	rec.duties = make([]duties, rec.table.Len())
	return nil
}

// addRoles notes what only the hosts know: what they opened, and who checked nothing.
func (rec *record) addRoles(roles map[uint32]*history.Role) {
	rec.opened, rec.lazy = make([][]byte, len(rec.claims)), make([]bool, rec.table.Len())
	for _, e := range rec.Outputs {
		sent, claim := e.GetOutputs(), rec.hosts[string(roles[e.GetHost()].GetKey())].GetClaim()
		if claim != nil && bytes.Equal(sent.GetRoot(), claim.GetRoot()) && len(sent.GetOutputs()) == len(vote.Outputs{}) {
			rec.opened[claim.GetIndex()] = sent.GetOutputs()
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
