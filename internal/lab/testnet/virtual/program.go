package virtual

import (
	"context"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/lab/testnet/process"
	"kestrelgrid.example/assay/internal/support/wake"
)

// program stands in for a process. Goroutines cannot be frozen, so a pause stops only its connections.
type program struct {
	// life ends when it is killed, and world with the run.
	life, world context.Context
	kill        context.CancelFunc
	ready       chan struct{}
	ended       chan struct{}
	err         error

	paused  atomic.Bool
	resumed wake.Signal
}

func newProgram(world context.Context) *program {
	p := &program{world: world, ready: make(chan struct{}), ended: make(chan struct{})}
	p.life, p.kill = context.WithCancel(world)
	return p
}

func (p *program) run(main func(*program) error) {
	defer close(p.ended)
	p.err = main(p)
}

func (p *program) sayReady() { close(p.ready) }

func (p *program) awaitRunning() {
	for resumed := p.resumed.Wait(); p.paused.Load() && p.life.Err() == nil; resumed = p.resumed.Wait() {
		select {
		case <-resumed:
		case <-p.life.Done():
		}
	}
}

func (p *program) Ready(ctx context.Context) error {
	select {
	case <-p.ready:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *program) Wait(ctx context.Context) error {
	select {
	case <-p.ended:
		return p.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *program) Pause() error {
	p.paused.Store(true)
	return nil
}

func (p *program) Resume() error {
	p.paused.Store(false)
	p.resumed.Fire()
	return nil
}

func (p *program) Kill() { p.kill() }

func (p *program) Stop(ctx context.Context) {
	p.kill()
	_ = p.Wait(ctx) // the history shows whether it ended well
}

func (*program) Usage() process.Usage { return process.Usage{} }
