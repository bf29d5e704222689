package explorer

import (
	"cmp"
	"fmt"
	"net/http"
)

const (
	hostsAPage  = 50
	epochsAPage = 25
)

// pager places one page within a list of hosts.
type pager struct {
	// First and Last number its rows among all that match.
	First, Last, Matches int
	// Previous and Next are addresses, or empty.
	Previous, Next string
}

func askedPage(r *http.Request) (uint64, error) {
	return positive(cmp.Or(r.URL.Query().Get("page"), "1"), "a page")
}

// turnTo returns a page of the rows, or the last if there are fewer: a live list can shrink.
func turnTo[Row any](r *http.Request, number uint64, rows []Row) ([]Row, pager) {
	address := func(number uint64) string {
		query := r.URL.Query()
		query.Set("page", fmt.Sprint(number))
		return "?" + query.Encode()
	}
	number = min(number, uint64(max(len(rows)-1, 0)/hostsAPage+1))
	from := int(number-1) * hostsAPage
	p := pager{First: from + 1, Last: min(from+hostsAPage, len(rows)), Matches: len(rows)}
	if number > 1 {
		p.Previous = address(number - 1)
	}
	if p.Last < len(rows) {
		p.Next = address(number + 1)
	}
	return rows[from:p.Last], p
}

// timeline places one page within a list that runs back from the newest epoch.
type timeline struct {
	// From is the epoch that the page was asked to start at, or 0 for the newest.
	From uint64
	// Newer and Older are addresses, or empty.
	Newer, Older string
	// newest is the last epoch that can be read.
	newest uint64
}

// askedTimeline reads where a page starts. It also returns the newest epoch of the page that can be read.
func (x *Explorer) askedTimeline(r *http.Request, h head) (t timeline, newest uint64, err error) {
	if h.err != nil {
		return t, 0, h.err
	}
	newest = max(h.open.GetNumber(), x.record.settled.Load())
	t.newest = newest
	from := r.URL.Query().Get("from")
	if from == "" {
		return t, newest, nil
	}
	if t.From, err = positive(from, "an epoch"); err != nil {
		return t, 0, err
	}
	t.placeNewer(r, epochsAPage)
	return t, min(t.From, newest), nil
}

// placeNewer makes Newer lead some epochs on from this page's start.
func (t *timeline) placeNewer(r *http.Request, epochs uint64) {
	switch {
	case t.From == 0:
	case t.From+epochs < t.newest:
		t.Newer = fmt.Sprint("?from=", t.From+epochs)
	case t.From < t.newest || r.URL.Query().Has("line"):
		t.Newer = r.URL.EscapedPath()
	}
}
