package checkers

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper/checks"
	"kestrelgrid.example/assay/internal/keeper/engines"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/listen"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/load"
)

// mostCores bounds what one checker is believed to have.
const mostCores = 1024

// Pool is the checkers that are connected to one keeper.
type Pool struct {
	signer protocol.Signer
	keys   keys.Folder
	missed *engines.Missed
	log    *slog.Logger
	// refusals keeps strangers from filling the log.
	refusals rate.Sometimes

	// OnJoin is sent when there is another crew.
	OnJoin wake.Nudge
	// samples counts those that checkers have computed.
	samples   atomic.Uint64
	puzzles   atomic.Pointer[pb.CheckerMessage]
	onPuzzles wake.Signal

	mu      sync.Mutex
	members []*member
	// crews is never changed in place.
	crews []*checks.Crew
}

// NewPool returns the pool of the keeper with some key and key folder.
func NewPool(signer protocol.Signer, folder keys.Folder, missed *engines.Missed, log *slog.Logger) *Pool {
	return &Pool{signer: signer, keys: folder, missed: missed, log: log, refusals: rate.Sometimes{Interval: time.Minute}, OnJoin: make(wake.Nudge, 1)}
}

// Crews returns one for each checker that may be given jobs.
func (p *Pool) Crews() []*checks.Crew {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.crews
}

// Samples returns how many checkers have computed.
func (p *Pool) Samples() uint64 { return p.samples.Load() }

// Status counts the cores that are of use under some settings. It leaves out the keeper's own, and what it needs.
func (p *Pool) Status(params *pb.Params) *pb.CheckingStatus {
	p.mu.Lock()
	defer p.mu.Unlock()
	status := &pb.CheckingStatus{Checkers: uint32(len(p.crews)), WrongCheckers: uint32(len(p.members) - len(p.crews))}
	for _, m := range p.members {
		if m.dismissed.Load() {
			continue
		}
		status.Cores += uint32(m.crew.UsableCores(load.UnitMemory(params)))
		if len(m.machine) > 0 {
			status.Machines = append(status.Machines, m.machine)
		}
	}
	slices.SortFunc(status.Machines, bytes.Compare)
	status.Machines = slices.CompactFunc(status.Machines, bytes.Equal)
	return status
}

// Announce tells checkers of an open epoch's puzzles, so that their engines are ready by its seal.
// It does so even if those are unchanged, since a runner that has been given up gets its next try then.
func (p *Pool) Announce(view *ledger.View) {
	message := new(pb.CheckerMessage)
	for _, class := range protocol.Classes(view.Summary()) {
		params := protocol.ClassParams(view.Summary(), class)
		message.Puzzles = append(message.Puzzles, &pb.ClassPuzzle{
			Class: class, Params: &pb.Params{Puzzle: params.GetPuzzle(), Cost: params.GetCost()}, Module: view.Module(params.GetPuzzle()),
		})
	}
	p.puzzles.Store(message)
	p.onPuzzles.Fire()
}

// Serve takes a connection to the peer port from anybody, and returns once that has ended or ctx has.
func (p *Pool) Serve(ctx context.Context, conn *tls.Conn) {
	l := newLink(ctx, conn)
	defer l.hangUp(nil)
	late := time.AfterFunc(silence, func() { l.hangUp(nil) })
	defer late.Stop()
	hello, key := l.receive(mostHelloBytes).GetHello(), pki.CheckerKey(conn.ConnectionState())
	if hello == nil {
		return
	}
	if err := p.keys.AdmitChecker(p.signer.Public(), hello.GetName(), key); err != nil {
		p.refusals.Do(func() {
			p.log.Warn("refused a checker", "checker", hello.GetName(), "from", conn.RemoteAddr(), "reason", err)
		})
		l.send(&pb.CheckerMessage{Refusal: keys.ErrUnlisted.Error()})
		return
	}
	late.Stop()
	listen.Exempt(conn)
	m := newMember(p, l, hello)
	go p.watchListing(m, hello.GetName(), key)
	go l.sendPulses(p.missed)
	var announcing sync.WaitGroup
	announcing.Go(func() { p.announceTo(m) })
	m.takeResults()
	announcing.Wait()
	p.change(func() { p.members = slices.DeleteFunc(p.members, func(other *member) bool { return other == m }) })
	if ctx.Err() == nil {
		m.log.Warn("a checker has gone", "reason", context.Cause(l.ctx))
	}
}

// watchListing hangs up on a checker that has been removed. Nothing waits for it, since its disk may hang.
func (p *Pool) watchListing(m *member, name string, key ed25519.PublicKey) {
	for wake.Tick(m.ctx, pulse, nil) {
		if err := p.keys.AdmitChecker(p.signer.Public(), name, key); errors.Is(err, keys.ErrUnlisted) {
			m.hangUp(errors.New("its key has been removed"))
		}
	}
}

// announceTo keeps a checker's puzzles up to date. It joins the pool once it has been sent the first.
func (p *Pool) announceTo(m *member) {
	for sent := (*pb.CheckerMessage)(nil); m.ctx.Err() == nil; {
		changed, puzzles := p.onPuzzles.Wait(), p.puzzles.Load()
		if puzzles != sent {
			m.send(puzzles)
		}
		if puzzles != nil && sent == nil {
			p.change(func() { p.members = append(p.members, m) })
			m.log.Info("a checker has joined", "cores", m.crew.Cores)
			p.OnJoin.Send()
		}
		sent = puzzles
		wake.Sleep(m.ctx, time.Hour, changed)
	}
}

// change makes a change to the members, and lists the crews afresh.
func (p *Pool) change(members func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	members()
	p.crews = nil
	for _, m := range p.members {
		if !m.dismissed.Load() {
			p.crews = append(p.crews, &m.crew)
		}
	}
}
