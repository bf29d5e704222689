package explorer

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// decidedView is what is known of the open epoch without a quorum: outcomes, which never change, and no absence.
type decidedView struct {
	Epoch uint64
	// Rows has up to maxSquares of the claims that Parts counts. A row has no host if there has been no census.
	Rows  []decidedRow
	Parts []part
}

type decidedRow struct {
	standing
	Claim int
	Host  *member
}

// orDecided makes a page about the open epoch show, without a quorum, the outcomes that one keeper or the explorer holds.
func (x *Explorer) orDecided(read pageReader) pageReader {
	return func(ctx context.Context, r *http.Request) (page, error) {
		p, err := read(ctx, r)
		e := x.record.sealed.Load()
		if !lacksQuorum(err) || e.GetNumber() <= x.record.settled.Load() || !slices.Contains([]string{"", fmt.Sprint(e.GetNumber())}, r.PathValue("epoch")) {
			return p, err
		}
		if final := x.record.finalOutcome(ctx, e, r.PathValue("host"), r.PathValue("claim")); final != nil {
			return page{template: "verdict", Title: "No quorum", Section: "Hosts", Data: final, Live: true}, nil
		}
		p = problem(err)
		p.template, p.Data = "decided", []any{p.Data, x.record.decided(ctx, e)}
		return p, nil
	}
}

// finalView is a claim whose outcome cannot change.
type finalView struct {
	standing
	Epoch uint64
	Key   []byte
}

// finalOutcome returns the claim of a host, or else of an index, or nil if it is not known to be final.
func (r *record) finalOutcome(ctx context.Context, e *pb.Epoch, host, index string) *finalView {
	if host == "" && index == "" {
		return nil
	}
	if host != "" {
		found, err := call(ctx, r, (*client.Client).GetVerdict, &pb.GetVerdictRequest{Epoch: e.GetNumber(), Host: host})
		if verdict := found.GetVerdict(); err == nil && verdict != nil {
			return &finalView{standing{Verdict: newFact(e, verdict), Resolution: newFact(e, found.GetResolution())}, e.GetNumber(), verdict.GetHost()}
		}
	}
	// A keeper without a quorum gives no acceptance, as that would deny a verdict. Its facts have them.
	facts, hosts := r.held(ctx, e)
	if r.studying.Acquire(ctx, 1) != nil {
		return nil
	}
	defer r.studying.Release(1)
	d := r.detail(e)
	key, isKey := d.keyOf(host, hosts)
	d.facts.mu.Lock()
	defer d.facts.mu.Unlock()
	claim, err := strconv.Atoi(index)
	if isKey {
		claim, err = slices.Index(d.facts.claimants, key), nil
	}
	if err != nil || claim < 0 || claim >= len(d.facts.claimants) {
		return nil
	}
	if s := standings(e, facts)[claim]; protocol.Final(s.Outcome()) {
		return &finalView{s, e.GetNumber(), bytes.Clone(d.facts.claimants[claim][:])}
	}
	return nil
}

// keyOf returns the key that a host has in the epoch, if the explorer knows it. The census may be nil.
func (d *detail) keyOf(host string, hosts *census) (protocol.Key, bool) {
	host = protocol.CanonicalHost(host)
	if key, shown := d.named.Load(host); shown {
		return key.(protocol.Key), true
	}
	if hosts != nil && host != "" {
		if at := slices.IndexFunc(hosts.members, func(m member) bool { return m.Name == host }); at >= 0 {
			return protocol.Key(hosts.members[at].Key), true
		}
	}
	return protocol.ParseKey(host)
}

// held returns the open epoch's facts that one keeper or the explorer holds, and its last census or nil.
func (r *record) held(ctx context.Context, e *pb.Epoch) ([]fact, *census) {
	if r.source.Load().lone {
		_, _ = r.facts(ctx, e) // if that keeper fails too, those that were read before are shown
	}
	d := r.detail(e)
	d.facts.mu.Lock()
	facts := d.facts.facts
	d.facts.mu.Unlock()
	d.census.mu.Lock()
	defer d.census.mu.Unlock()
	return facts, d.census.last
}

func (r *record) decided(ctx context.Context, e *pb.Epoch) decidedView {
	facts, hosts := r.held(ctx, e)
	view := decidedView{Epoch: e.GetNumber()}
	if r.studying.Acquire(ctx, 1) != nil {
		return view
	}
	defer r.studying.Release(1)
	var decided []standing
	for claim, s := range standings(e, facts) {
		if s.Outcome() == pb.Outcome_OUTCOME_UNSPECIFIED {
			continue
		}
		decided = append(decided, s)
		if len(view.Rows) < maxSquares {
			row := decidedRow{standing: s, Claim: claim}
			if hosts != nil {
				row.Host = hosts.claimants[claim]
			}
			view.Rows = append(view.Rows, row)
		}
	}
	view.Parts = occurring(tallyOf(decided).standing())
	return view
}
