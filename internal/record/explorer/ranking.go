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
	of        func(*member) uint64
}

var criteria = [...]criterion{
	{"reward", "Reward", func(m *member) uint64 { return m.Reward }},
	{"weight", "Weight", func(m *member) uint64 { return m.Weight }},
	{"work", "Accepted score", func(m *member) uint64 { return m.AcceptedScore }},
	{"burnt", "Burnt", func(m *member) uint64 { return m.Burnt }},
}

// rank is a host's place by one criterion. Equal values share a place.
type rank struct {
	Place int
	Value uint64
	Host  *member
}

// ranking has the hosts whose value is not 0, the highest first.
type ranking struct {
	made  sync.Once
	ranks []rank
	sum   uint64
}

// rankedBy returns the ranking by one of the criteria, which is made when it is first asked for.
func (c *census) rankedBy(which int) *ranking {
	r := &c.rankings[which]
	r.made.Do(func() {
		for i := range c.members {
			if value := criteria[which].of(&c.members[i]); value > 0 {
				r.ranks, r.sum = append(r.ranks, rank{Value: value, Host: &c.members[i]}), r.sum+value
			}
		}
		slices.SortStableFunc(r.ranks, func(a, b rank) int { return cmp.Compare(b.Value, a.Value) })
		for i := range r.ranks {
			r.ranks[i].Place = i + 1
			if i > 0 && r.ranks[i].Value == r.ranks[i-1].Value {
				r.ranks[i].Place = r.ranks[i-1].Place
			}
		}
	})
	return r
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
	Ranked   int
	Sum      uint64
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
	by := cmp.Or(r.URL.Query().Get("by"), criteria[0].Key)
	which := slices.IndexFunc(criteria[:], func(c criterion) bool { return c.Key == by })
	if which < 0 {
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
	view := rankingView{Epoch: e, Criteria: criteria[:], By: criteria[which], Query: r.URL.Query().Get("q")}
	err = x.record.study(ctx, e, func(s *sealed) {
		view.Counting = s.census == nil || s.census.partial || isSettled(e) && !s.census.final
		if !view.Counting {
			all := s.census.rankedBy(which)
			view.Ranked, view.Sum = len(all.ranks), all.sum
			view.Rows, view.pager = turnTo(r, number, all.matching(view.Query))
		}
	})
	return page{
		template: "ranking", Title: fmt.Sprint("Ranking of epoch ", e.GetNumber()), Section: "Ranking", Data: &view,
		Live: view.Counting || !isSettled(e), status: x.record.statusOf(e),
	}, err
}
