package ledger

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/bank"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Lines returns an account's lines of this epoch so far, oldest first. Later calls return more, never others.
func (v *View) Lines(key protocol.Key) (lines []*pb.Line) {
	v.EachLine(key, func(line *pb.Line) { lines = append(lines, line) })
	return lines
}

// EachLine passes on those of Lines one at a time.
func (v *View) EachLine(key protocol.Key, take func(*pb.Line)) {
	a, booked, atSettlement := v.bankView().BookedFor(key)
	var settled *pb.HostRecord
	if a != nil && v.payouts != nil && a.Position != bank.Absent {
		settled = &pb.HostRecord{Epoch: v.number(), Key: a.Key[:], Name: v.Name(a.Key[:]), Payout: v.payouts[a.Position]}
	}
	joiner := LineJoiner{Take: take}
	joiner.addCopies(booked)
	joiner.addCopies(atSettlement)
	joiner.End(settled, v.summary)
}

// JoinLines returns all of an account's lines in an epoch, with their indexes, given those that were booked and its record, if it has one.
func JoinLines(booked []*pb.Line, host *pb.HostRecord, epoch *pb.Epoch) (lines []*pb.Line) {
	joiner := LineJoiner{Take: func(line *pb.Line) { lines = append(lines, line) }}
	joiner.addCopies(booked)
	joiner.End(host, epoch)
	return lines
}

// LineJoiner is JoinLines for more lines than should be held at once.
type LineJoiner struct {
	Take func(*pb.Line)

	taken uint32
	// afterPayout has the lines of the settlement.
	afterPayout []*pb.Line
}

// Add takes over the next booked line.
func (j *LineJoiner) Add(line *pb.Line) {
	if line.GetAtSettlement() || len(j.afterPayout) > 0 {
		j.afterPayout = append(j.afterPayout, line)
	} else {
		j.pass(line)
	}
}

func (j *LineJoiner) addCopies(lines []*pb.Line) {
	for _, line := range lines {
		j.Add(proto.CloneOf(line))
	}
}

// End passes on the rest, given the account's record, if it has one.
func (j *LineJoiner) End(host *pb.HostRecord, epoch *pb.Epoch) {
	for _, line := range slices.Concat(protocol.PayoutLines(host, epoch.GetSettledAt()), j.afterPayout) {
		j.pass(line)
	}
}

func (j *LineJoiner) pass(line *pb.Line) {
	line.Index = j.taken // guard: line-index
	j.taken++
	j.Take(line)
}
