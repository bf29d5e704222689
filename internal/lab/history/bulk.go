package history

import (
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Ballots and exported logs are the bulk of a history. [Skim] leaves them in their files, so that a reader can hold one epoch's at a time.

func isBulk(e *Event) bool {
	return e.GetSent() != nil || e.GetAnswer() != nil || len(e.GetResults().GetLog())+len(e.GetResults().GetProofs()) > 0
}

// stretch is the part of a file that has all its bulk of one epoch, among other events.
type stretch struct {
	path     string
	from, to int
	// process is the file's place in [History.Processes].
	process int
}

// leftOut is what is known of the events that a file was read without.
type leftOut struct {
	byEpoch    map[uint64]stretch
	events     int
	lastServed uint64
}

// add notes an event that lies between two offsets of a file.
func (l *leftOut) add(e *Event, path string, from, to int) {
	if l.byEpoch == nil {
		l.byEpoch = map[uint64]stretch{}
	}
	if earlier, has := l.byEpoch[e.GetEpoch()]; has {
		from = earlier.from
	}
	l.byEpoch[e.GetEpoch()] = stretch{path: path, from: from, to: to}
	l.events++
	l.lastServed = max(l.lastServed, servedEpoch(e))
}

// Whole returns a copy of the epoch with the ballots, logs and proofs that [Skim] has left out.
func (e *Epoch) Whole() (*Epoch, error) {
	bulk := make([][]*Event, len(e.unread))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, s := range e.unread {
		group.Go(func() (err error) {
			bulk[i], err = s.read(e.Number)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	whole := *e
	whole.unread, whole.Ballots, whole.Observers = nil, slices.Clone(e.Ballots), slices.Clone(e.Observers)
	for i, s := range e.unread {
		file := newSorter(s.process)
		if place := slices.IndexFunc(e.Observers, func(o *Observed) bool { return o.Process == s.process }); place >= 0 {
			seen := *e.Observers[place]
			seen.Results = maps.Clone(seen.Results)
			whole.Observers[place], file.observed[&whole] = &seen, &seen
		}
		for _, event := range bulk[i] {
			if err := file.add(&whole, event); err != nil {
				return nil, fmt.Errorf("%s: %w", s.path, err)
			}
		}
	}
	return &whole, nil
}

func (s stretch) read(epoch uint64) (bulk []*Event, _ error) {
	file, err := os.Open(s.path)
	if err != nil {
		return nil, fmt.Errorf("read the history: %w", err)
	}
	defer file.Close()
	frames := make([]byte, s.to-s.from)
	if _, err := file.ReadAt(frames, int64(s.from)); err != nil {
		return nil, fmt.Errorf("read %s again: %w", s.path, err)
	}
	err = eachFrame(frames, s.from, func(e *Event, _, _ int) {
		if isBulk(e) && e.GetEpoch() == epoch {
			bulk = append(bulk, e)
		}
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.path, err)
	}
	return bulk, nil
}
