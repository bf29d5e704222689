package scenario

import (
	"fmt"

	"kestrelgrid.example/assay/protocol"
)

// checkDisks refuses a scenario with more bad disks at once than the record
// survives. An epoch settles at some time between its deadline and the end of
// its escalation window, so both extremes are tried.
func (s *Scenario) checkDisks() error {
	for _, end := range []Anchor{Deadline, Settle} {
		length := s.Timing.SinceWork(Moment{Anchor: end}).Seconds()
		start := func(f Fault) float64 { return float64(f.Epoch)*length + s.Timing.SinceWork(f.At).Seconds() }
		for i, f := range s.Faults {
			var lasting []Fault
			for _, other := range s.Faults {
				age := start(f) - start(other)
				if other.Action.Restarts() && age >= 0 && (other.For == nil || age <= other.For.Seconds()) {
					lasting = append(lasting, other)
				}
			}
			if bad, most := badDisks(lasting), s.survivable(lasting); bad > most {
				return fmt.Errorf("fault %d: too many disks are bad at once (%d): with the keepers that are down then, a record of %d survives %d",
					i+1, bad, s.Keepers, most)
			}
		}
	}
	return nil
}

func badDisks(faults []Fault) (n int) {
	for _, f := range faults {
		if f.Action.SpoilsDisk() {
			n++
		}
	}
	return n
}

// survivable returns how many disks may be bad while the faults last. A live
// majority refills any minority. Without one, an election takes a majority
// plus one of keepers that have a disk, which outvotes one old disk.
func (s *Scenario) survivable(faults []Fault) int {
	majority := protocol.Majority(s.Keepers)
	live, withDisk := s.Keepers, s.Keepers
	for _, f := range faults {
		switch {
		case f.Target.oneKeeper():
			live--
		case f.Target.Kind == Majority || f.Target.Kind == All:
			live = 0
		}
		if f.Action == Wipe {
			withDisk--
		}
	}
	switch {
	case live >= majority:
		return s.Keepers - majority
	case withDisk > majority:
		return 1
	}
	return 0
}
