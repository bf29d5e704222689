package explorer

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// row is a host with its claim's standing, which is nil if it has no claim.
type row struct {
	Host     *member
	Standing *standing
}

// table is some hosts of an epoch.
type table struct {
	Epoch *pb.Epoch
	Rows  []row
}

func (r row) is(outcomes ...pb.Outcome) bool {
	return r.Standing != nil && slices.Contains(outcomes, r.Standing.Outcome())
}

func (r row) escalated() bool {
	return r.Standing != nil && r.Standing.Verdict.Outcome == pb.Outcome_OUTCOME_UNDECIDED
}

// filter picks hosts from a list.
type filter struct {
	Key, Name string
	Count     int
	keeps     func(row) bool
}

var filters = []filter{
	{Key: "all", Name: "All", keeps: func(row) bool { return true }},
	{Key: "accepted", Name: "Accepted", keeps: func(r row) bool { return r.Standing != nil && protocol.Accepted(r.Standing.Outcome()) }},
	{Key: "refused", Name: "Not accepted", keeps: func(r row) bool {
		return r.is(pb.Outcome_OUTCOME_FAILED, pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_ABANDONED)
	}},
	{Key: "escalated", Name: "Escalated", keeps: row.escalated},
	{Key: "open", Name: "Still open", keeps: func(r row) bool { return r.is(pb.Outcome_OUTCOME_UNSPECIFIED, pb.Outcome_OUTCOME_UNDECIDED) }},
	{Key: "silent", Name: "Slots not voted", keeps: func(r row) bool { return r.Host.Voted < r.Host.Slots }},
	{Key: "invalid", Name: "Invalid votes", keeps: func(r row) bool { return r.Host.Invalid > 0 }},
	{Key: "punished", Name: "Bond burnt", keeps: func(r row) bool { return r.Host.Offence != pb.Offence_OFFENCE_UNSPECIFIED }},
}

// hostsView is one page of an epoch's hosts.
type hostsView struct {
	table
	pager
	// Counting is set while there is no census, and Partial if one of facts stands in.
	Counting, Partial bool
	AgeMs             int64
	Filters           []filter
	Show, Query       string
}

// latestHosts leads to a list of the newest epoch that has one.
func latestHosts(show string) pageReader {
	return func(x *Explorer, ctx context.Context, _ *http.Request) (page, error) {
		e, err := x.record.lastSealed(ctx, x.record.head())
		if settled := x.record.settled.Load(); x.record.held && settled > 0 && x.record.heldMembers(e) == nil {
			e, err = x.record.settledEpoch(ctx, settled)
		}
		return page{redirect: fmt.Sprintf("/epochs/%d/hosts?show=%s", e.GetNumber(), show)}, err
	}
}

func (x *Explorer) hosts(ctx context.Context, r *http.Request) (page, error) {
	query := r.URL.Query()
	view := hostsView{Filters: slices.Clone(filters), Show: cmp.Or(query.Get("show"), "all"), Query: query.Get("q")}
	if !slices.ContainsFunc(filters, func(f filter) bool { return f.Key == view.Show }) {
		return page{}, pb.Refuse(pb.Reason_REASON_MALFORMED, "there is no list called %.40q", view.Show)
	}
	number, err := askedPage(r)
	if err != nil {
		return page{}, err
	}
	if view.Epoch, err = x.askedSealedEpoch(ctx, r); err != nil {
		return page{}, err
	}
	p := page{template: "hosts", Section: "Hosts", Data: &view, Live: true, status: x.record.statusOf(view.Epoch)}
	err = x.record.study(ctx, view.Epoch, func(s *sealed) {
		view.Counting = s.census == nil
		if !view.Counting {
			view.AgeMs, p.Live = s.census.ageMs(), !s.census.final
			view.Partial = s.census.partial
			view.Rows, view.pager = turnTo(r, number, view.pick(s))
		}
	})
	if view.Show == "escalated" {
		p.Section = "Escalations"
	}
	p.Title = fmt.Sprintf("%s of epoch %d", p.Section, view.Epoch.GetNumber())
	return p, err
}

func (x *Explorer) askedSealedEpoch(ctx context.Context, r *http.Request) (*pb.Epoch, error) {
	e, _, err := x.askedEpoch(ctx, r)
	if err == nil && e.GetSeal() == nil {
		err = pb.Refuse(pb.Reason_REASON_NOT_SEALED, "epoch %d is not sealed", e.GetNumber())
	}
	return e, err
}

// pick counts, for every filter, the hosts that match the query, and returns those of the filter shown.
func (v *hostsView) pick(s *sealed) (picked []row) {
	var lists [][]row
	if v.Query == "" {
		lists = s.lists()
	} else {
		lists = s.listsMatching(v.Query)
	}
	for i, list := range lists {
		v.Filters[i].Count = len(list)
		if v.Filters[i].Key == v.Show {
			picked = list
		}
	}
	return picked
}

// listsMatching returns, for every filter, the hosts that it keeps among those that match a query.
func (s *sealed) listsMatching(query string) [][]row {
	lists, matches := make([][]row, len(filters)), matcher(query)
	for i := range s.census.members {
		m := &s.census.members[i]
		if !matches(m.Name, m.Key) {
			continue
		}
		item := row{Host: m}
		if m.Score > 0 {
			item.Standing = &s.claims[m.claim]
		}
		for i, f := range filters {
			if f.keeps(item) {
				lists[i] = append(lists[i], item)
			}
		}
	}
	return lists
}
