package promise

import (
	"cmp"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// statementReads yields each with the process that made it.
func (r *run) statementReads() iter.Seq2[int, *history.Event] {
	return func(yield func(int, *history.Event) bool) {
		for _, rec := range r.records {
			for _, o := range rec.Observers {
				for _, e := range o.StatementReads {
					if !yield(o.Process, e) {
						return
					}
				}
			}
		}
	}
}

// linesStay is the part of P4 on statements: every keeper shows the same line
// in the same place at all times, and a whole statement lacks none that was shown.
func linesStay(r *run, result *Result) {
	type place struct {
		epoch uint64
		index uint32
	}
	shown, whole := map[string]map[place]*pb.Line{}, map[string][]int{}
	for _, e := range r.statementReads() {
		read := e.GetStatementRead()
		host := string(read.GetHost())
		if shown[host] == nil {
			shown[host] = map[place]*pb.Line{}
		}
		if read.GetWhole() {
			whole[host] = append(whole[host], len(read.GetLines()))
		}
		for _, line := range read.GetLines() {
			result.Checked++
			at := place{line.GetEpoch(), line.GetIndex()}
			if other := shown[host][at]; other != nil && !proto.Equal(other, line) {
				result.broken(at.epoch, "a line of %s was shown as {%v} and as {%v}", r.label(read.GetHost()), other, line)
			}
			shown[host][at] = line
		}
	}
	checkPagesFresh(r, result)
	for host, lengths := range whole {
		if lines := slices.Min(lengths); len(shown[host]) != lines {
			result.broken(r.records[len(r.records)-1].Number, "%d lines of %s were shown, and its statement ends with %d", len(shown[host]), r.label([]byte(host)), lines)
		}
	}
}

// rank orders one account's lines, from above 0.
func rank(line *pb.Line) uint64 { return line.GetEpoch()<<32 | uint64(line.GetIndex()) }

// wholeStatements returns the statements that were read after the last epoch, by key.
func (r *run) wholeStatements() map[string][]*pb.Line {
	statements := map[string][]*pb.Line{}
	for _, e := range r.statementReads() {
		if read := e.GetStatementRead(); read.GetWhole() {
			statements[string(read.GetHost())] = read.GetLines()
		}
	}
	return statements
}

// checkPagesFresh requires that a page of newest lines skips none, and reaches as far as any that its reader had seen.
func checkPagesFresh(r *run, result *Result) {
	type reading struct {
		process int
		host    string
	}
	pages, statements := map[reading][]*history.Event{}, r.wholeStatements()
	for process, e := range r.statementReads() {
		if read := e.GetStatementRead(); e.OK() && !read.GetWhole() {
			of := reading{process, string(read.GetHost())}
			pages[of] = append(pages[of], e)
		}
	}
	for of, reads := range pages {
		var seen highWater
		for _, e := range reads {
			seen.add(e.EndUs(), newest(e.GetStatementRead().GetLines()))
		}
		seenBefore := seen.before()
		for _, e := range reads {
			lines := e.GetStatementRead().GetLines()
			result.expect(newest(lines) >= seenBefore(e.GetAtUs()) && skipsNone(lines, statements[of.host]),
				"keeper %d left a line out of the statement of %s", e.GetKeeper(), r.label([]byte(of.host)))
		}
	}
}

func newest(page []*pb.Line) uint64 {
	if len(page) == 0 {
		return 0
	}
	return rank(page[0])
}

// skipsNone reports whether a page goes back through a statement a line at a time. It does through one that was not read.
func skipsNone(page, statement []*pb.Line) bool {
	at, _ := slices.BinarySearchFunc(statement, newest(page), func(line *pb.Line, sought uint64) int { return cmp.Compare(rank(line), sought) })
	for i, line := range page {
		if at < len(statement) && (i > at || rank(statement[at-i]) != rank(line)) {
			return false
		}
	}
	return true
}

// statementsAddUp is the part of P10 on statements: each whole one leads from nothing, a line
// at a time, to what the account holds at the end, and has the fee, burn and reward of every payout.
func statementsAddUp(r *run, result *Result) {
	last := r.records[len(r.records)-1]
	held := map[string]uint64{}
	for _, o := range last.Observers {
		for _, a := range o.Accounts {
			held[string(a.GetKey())] = a.GetBalance() + a.GetBond() + a.GetStaked()
		}
	}
	for _, e := range r.statementReads() {
		read := e.GetStatementRead()
		if !read.GetWhole() {
			continue
		}
		result.Checked++
		name, before := r.label(read.GetHost()), new(pb.Line)
		for _, line := range read.GetLines() {
			if !follows(line, before) {
				result.broken(line.GetEpoch(), "the statement of %s does not add up: {%v} does not follow {%v}", name, line, before)
			}
			before = line
		}
		total := before.GetTotal()
		if want, known := held[string(read.GetHost())]; known && total != want {
			result.broken(last.Number, "the statement of %s ends at %d, and its account holds %d", name, total, want)
		}
		checkPayoutLines(r, read, result)
	}
}

// follows reports whether a line can be the next after another of its account's, which is empty before the first.
func follows(line, before *pb.Line) bool {
	next := rank(line) == rank(before)+1 || line.GetEpoch() > before.GetEpoch() && line.GetIndex() == 0
	return next && line.GetAmount() != 0 && before.GetTotal()+uint64(line.GetAmount()) == line.GetTotal()
}

func checkPayoutLines(r *run, read *history.StatementRead, result *Result) {
	type kindIn struct {
		epoch uint64
		kind  pb.LineKind
	}
	sums := map[kindIn]int64{}
	for _, line := range read.GetLines() {
		// The fee for an owner's order names the machine, and is for [fundsAddUp] to judge.
		if line.GetOther() == nil || !r.Terms.GetMarket() {
			sums[kindIn{line.GetEpoch(), line.GetKind()}] += line.GetAmount()
		}
	}
	for rec := range r.settled(new(Result)) {
		for kind, want := range payoutLines(rec.hosts[string(read.GetHost())].GetPayout()) {
			if got := sums[kindIn{rec.Number, kind}]; got != want {
				result.broken(rec.Number, "the statement of %s has a %s of %d, and its payout one of %d", r.label(read.GetHost()), pb.Word(kind), got, want)
			}
		}
	}
}

// payoutLines returns the amount of each kind of line that a payout calls for.
func payoutLines(p *pb.Payout) map[pb.LineKind]int64 {
	return map[pb.LineKind]int64{
		pb.LineKind_LINE_KIND_FEE: -int64(p.GetFee()), pb.LineKind_LINE_KIND_BURN: -int64(p.GetBurnt()), pb.LineKind_LINE_KIND_REWARD: int64(p.GetReward()),
	}
}
