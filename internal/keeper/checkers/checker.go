package checkers

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper/engines"
	"kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/vote"
)

const (
	// Pauses between attempts to connect.
	firstRetry, lastRetry = 50 * time.Millisecond, time.Second
	// warnEvery repeats the reason for an outage, which may change while it lasts.
	warnEvery = time.Minute
)

// Config is what a checker needs.
type Config struct {
	Key *pb.CheckerKey
	// Address, if set, is dialled in place of the keeper's peer address in the key.
	Address string
	// Cores is how many samples run at once, and Memory the bytes that they may hold.
	Cores  int
	Memory int64
	// Machine is as in pb.CheckerHello.
	Machine []byte
	// Runner, if it has a command, runs the samples of RunnerClass's module on which no bond rests.
	Runner      runner.Config
	RunnerClass string
	// Modules is nil, except for a machine that is played in virtual time.
	Modules *load.Cache
	// Dial opens the TCP connection; a net.Dialer does if it is nil.
	Dial dial.Func
	// Compute runs a job's samples; (*vote.Checker).Run if it is nil. Tests make it slow or wrong.
	Compute Compute
	// OnServing, if set, is called whenever the keeper has admitted the checker.
	OnServing func()
	Logger    *slog.Logger
}

// Compute is [vote.Checker.Run].
type Compute func(*vote.Checker, context.Context, []vote.Check) error

// checker is what outlasts a connection.
type checker struct {
	Config
	tls    *tls.Config
	runner trust.Runner
	missed engines.Missed
}

// Run serves one keeper until ctx ends. It connects again for as long as that takes.
func Run(ctx context.Context, config Config) (err error) {
	keeper := config.Key.GetKeeper()
	c := &checker{Config: config, missed: engines.Missed{Store: engines.NoStore{}}}
	c.Address, c.Logger = cmp.Or(c.Address, keeper.GetPeerAddress()), c.Logger.With("keeper", keeper.GetId())
	if c.Dial == nil {
		c.Dial = new(net.Dialer).DialContext
	}
	if c.Compute == nil {
		c.Compute = (*vote.Checker).Run
	}
	c.tls, err = pki.CheckerConfig(ed25519.NewKeyFromSeed(c.Key.GetSeed()), keeper.GetId(), keeper.GetKey())
	if err != nil {
		return err
	}
	c.tls.NextProtos = []string{Protocol}
	var warned time.Time
	for pauses := retry.Doubling(firstRetry, lastRetry); ctx.Err() == nil; {
		served, err := c.serve(ctx)
		if served {
			pauses.Reset()
		}
		if ctx.Err() == nil && (served || time.Since(warned) > warnEvery) {
			c.Logger.Warn("does not serve its keeper, and keeps trying", "address", c.Address, "reason", err)
			warned = time.Now()
		}
		wake.Sleep(ctx, retry.Jitter(pauses.NextBackOff()), nil)
	}
	return nil
}

// serve holds one connection. It reports whether the keeper admitted it, and why it ended.
func (c *checker) serve(ctx context.Context) (served bool, _ error) {
	plain, err := dial.Patiently(ctx, c.Dial, c.Address)
	if err != nil {
		return false, err
	}
	l := newLink(ctx, tls.Client(plain, c.tls))
	s := newSession(c, l)
	defer s.tasks.Wait()
	defer l.hangUp(nil)
	limited, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if err := l.conn.HandshakeContext(limited); err != nil {
		return false, fmt.Errorf("that is not the peer port of this key's keeper, or it is from before checkers: %w", err)
	}
	l.send(&pb.CheckerMessage{Hello: &pb.CheckerHello{Name: c.Key.GetName(), Cores: uint32(c.Cores), Memory: c.Memory, Machine: c.Machine}})
	s.tasks.Go(func() { l.sendPulses(&c.missed) })
	for message := l.receive(mostJobBytes); message != nil; message = l.receive(mostJobBytes) {
		learnMissed(&c.missed, message)
		switch refusal := message.GetRefusal(); {
		case refusal != "" && !served:
			return false, errors.New(refusal)
		case refusal != "":
			c.Logger.Error("the keeper has found this machine wrong, and gives it no more work", "reason", refusal)
		case len(message.GetPuzzles()) > 0:
			s.prepare(message.GetPuzzles())
			if !served && c.OnServing != nil {
				c.OnServing()
			}
			served = true
		case message.GetJob() != nil:
			s.start(message.GetJob())
		case message.GetCancelledJob() != 0:
			s.cancel(message.GetCancelledJob())
		}
	}
	return served, context.Cause(l.ctx)
}
