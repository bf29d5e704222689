package process

import (
	"context"
	"errors"
	"fmt"
	"sync"
)

// Program is one run of a node: a [Process], or its twin in virtual time.
type Program interface {
	Ready(context.Context) error
	Wait(context.Context) error
	Pause() error
	Resume() error
	Kill()
	Stop(context.Context)
	Usage() Usage
}

// Node is a program that should keep running, across the kills and pauses that
// faults deal it. Faults may overlap: it runs only while none of them lasts.
type Node struct {
	Name    string
	launch  func() (Program, error)
	crashed func(error)

	mu      sync.Mutex
	process Program // nil while it is down
	kills   int
	pauses  int
	rests   int // the pauses that Starve makes between two turns
	usage   Usage
}

// StartNode starts a node as a process. If it ever ends unasked, crashed is told why.
func StartNode(name string, spec Spec, crashed func(error)) (*Node, error) {
	return LaunchNode(name, func() (Program, error) { return Start(spec) }, crashed)
}

// LaunchNode is StartNode for any program.
func LaunchNode(name string, launch func() (Program, error), crashed func(error)) (*Node, error) {
	n := &Node{Name: name, launch: launch, crashed: crashed}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n, n.start()
}

func (n *Node) start() error {
	p, err := n.launch()
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process = p
	go func() {
		err := p.Wait(context.Background())
		n.mu.Lock()
		unasked := n.process == p
		n.mu.Unlock()
		if unasked {
			n.crashed(errors.Join(fmt.Errorf("%s ended by itself", n.Name), err))
		}
	}()
	return nil
}

// Ready waits until the node, which must be up, writes to its standard output.
func (n *Node) Ready(ctx context.Context) error {
	n.mu.Lock()
	p := n.process
	n.mu.Unlock()
	if p == nil {
		return fmt.Errorf("%s is down", n.Name)
	}
	if err := p.Ready(ctx); err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	return nil
}

// Running reports whether the node is neither killed nor paused.
func (n *Node) Running() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.kills == 0 && n.pauses == 0
}

// Kill crashes the node, and keeps it down until a matching Restart.
func (n *Node) Kill() { n.end(Program.Kill) }

// Stop ends the node for good, by force once ctx ends, and returns the highest
// peak of memory and the total CPU time of all its starts.
func (n *Node) Stop(ctx context.Context) Usage {
	return n.end(func(p Program) { p.Stop(ctx) })
}

func (n *Node) end(how func(Program)) Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.kills++
	if p := n.process; p != nil {
		n.process = nil
		how(p)
		n.usage = n.usage.Plus(p.Usage())
	}
	return n.usage
}

// Restart undoes one Kill.
func (n *Node) Restart() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.kills--
	if n.kills > 0 {
		return nil
	}
	if err := n.start(); err != nil || !n.held() {
		return err
	}
	return n.process.Pause()
}

// Pause freezes the node until a matching Resume.
func (n *Node) Pause() error { return n.hold(&n.pauses) }

// Resume undoes one Pause.
func (n *Node) Resume() error { return n.release(&n.pauses) }

func (n *Node) held() bool { return n.pauses+n.rests > 0 }

func (n *Node) hold(count *int) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	wasHeld := n.held()
	*count++
	if wasHeld || n.process == nil {
		return nil
	}
	return n.process.Pause()
}

func (n *Node) release(count *int) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	*count--
	if n.held() || n.process == nil {
		return nil
	}
	return n.process.Resume()
}

// Frozen calls do while the node can neither run nor be started, so that do has its files to itself.
func (n *Node) Frozen(do func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil || n.held() {
		return do()
	}
	if err := n.process.Pause(); err != nil {
		return err
	}
	return errors.Join(do(), n.process.Resume())
}
