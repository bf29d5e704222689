package explorer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// trendColumns bounds the columns of a plot over time, and so the epochs that are read for it. It is a day of usual epochs.
const trendColumns = 48

// period is a run of settled epochs, given by the figures of the one before it and of its last.
type period struct {
	*pb.Figures
	before *pb.Figures
	// class is the part of its last epoch that is plotted.
	class *pb.ClassFigures
}

func (p period) First() uint64 { return p.before.GetBooks().GetEpoch() + 1 }

func (p period) Last() uint64 { return p.GetBooks().GetEpoch() }

func (p period) epochs() uint64 { return p.Last() - p.First() + 1 }

// Moved returns what the period has added to the totals.
func (p period) Moved() protocol.Totals {
	return protocol.TotalsOf(p.GetBooks().GetTotals()).Since(protocol.TotalsOf(p.before.GetBooks().GetTotals()))
}

func (p period) HeldBefore() uint64 { return protocol.AllHeld(p.before.GetBooks().GetTotals()) }

func (p period) Held() uint64 { return protocol.AllHeld(p.GetBooks().GetTotals()) }

func (p period) String() string {
	if p.epochs() == 1 {
		return fmt.Sprint("Epoch ", p.Last())
	}
	return fmt.Sprintf("Epochs %d to %d", p.First(), p.Last())
}

// booksView is the books of some settled epochs, with plots over them.
type booksView struct {
	// Whole is nil until an epoch is settled.
	Whole *period
	// Step is how many epochs make a column.
	Step   uint64
	Trends []trend
	// Spans are the numbers of last epochs on offer, and Span the one asked for, or 0.
	Spans []uint64
	Span  uint64
	All   bool
	// Shadow says that the network is in shadow now.
	Shadow bool
	// Class is the one whose work and weight are plotted. Classes has all, if there are several.
	Class   string
	Classes []classLink
}

type classLink struct{ Name, Address string }

func classLinks(r *http.Request, figures []*pb.Figures) (links []classLink) {
	names := map[string]bool{}
	for _, f := range figures {
		for _, class := range f.GetClasses() {
			names[class.GetName()] = true
		}
	}
	if len(names) == 1 {
		return nil
	}
	query := r.URL.Query()
	for _, class := range slices.Sorted(maps.Keys(names)) {
		query.Set("class", protocol.ClassName(class))
		links = append(links, classLink{protocol.ClassName(class), "?" + query.Encode()})
	}
	return links
}

// books needs no quorum, since it shows only settled epochs.
func (x *Explorer) books(ctx context.Context, r *http.Request) (page, error) {
	h, view := x.record.head(), booksView{}
	view.Shadow = h.open.GetParams().GetShadow()
	settled := x.record.settled.Load()
	p := page{template: "books", Title: "Books", Section: "Books", Data: &view, Live: !r.URL.Query().Has("to")}
	if settled == 0 {
		return p, h.err
	}
	first, last, err := view.askedEpochs(r, settled)
	if err != nil {
		return page{}, err
	}
	view.Class = cmp.Or(r.URL.Query().Get("class"), protocol.MainClassName)
	class, err := protocol.ParseClass(view.Class)
	if err != nil {
		return page{}, err
	}
	view.All, view.Step = first == 1 && last == settled, (last-first)/trendColumns+1
	figures, err := x.record.figuresOf(ctx, columnEnds(first, last, view.Step))
	if err != nil {
		return page{}, err
	}
	columns := make([]period, len(figures)-1)
	for i := range columns {
		columns[i] = period{figures[i+1], figures[i], protocol.FindClass(figures[i+1].GetClasses(), class)}
	}
	had := func(f *pb.Figures) bool { return protocol.FindClass(f.GetClasses(), class) != nil }
	if class != protocol.MainClass && !slices.ContainsFunc(figures, had) {
		return page{}, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "no epoch of this plot has a class %s", view.Class)
	}
	view.Whole, view.Trends = &period{Figures: figures[len(columns)], before: figures[0]}, trendsOver(columns)
	view.Classes = classLinks(r, figures)
	view.Spans = slices.DeleteFunc([]uint64{trendColumns, 7 * trendColumns, 30 * trendColumns}, func(n uint64) bool { return n >= settled })
	return p, nil
}

func (v *booksView) askedEpochs(r *http.Request, settled uint64) (first, last uint64, err error) {
	for name, number := range map[string]*uint64{"from": &first, "to": &last, "last": &v.Span} {
		if !r.URL.Query().Has(name) {
			continue
		}
		if *number, err = positive(r.URL.Query().Get(name), name); err != nil {
			return 0, 0, err
		}
	}
	first, last = max(first, 1), min(cmp.Or(last, settled), settled)
	if v.Span > 0 && v.Span < last {
		first = last - v.Span + 1
	}
	if first > last {
		return 0, 0, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "no settled epoch lies from %d to %d", first, last)
	}
	return first, last, nil
}

// columnEnds returns the epoch before first, and the last epoch of each column. Most are multiples of the step, so they stay as epochs are added.
func columnEnds(first, last, step uint64) []uint64 {
	ends := []uint64{first - 1}
	for end := ((first-1)/step + 1) * step; end < last; end += step {
		ends = append(ends, end)
	}
	return append(ends, last)
}

// figuresOf returns those of some settled epochs, and nil for epoch 0.
func (r *record) figuresOf(ctx context.Context, epochs []uint64) ([]*pb.Figures, error) {
	figures := make([]*pb.Figures, len(epochs))
	var missing []uint64
	for i, number := range epochs {
		figures[i], _ = r.figures.Get(number)
		if figures[i] == nil && number > 0 {
			missing = append(missing, number)
		}
	}
	for len(missing) > 0 {
		answer, err := call(ctx, r, (*client.Client).ListFigures, &pb.ListFiguresRequest{Epochs: missing})
		if err != nil {
			return nil, err
		}
		for _, read := range answer.GetFigures() {
			r.figures.Add(missing[0], read)
			figures[slices.Index(epochs, missing[0])], missing = read, missing[1:]
		}
	}
	return figures, nil
}
