package explorer

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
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
		if host := r.PathValue("host"); host != "" {
			found, err := call(ctx, x.record, (*client.Client).GetVerdict, &pb.GetVerdictRequest{Epoch: e.GetNumber(), Host: host})
			if err == nil && found.GetVerdict() != nil {
				return page{template: "verdict", Title: "No quorum", Section: "Hosts", Data: found, Live: true}, nil
			}
		}
		p = problem(err)
		p.template, p.Data = "decided", []any{p.Data, x.record.decided(ctx, e)}
		return p, nil
	}
}

func (r *record) decided(ctx context.Context, e *pb.Epoch) decidedView {
	if r.source.Load().lone {
		_, _ = r.facts(ctx, e) // if that keeper fails too, those that were read before are shown
	}
	d := r.detail(e)
	d.facts.mu.Lock()
	facts := d.facts.facts
	d.facts.mu.Unlock()
	d.census.mu.Lock()
	hosts := d.census.last
	d.census.mu.Unlock()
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
