package core

import (
	"slices"
	"sync"
)

// fence lets an action wait for all that has entered one stage of the way to the log before it. It is safe for concurrent use.
type fence struct {
	mu sync.Mutex
	// groups are oldest first. Only the last can lack an action, and still takes entrants.
	groups []*fenced
}

// fenced is those that entered between two actions.
type fenced struct {
	inside int
	action func()
}

// enter returns a function that must be called once, on leaving the stage.
func (f *fence) enter() (leave func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	group := f.newest()
	group.inside++
	return func() { f.change(func() { group.inside-- }) }
}

// after runs an action once all that have entered so far have left. Actions run in order, and must not block or use this fence.
func (f *fence) after(action func()) {
	f.change(func() { f.newest().action = action })
}

func (f *fence) newest() *fenced {
	if len(f.groups) == 0 || f.groups[len(f.groups)-1].action != nil {
		f.groups = append(f.groups, new(fenced))
	}
	return f.groups[len(f.groups)-1]
}

// change makes an edit under the lock, and runs the actions that it sets free.
func (f *fence) change(edit func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	edit()
	for len(f.groups) > 0 && f.groups[0].inside == 0 && f.groups[0].action != nil {
		f.groups[0].action()
		f.groups = slices.Delete(f.groups, 0, 1)
	}
}
