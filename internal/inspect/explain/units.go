package explain

import (
	"fmt"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A new cost or work phase is small if it moves scores by at most this part. Hosts may fit neither reading, if only some are capped.
const smallChangeDivisor = 10

// hasUnits reports whether a settled epoch's weights are known to be in the units of its scores. Those that stand may be in any.
func hasUnits(e *pb.Epoch) bool {
	return e.GetTableRule() != pb.TableRule_TABLE_RULE_STANDS || e.GetTotalPace() > 0
}

// convert follows a class's change of units, or refuses if the usual paces then say nothing of the incident's epochs.
func (x *incident) convert(e *pb.Epoch, class string, twins []*twin) error {
	was, now := protocol.ClassParams(x.epoch, class), e.GetParams()
	switch {
	case was == nil || protocol.SameUnits(was, now):
		return nil
	case e.GetNumber() < x.first || now.GetTrial():
		for _, t := range twins {
			t.paces, t.pace, t.least, t.weight, t.realWeight = nil, 0, 0, 0, 0
		}
		return nil
	case was.GetPuzzle() != now.GetPuzzle():
		return x.refuseUnits(e, class, "a new puzzle, so earlier scores do not show what hosts would have scored")
	}
	const anyScore = 1 << 20
	if !within(anyScore, ledger.InUnitsOf(now, was, anyScore), smallChangeDivisor) {
		return x.refuseUnits(e, class, "a new cost or work phase, and the record does not show whose score is capped")
	}
	// By one reading scores stay as they were, as under --max-score. By the other they move as weights do.
	for _, t := range twins {
		t.weight, t.realWeight = ledger.InUnitsOf(now, was, t.weight), ledger.InUnitsOf(now, was, t.realWeight)
		if x.isOther {
			t.pace, t.least = ledger.InUnitsOf(now, was, t.pace), ledger.InUnitsOf(now, was, t.least)
			t.doubt = "the cost or work phase changed, and its score may be capped"
		}
	}
	return nil
}

func (x *incident) refuseUnits(e *pb.Epoch, class, why string) error {
	advice := "work these losses out by hand, from `assay results` of a sound epoch under the new settings"
	if e.GetNumber() > x.first {
		advice = fmt.Sprintf("price those before it with --to %d", e.GetNumber()-1)
	}
	return fmt.Errorf("%w: in epoch %d, class %s has %s; %s", ErrNoPrice, e.GetNumber(), protocol.ClassName(class), why, advice)
}

// founders returns the twins for an incident that begins with the network. Founding weights may be in any unit, so the incident's own epochs must show what is usual.
func founders(read func(number uint64) (*pastEpoch, error), last uint64) (map[protocol.Key]*twin, error) {
	founding, err := read(1)
	if err != nil {
		return nil, err
	}
	twins, hasPace := map[protocol.Key]*twin{}, false
	for key, host := range founding.hosts {
		if host.GetSeat() != nil {
			twins[key] = &twin{IncidentLoss: IncidentLoss{Key: host.GetKey()}, class: host.GetClass(), stopped: true}
		}
	}
	for number := uint64(1); number <= last; number++ {
		past, err := read(number)
		if err != nil {
			return nil, err
		}
		for key, t := range twins {
			p, class := past.hosts[key].GetPayout(), past.hosts[key].GetClass()
			if p == nil || class != t.class || !protocol.SameUnits(protocol.ClassParams(founding.epoch, class), protocol.ClassParams(past.epoch, class)) {
				continue
			}
			if t.weight == 0 && hasUnits(protocol.InClass(past.epoch, class)) {
				t.weight = protocol.PaidWeight(p)
			}
			if p.GetPace() > 0 {
				t.learn(p)
				t.setUsual(t.paces)
				t.stopped, hasPace = false, true
			}
		}
	}
	if !hasPace && len(twins) > 0 {
		return nil, fmt.Errorf("%w: no host had shown its pace by epoch %d; let --to reach an epoch in which they have", ErrNoPrice, last)
	}
	return twins, nil
}
