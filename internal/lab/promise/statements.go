package promise

import (
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func (r *run) statementReads() (reads []*history.Event) {
	for _, rec := range r.records {
		for _, o := range rec.Observers {
			reads = append(reads, o.StatementReads...)
		}
	}
	return reads
}

// linesStay is the part of P4 on statements: every keeper shows the same line
// in the same place at all times, and a whole statement lacks none that was shown.
func linesStay(r *run, result *Result) {
	type place struct {
		epoch uint64
		index uint32
	}
	shown, whole := map[string]map[place]*pb.Line{}, map[string]int{}
	for _, e := range r.statementReads() {
		read := e.GetStatementRead()
		host := string(read.GetHost())
		if shown[host] == nil {
			shown[host] = map[place]*pb.Line{}
		}
		if read.GetWhole() {
			whole[host] = len(read.GetLines())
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
	for host, lines := range whole {
		if len(shown[host]) != lines {
			result.broken(r.records[len(r.records)-1].Number, "%d lines of %s were shown, and its statement ends with %d", len(shown[host]), r.label([]byte(host)), lines)
		}
	}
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
		name, total := r.label(read.GetHost()), uint64(0)
		for _, line := range read.GetLines() {
			if total+uint64(line.GetAmount()) != line.GetTotal() {
				result.broken(line.GetEpoch(), "the statement of %s does not add up: it held %d before {%v}", name, total, line)
			}
			total = line.GetTotal()
		}
		if want, known := held[string(read.GetHost())]; known && total != want {
			result.broken(last.Number, "the statement of %s ends at %d, and its account holds %d", name, total, want)
		}
		checkPayoutLines(r, read, result)
	}
}

func checkPayoutLines(r *run, read *history.StatementRead, result *Result) {
	type kindIn struct {
		epoch uint64
		kind  pb.LineKind
	}
	sums := map[kindIn]int64{}
	for _, line := range read.GetLines() {
		sums[kindIn{line.GetEpoch(), line.GetKind()}] += line.GetAmount()
	}
	for rec := range r.settled(new(Result)) {
		p := rec.hosts[string(read.GetHost())].GetPayout()
		for kind, want := range map[pb.LineKind]int64{
			pb.LineKind_LINE_KIND_FEE: -int64(p.GetFee()), pb.LineKind_LINE_KIND_BURN: -int64(p.GetBurnt()), pb.LineKind_LINE_KIND_REWARD: int64(p.GetReward()),
		} {
			if got := sums[kindIn{rec.Number, kind}]; got != want {
				result.broken(rec.Number, "the statement of %s has a %s of %d, and its payout one of %d", r.label(read.GetHost()), pb.Word(kind), got, want)
			}
		}
	}
}
