package explorer

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// criterion is something that hosts are ranked by.
type criterion struct {
	Key, Name string
	// Any says what a host must have to be ranked.
	Any string
	of  func(*member) uint64
	// byClass ranks each class apart, since the unit is its own.
	byClass bool
}

// The places in criteria of those that a ranking opens with. A shadow has no rewards.
const byReward, byWeight = 0, 1

var criteria = [...]criterion{
	{"reward", "Reward", "a reward", func(m *member) uint64 { return m.Reward }, false},
	{"weight", "Weight", "weight", func(m *member) uint64 { return m.Weight }, true},
	{"work", "Accepted score", "an accepted claim", func(m *member) uint64 { return m.AcceptedScore }, true},
	{"burnt", "Burnt", "a burnt bond", func(m *member) uint64 { return m.Burnt }, false},
}

// rank is a host's place by one criterion. Equal values share a place.
type rank struct {
	Place int
	Value uint64
	Host  *member
	Among *league
}

// league is the hosts that are ranked together.
type league struct {
	class string
	Hosts int
	Sum   uint64
}

// ranking has the hosts whose value is not 0, the highest first.
type ranking struct {
	made  sync.Once
	ranks []rank
}

// rankedBy returns the ranking by one of the criteria, which is made when it is first asked for.
func (c *census) rankedBy(which int) *ranking {
	r := &c.rankings[which]
	r.made.Do(func() { r.ranks = criteria[which].rank(c.members) })
	return r
}

func (c criterion) rank(members []member) (ranks []rank) {
	leagues := map[string]*league{}
	for i := range members {
		m, class := &members[i], ""
		if c.byClass {
			class = m.Class
		}
		if leagues[class] == nil {
			leagues[class] = &league{class: class}
		}
		if value := c.of(m); value > 0 {
			ranks = append(ranks, rank{Value: value, Host: m, Among: leagues[class]})
		}
	}
	slices.SortStableFunc(ranks, func(a, b rank) int {
		return cmp.Or(cmp.Compare(a.Among.class, b.Among.class), cmp.Compare(b.Value, a.Value))
	})
	var last rank
	for i, r := range ranks {
		r.Among.Hosts++
		r.Among.Sum += r.Value
		ranks[i].Place = r.Among.Hosts
		if r.Among == last.Among && r.Value == last.Value {
			ranks[i].Place = last.Place
		}
		last = ranks[i]
	}
	return ranks
}

func (r *ranking) matching(query string) []rank {
	if query == "" {
		return r.ranks
	}
	matches := matcher(query)
	return slices.DeleteFunc(slices.Clone(r.ranks), func(r rank) bool { return !matches(r.Host.Name, r.Host.Key) })
}

// rankingView is one page of a ranking of an epoch's hosts.
type rankingView struct {
	pager
	Epoch    *pb.Epoch
	Criteria []criterion
	By       criterion
	Query    string
	// Counting is set while there is no census that has all the values.
	Counting bool
	Rows     []rank
}

// latestRanking leads to the last epoch that has rewards.
func (x *Explorer) latestRanking(_ context.Context, r *http.Request) (page, error) {
	h := x.record.head()
	settled := x.record.settled.Load()
	if settled == 0 && h.err != nil {
		return page{}, h.err
	}
	return page{redirect: fmt.Sprintf("/epochs/%d/ranking?%s", max(settled, 1), r.URL.Query().Encode())}, nil
}

func (x *Explorer) ranking(ctx context.Context, r *http.Request) (page, error) {
	by := r.URL.Query().Get("by")
	which := slices.IndexFunc(criteria[:], func(c criterion) bool { return c.Key == by })
	if which < 0 && by != "" {
		return page{}, pb.Refuse(pb.Reason_REASON_MALFORMED, "hosts are not ranked by %.40q", by)
	}
	number, err := askedPage(r)
	if err != nil {
		return page{}, err
	}
	e, err := x.askedSealedEpoch(ctx, r)
	if err != nil {
		return page{}, err
	}
	switch {
	case by != "":
	case e.GetParams().GetShadow():
		which = byWeight
	default:
		which = byReward
	}
	view := rankingView{Epoch: e, Criteria: criteria[:], By: criteria[which], Query: r.URL.Query().Get("q")}
	err = x.record.study(ctx, e, func(s *sealed) {
		view.Counting = s.census == nil || s.census.partial || isSettled(e) && !s.census.final
		if !view.Counting {
			view.Rows, view.pager = turnTo(r, number, s.census.rankedBy(which).matching(view.Query))
		}
	})
	return page{
		template: "ranking", Title: fmt.Sprint("Ranking of epoch ", e.GetNumber()), Section: "Ranking", Data: &view,
		Live: view.Counting || !isSettled(e), status: x.record.statusOf(e),
	}, err
}
