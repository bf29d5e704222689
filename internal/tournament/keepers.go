package tournament

import (
	"cmp"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// DefaultSampleTime is one sample at production cost on one core. With AVX-512 that
	// is about 0.8 ms in a whole re-run, and 2.1 ms in a spot check.
	DefaultSampleTime = 1440 * time.Microsecond
	// keeperCores are those of five 8-core keepers, which each leave one core for other work.
	keeperCores = 5 * 7
)

// keepers do the ledger's tasks at a finite speed, whole re-runs last.
type keepers struct {
	sampleTime     time.Duration
	urgent, reruns []ledger.Task
	// spare is the cores' time that has passed and is not yet used. A long task can overdraw it.
	spare time.Duration
}

func newKeepers(sampleTime time.Duration) keepers {
	return keepers{sampleTime: cmp.Or(sampleTime, DefaultSampleTime)}
}

func (k *keepers) queue(tasks []ledger.Task) {
	for _, t := range tasks {
		switch {
		case t.Confirms:
			k.urgent = slices.Insert(k.urgent, 0, t)
		case t.Scope == pb.Scope_SCOPE_ALL:
			k.reruns = append(k.reruns, t)
		default:
			k.urgent = append(k.urgent, t)
		}
	}
}

func (k *keepers) busy() bool { return len(k.urgent)+len(k.reruns) > 0 }

func (k *keepers) next() (task ledger.Task, ok bool) {
	for _, queue := range []*[]ledger.Task{&k.urgent, &k.reruns} {
		if len(*queue) > 0 {
			task, *queue = (*queue)[0], (*queue)[1:]
			return task, true
		}
	}
	return task, false
}

// collectTasks hands keepers what the entries so far have asked of them.
func (m *match) collectTasks() {
	m.keepers.queue(m.Tasks)
	m.Tasks = nil
}

// rule logs the rulings that keepers can make in some time.
func (m *match) rule(elapsed time.Duration) {
	k := &m.keepers
	for k.spare += elapsed * keeperCores; k.spare > 0; m.collectTasks() {
		task, ok := k.next()
		if !ok {
			k.spare = 0
			return
		}
		eligible := m.Eligible(task)
		if len(eligible) == 0 {
			continue
		}
		ruling := m.Rerun(task).Run(eligible[0])
		k.spare -= time.Duration(samplesRun(ruling)) * k.sampleTime
		m.post(&pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}})
	}
}

func samplesRun(r *pb.Ruling) int {
	switch {
	case r.GetScope() == pb.Scope_SCOPE_SAMPLE:
		return 1
	case r.GetWrong():
		return int(r.GetSample()) + 1
	case r.GetScope() == pb.Scope_SCOPE_SPOT:
		return puzzle.SpotSamples
	}
	return puzzle.Samples
}
