package ledger

import (
	"cmp"

	"kestrelgrid.example/assay/internal/ledger/bank"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A class is a run of the sealed list and a stretch of the weight line, with settings of its own.
// In any epoch a key is in one class. journal/classes.md has the reasons.

// paramsOf returns a class's settings in the open epoch, or nil if that has no such class.
func (s *state) paramsOf(class string) *pb.Params { return protocol.ClassParams(s.summary, class) }

// openClasses puts the checkpoint's classes in the summary, on the open epoch's timetable.
func (l *Ledger) openClasses() {
	l.summary.Classes, l.summary.IdleSlots = nil, l.idleSlotsOf(protocol.MainClass)
	for _, c := range withTimetable(l.before.GetClasses(), l.params()) {
		c.Params = l.priced(c.GetParams())
		_, rows, _ := l.table.Class(c.GetName())
		l.summary.Classes = append(l.summary.Classes, &pb.ClassEpoch{
			Name: c.GetName(), Params: c.GetParams(), Validators: uint32(rows), PeakPace: protocol.CarriedPeak(c.GetParams(), c.GetTableOrigin()),
			IdleSlots: l.idleSlotsOf(c.GetName()),
		})
	}
}

// checkClassOf refuses a claim in a class, if the key has weight or a claim in another. The account may be nil.
func checkClassOf(a *bank.Account, h *bank.Holding, class string) error {
	switch {
	case a == nil || a.ClassWith(h) == class:
	case h.Score > 0:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "this key has already claimed in class %s", protocol.ClassName(h.Class))
	case a.Weight > 0:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "this key has weight in class %s, and must say goodbye to that first", protocol.ClassName(a.Class))
	}
	return nil
}

func checkMove(g *pb.Goodbye) error {
	switch {
	case g.GetMoves() && g.GetPauseUntil() != 0:
		return malformed("a goodbye cannot be both a move and a pause")
	case !g.GetMoves() && g.GetTo() != "":
		return malformed("only a move names a class")
	}
	return nil
}

// hasWeightsNext reports whether the next epoch has a class, and not as a trial.
func (s *state) hasWeightsNext(class string) bool {
	p := s.nextParamsOf(class)
	return p != nil && !p.GetTrial()
}

// checkDestination refuses a move that would give up a key's weight for nothing.
func (s *state) checkDestination(class string) error {
	if !s.hasWeightsNext(class) {
		return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the next epoch has no such class, or has it on trial")
	}
	return nil
}

// classSettlement is one class's part in a settlement.
type classSettlement struct {
	epoch *state
	name  string
	// summary is the epoch's as this class has it.
	summary *pb.Epoch
	// These three describe its weight table.
	tableUnits  *pb.Params
	rows        int
	totalWeight uint64
	// unscaled is set if its puzzle has changed, and it has no row by which to convert excused weights.
	unscaled bool
	// leavesWeight is unset if it is a trial, now or next, or is retired.
	leavesWeight bool
	members      []member
	payouts      []*pb.Payout

	// weigh sets the next table's origin, and what turns a weight into this epoch's units.
	origin  *pb.TableOrigin
	convert func(weight uint64) uint64
}

func (s *classSettlement) params() *pb.Params { return s.summary.GetParams() }

// nextOrigin takes nil for a class that has just been added.
func (s *classSettlement) nextOrigin() *pb.TableOrigin {
	if s == nil {
		return nil
	}
	return s.origin
}

// weighClasses works out the next weights, once every member has been assessed.
func (l *Ledger) weighClasses() map[string]*classSettlement {
	classes := map[string]*classSettlement{}
	for _, name := range protocol.Classes(l.summary) {
		classes[name] = l.newClassSettlement(name)
	}
	for i, m := range l.snapshot.members {
		class := classes[m.ClassWith(m.Held())]
		class.members, class.payouts = append(class.members, m), append(class.payouts, l.payouts[i])
	}
	for _, class := range classes {
		class.weigh()
	}
	for _, c := range l.summary.GetClasses() {
		protocol.SetClassResults(c, classes[c.GetName()].summary)
	}
	return classes
}

func (s *state) newClassSettlement(name string) *classSettlement {
	c := &classSettlement{epoch: s, name: name, summary: protocol.InClass(s.summary, name), tableUnits: s.tableOrigin(name).GetParams()}
	_, c.rows, c.totalWeight = s.table.Class(name)
	c.unscaled = c.rows == 0 && c.tableUnits.GetPuzzle() != c.params().GetPuzzle()
	if c.unscaled {
		c.tableUnits = c.params()
	}
	c.leavesWeight = s.hasWeightsNext(name) && !c.params().GetTrial()
	c.members, c.payouts = make([]member, 0, c.rows), make([]*pb.Payout, 0, c.rows)
	return c
}

// fitNextClasses takes an account's weight if its class will have none, and puts it in the main class if its own ends with this epoch.
func (s *state) fitNextClasses(next *pb.Account) {
	if !s.hasWeightsNext(next.GetClass()) {
		next.Weight = 0
	}
	if s.nextParamsOf(next.GetClass()) == nil {
		next.Class = protocol.MainClass
		next.Absence = protocol.EditAbsence(next.GetAbsence(), func(a *pb.Absence) { a.ExcusedWeight, a.Unscaled = 0, false })
	}
}

// checkClasses refuses a checkpoint's classes unless orders could have made them, and an account in any other.
func checkClasses(c *pb.Checkpoint) error {
	classes, last := c.GetClasses(), protocol.MainClass
	if len(classes) > protocol.MaxClasses || c.GetParams().GetTrial() {
		return malformed("there are at most %d classes beside the main one, which is no trial", protocol.MaxClasses)
	}
	for _, class := range classes {
		origin := cmp.Or(class.GetTableOrigin().GetParams(), class.GetParams())
		if err := cmp.Or(protocol.CheckClassName(class.GetName()), protocol.CheckParams(class.GetParams()), protocol.CheckParams(origin)); err != nil {
			return err
		}
		if class.GetName() <= last {
			return malformed("class %s is repeated or out of order", class.GetName())
		}
		last = class.GetName()
	}
	for _, a := range c.GetAccounts() {
		if a.GetClass() != protocol.MainClass && protocol.FindClass(classes, a.GetClass()) == nil {
			return malformed("key %x is in class %.40q, which does not exist", a.GetKey(), a.GetClass())
		}
	}
	return checkAllPlaces(c.GetParams().GetMaxClaims(), classes)
}
