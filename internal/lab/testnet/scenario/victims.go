package scenario

import (
	"cmp"
	"slices"
)

// HostVictims returns which of so many host processes a fault on hosts strikes, given its index.
func (s *Scenario) HostVictims(fault, processes int) []int {
	all := make([]int, processes)
	for i := range all {
		all[i] = i
	}
	s.Random("fault", fault).Shuffle(processes, func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:s.Faults[fault].Target.Share(processes)]
}

// hostStoppers are the actions after which a host does not run, or reaches no server.
var hostStoppers = []Action{Kill, Pause, Starve, HangLoop, Partition, Isolate}

// EpochsOut returns the epochs in which faults may stop a host process or cut it off.
func (p *Population) EpochsOut(process int) []uint64 {
	s := p.scenario
	var epochs []uint64
	for i, f := range s.Faults {
		if !f.OnHosts() || !slices.Contains(hostStoppers, f.Action) || !slices.Contains(s.HostVictims(i, p.Targets()), process) {
			continue
		}
		first, last := s.epochsOf(f)
		for epoch := first; epoch <= last; epoch++ {
			epochs = append(epochs, epoch)
		}
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}

// epochsOf returns the first and the last epoch that a fault touches, if epochs are as short as they can be.
func (s *Scenario) epochsOf(f Fault) (first, last uint64) {
	t := s.Timing
	first, last = f.Epoch, s.Epochs
	begins := t.SinceWork(f.At)
	if begins < 0 {
		first = max(first-1, 1)
	}
	if f.For != nil {
		period := cmp.Or(t.Period.Duration, t.SinceWork(Moment{Anchor: Settle}))
		shortest := max(period, t.SinceWork(Moment{Anchor: Deadline}))
		last = min(last, f.Epoch+uint64(max(begins+f.For.Duration, 0)/shortest))
	}
	return first, last
}
