package promise

import (
	"maps"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// booksBalance requires that all followers got one feed, with every fact and line once and in order, and that it adds up to all books that were shown.
func booksBalance(r *run, result *Result) {
	var feed []*pb.FeedItem
	for _, follower := range slices.Sorted(maps.Keys(r.Feeds)) {
		items := r.Feeds[follower]
		for i := range min(len(feed), len(items)) {
			result.expect(proto.Equal(items[i], feed[i]), "the %s feed has {%v} where another has {%v}", follower, items[i], feed[i])
		}
		if len(items) > len(feed) {
			feed = items
		}
	}
	sum := feedSum{run: r, result: result, epoch: 1, lines: map[string][]*pb.Line{}}
	for _, item := range feed {
		sum.take(item)
	}
	sum.checkStatements()
	for _, read := range r.BooksReads {
		books := read.GetBooks()
		shown := sumsOf(books.GetTotals())
		result.expect(shown.held() == read.GetHeld(), "all accounts held %d when the books were {%v}", read.GetHeld(), books)
		if books.GetEpoch() < sum.epoch {
			// Several entries may have one stamp, and the books may be those of any of them.
			least, most := sum.before(books.GetEpoch(), books.GetStamp()), sum.before(books.GetEpoch(), books.GetStamp()+1)
			result.expect(least.within(shown) && shown.within(most), "the books were {%v} when the lines came to between %v and %v", books, least, most)
		}
	}
}

// sums are the five totals.
type sums struct{ credited, debited, rewarded, fees, burnt uint64 }

func sumsOf(t *pb.Totals) sums {
	return sums{t.GetCredited(), t.GetDebited(), t.GetRewarded(), t.GetFees(), t.GetBurnt()}
}

func (s sums) held() uint64 { return s.credited + s.rewarded - s.debited - s.fees - s.burnt }

func (s sums) within(o sums) bool {
	return s.credited <= o.credited && s.debited <= o.debited && s.rewarded <= o.rewarded && s.fees <= o.fees && s.burnt <= o.burnt
}

func (s *sums) add(line *pb.Line) {
	switch amount := uint64(line.GetAmount()); line.GetKind() {
	case pb.LineKind_LINE_KIND_OPENING, pb.LineKind_LINE_KIND_CREDIT:
		s.credited += amount
	case pb.LineKind_LINE_KIND_REWARD, pb.LineKind_LINE_KIND_BACK_PAY:
		s.rewarded += amount
	case pb.LineKind_LINE_KIND_DEBIT:
		s.debited -= amount
	case pb.LineKind_LINE_KIND_FEE:
		s.fees -= amount
	case pb.LineKind_LINE_KIND_BURN:
		s.burnt -= amount
	}
}

// feedSum goes through a feed.
type feedSum struct {
	*run
	result *Result
	// epoch is that of the next item, and facts the seq of the next fact.
	epoch, facts uint64
	now          sums
	// net is the sum of all lines, of any kind.
	net   uint64
	lines map[string][]*pb.Line
	steps []step
}

// step is the totals after a line.
type step struct {
	line  *pb.Line
	after sums
}

func (f *feedSum) take(item *pb.FeedItem) {
	switch {
	case item.GetFact() != nil:
		f.takeFact(item.GetFact())
	case item.GetLine() != nil:
		f.takeLine(item.GetLine())
	default:
		f.takeBooks(item.GetBooks())
	}
}

// log returns the export of the epoch at hand, or nil.
func (f *feedSum) log() *recount {
	if f.epoch > uint64(len(f.records)) {
		return nil
	}
	return f.records[f.epoch-1].log
}

func (f *feedSum) takeFact(fact *pb.Fact) {
	right := fact.GetSeq() == f.facts && fact.GetEpoch() == f.epoch
	if log := f.log(); log != nil {
		at := f.facts - log.Before.GetFactCount()
		right = right && at < uint64(len(log.Facts)) && proto.Equal(fact, log.Facts[at])
	}
	f.result.expect(right, "the feed has {%v} in place of fact %d", fact, f.facts)
	f.facts = fact.GetSeq() + 1
}

func (f *feedSum) takeLine(line *pb.Line) {
	earlier, last := f.lines[string(line.GetHost())], new(pb.Line)
	if len(earlier) > 0 {
		last = earlier[len(earlier)-1]
	}
	f.result.expect(line.GetEpoch() == f.epoch && follows(line, last), "in epoch %d of the feed, {%v} does not follow {%v}", f.epoch, line, last)
	f.now.add(line)
	f.net += uint64(line.GetAmount())
	f.lines[string(line.GetHost())], f.steps = append(earlier, line), append(f.steps, step{line, f.now})
}

func (f *feedSum) takeBooks(books *pb.Books) {
	f.result.expect(books.GetEpoch() == f.epoch && sumsOf(books.GetTotals()) == f.now && f.net == f.now.held(),
		"the feed's lines up to epoch %d come to %v, and %d in all, but its books are {%v}", f.epoch, f.now, f.net, books)
	if log := f.log(); log != nil {
		f.result.expect(sumsOf(log.After.GetTotals()) == f.now && log.Before.GetFactCount()+uint64(len(log.Facts)) == f.facts,
			"the feed ends epoch %d with %d facts and %v, unlike the record", f.epoch, f.facts, f.now)
	}
	f.epoch++
}

// before returns the totals of the lines before a stamp in an epoch.
func (f *feedSum) before(epoch uint64, stamp int64) sums {
	later := sort.Search(len(f.steps), func(i int) bool {
		line := f.steps[i].line
		return line.GetEpoch() > epoch || line.GetEpoch() == epoch && line.GetStamp() >= stamp
	})
	if later == 0 {
		return sums{}
	}
	return f.steps[later-1].after
}

// checkStatements compares the epochs that the feed has whole.
func (f *feedSum) checkStatements() {
	if f.epoch == 1 {
		return
	}
	whole := func(lines []*pb.Line) []*pb.Line {
		return slices.DeleteFunc(slices.Clone(lines), func(line *pb.Line) bool { return line.GetEpoch() >= min(f.epoch, uint64(len(f.records))+1) })
	}
	for key, statement := range f.wholeStatements() {
		same := slices.EqualFunc(whole(statement), whole(f.lines[key]), func(a, b *pb.Line) bool { return proto.Equal(a, b) })
		f.result.expect(same, "the feed has other lines of %s than its statement", f.label([]byte(key)))
	}
}
