package main

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// rank orders one account's lines, from above 0.
func rank(line *pb.Line) uint64 { return line.GetEpoch()<<32 | uint64(line.GetIndex()) }

// loadLines reads every statement, and checks that each line follows from the one before.
func (j *judge) loadLines(dir string) error {
	data, err := j.readCopies(dir, "lines")
	if err != nil {
		return err
	}
	j.lines = map[string][]*pb.Line{}
	for reader := bytes.NewReader(data); ; {
		line, last := new(pb.Line), new(pb.Line)
		if err := protodelim.UnmarshalFrom(reader, line); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		key := string(line.GetHost())
		if earlier := j.lines[key]; earlier != nil {
			last = earlier[len(earlier)-1]
		}
		follows := rank(line) == rank(last)+1 || line.GetEpoch() > last.GetEpoch() && line.GetIndex() == 0
		j.expect("lines", follows && line.GetAmount() != 0 && line.GetTotal() == last.GetTotal()+uint64(line.GetAmount()),
			"the line {%v} does not follow {%v}", line, last)
		j.lines[key] = append(j.lines[key], line)
	}
}

// cause is why an account's funds changed.
type cause struct {
	host, order, other string
	kind               pb.LineKind
}

// causes returns the amounts that the orders as they were sent, and the payouts, call for in an epoch's lines.
func (e *epoch) causes(orders map[string]*order) map[cause]int64 {
	due := map[cause]int64{}
	for _, a := range e.before.GetAccounts() {
		if e.GetNumber() == 1 {
			due[cause{host: string(a.GetKey()), kind: pb.LineKind_LINE_KIND_OPENING}] = int64(a.GetBalance() + a.GetBond())
		}
		if e.GetRules() >= 3 {
			due[cause{host: string(a.GetKey()), kind: pb.LineKind_LINE_KIND_BACK_PAY}] = int64(a.GetUnpaid())
		}
	}
	for id, t := range e.transfers(orders) {
		due[cause{host: string(t.GetHost()), order: id, kind: pb.LineKind_LINE_KIND_CREDIT}] += int64(t.GetCredit())
		due[cause{host: string(t.GetHost()), order: id, kind: pb.LineKind_LINE_KIND_DEBIT}] -= int64(t.GetDebit())
	}
	for key, h := range e.hosts {
		due[cause{host: key, kind: pb.LineKind_LINE_KIND_FEE}] = -int64(h.GetPayout().GetFee())
		due[cause{host: key, kind: pb.LineKind_LINE_KIND_BURN}] = -int64(h.GetPayout().GetBurnt())
		due[cause{host: key, kind: pb.LineKind_LINE_KIND_REWARD}] = int64(h.GetPayout().GetReward())
	}
	return due
}

// judgeLines checks that an epoch's lines have exactly those amounts, and end at what each account holds.
func (j *judge) judgeLines(e *epoch, orders map[string]*order) {
	due := e.causes(orders)
	for _, o := range j.charged(e) {
		due[cause{host: string(o.GetOwner()), other: string(o.GetMachine()), kind: pb.LineKind_LINE_KIND_FEE}] -= int64(e.GetParams().GetFee())
	}
	held, _ := holdings(e.after)
	for key, amount := range held {
		var total uint64
		for _, line := range j.lines[key] {
			if line.GetEpoch() <= e.GetNumber() {
				total = line.GetTotal()
			}
			if line.GetEpoch() != e.GetNumber() {
				continue
			}
			c := cause{key, line.GetOrder(), string(line.GetOther()), line.GetKind()}
			if c.kind == pb.LineKind_LINE_KIND_FUNDING || c.kind == pb.LineKind_LINE_KIND_SWEEP {
				// The two sides' lines must cancel.
				c.host, c.other = min(c.host, c.other), max(c.host, c.other)
			}
			due[c] -= line.GetAmount()
		}
		j.expect("lines", total == amount, "epoch %d: the lines of %x come to %d, and it holds %d", e.GetNumber(), key, total, amount)
	}
	for c, amount := range due {
		j.expect("lines", amount == 0, "epoch %d: %x lacks %d in lines of %v %s", e.GetNumber(), c.host, amount, c.kind, c.order)
	}
}

// judgeStatementReads checks that each page of newest lines is a run of the final statement, and reaches as far as any before it.
func (j *judge) judgeStatementReads() {
	seen, pages := map[string]highWater{}, map[string][]sighting{}
	for _, c := range j.calls {
		page, ok := c.Response.(*pb.ListStatementResponse)
		if !ok || page.GetLines() == nil && page.GetNextPageToken() != "" {
			continue
		}
		key, shown := string(page.GetHost()), slices.Clone(page.GetLines())
		slices.Reverse(shown)
		var newest uint64
		if len(shown) > 0 {
			newest = rank(shown[len(shown)-1])
			at, _ := slices.BinarySearchFunc(j.lines[key], shown[0], func(a, b *pb.Line) int { return int(rank(a) - rank(b)) })
			final := j.lines[key][at:min(at+len(shown), len(j.lines[key]))]
			j.expect("lines", slices.EqualFunc(shown, final, func(a, b *pb.Line) bool { return proto.Equal(a, b) }),
				"keeper %d showed lines from {%v} on, which have changed or gone", c.Keeper, shown[0])
		}
		seen[key], pages[key] = append(seen[key], sighting{c.End, newest}), append(pages[key], sighting{c.Start, newest})
	}
	for key, sightings := range seen {
		seenBefore := sightings.before()
		for _, page := range pages[key] {
			j.expect("lines", page.value >= seenBefore(page.at), "at %d a statement of %x lacked a line that had been shown", page.at, key)
		}
	}
}
