// Package observer watches a run as an outside client would, and writes what
// it sees to the history.
package observer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/bookkeeper"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/support/dial"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// followedHosts is the most that a run may have for its feed to be followed. Larger ones measure what hosts cost keepers.
const followedHosts = 1000

// Config describes an observer.
type Config struct {
	Scenario *scenario.Scenario
	Client   *client.Client
	// Dial opens the connections that the client does not; a net.Dialer does if it is nil.
	Dial dial.Func
	// History is the folder to write to.
	History string
	// Until, if set, keeps the observer reading until it is closed, so that
	// the last read-back can come after the last fault.
	Until <-chan struct{}
	// Ready, if set, is called once the observer has started.
	Ready func()
	Log   *slog.Logger
	// HasFaultyBuild is set if a keeper is faulty although the scenario does not say so.
	HasFaultyBuild bool
}

type observer struct {
	// streamedTo is the cursor up to which facts have been recorded, under streaming.
	streaming  sync.Mutex
	streamedTo uint64
	Config
	record  *history.Writer
	targets *targets
	web     *web
	parts   *history.Parts
}

// Run observes until the scenario's last epoch is settled, every epoch has been
// read back from every keeper that is up, and the hosts' statements and accounts have been read.
func Run(ctx context.Context, c Config) (err error) {
	population := c.Scenario.Populate()
	record, err := history.Create(c.History, &history.Start{
		Process: "observer", Network: c.Client.Network(), Epochs: c.Scenario.Epochs, Hosts: uint32(population.Len()),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()
	o := &observer{Config: c, record: record, targets: newTargets(c.Scenario, population), parts: &history.Parts{Write: record.Write}}
	o.web = newWeb(c.Client.Network(), c.Dial)
	defer o.web.close()

	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for i := range readerCount {
		readers.Go(func() { o.read(ctx, i) })
	}
	readers.Go(func() { o.probe(ctx) })
	metered := make(chan struct{})
	readers.Go(func() {
		defer close(metered)
		o.meter(ctx)
	})
	awaitFeed := func(uint64) {}
	if population.Len() <= followedHosts {
		books := bookkeeper.Start(ctx, "observer's", c.Client, record)
		defer books.Stop()
		awaitFeed = books.Await
	}
	if c.Ready != nil {
		c.Ready()
	}
	if err := o.followEpochs(ctx); err != nil {
		return err
	}
	// Reading back costs keepers much, and must not count as part of the epoch.
	<-metered
	if c.Until != nil {
		select {
		case <-c.Until:
		case <-ctx.Done():
		}
	}
	if err := o.readBack(ctx, 1, c.Scenario.Epochs); err != nil {
		return err
	}
	o.readLogs(ctx)
	if c.HasFaultyBuild || c.Scenario.FaultyKeeper() != 0 {
		if err := RecordStatuses(ctx, c.Client, record); err != nil {
			return err
		}
	}
	awaitFeed(c.Scenario.Epochs)
	keys := population.PublicKeys(population.Weighted())
	if err := o.readStatements(ctx, keys); err != nil {
		return err
	}
	return o.readAccounts(ctx, keys)
}

// followEpochs follows the stream, and reads back each epoch but the last as it settles.
func (o *observer) followEpochs(ctx context.Context) error {
	settled := make(chan uint64, o.Scenario.Epochs)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(settled)
		return o.follow(ctx, settled)
	})
	group.Go(func() error {
		for epoch := range settled {
			if err := o.readBack(ctx, epoch, epoch); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// follow reads the facts as any client would.
func (o *observer) follow(ctx context.Context, settled chan<- uint64) error {
	for fact, err := range o.Client.Share(client.Options{Observe: o.streamed}).Facts(ctx, 0) {
		switch {
		case pb.ReasonOf(err) == pb.Reason_REASON_TOO_EARLY:
			// The record has lost facts. That is for the checkers to report, so the run goes on.
			o.streaming.Lock()
			o.streamedTo = 0
			o.streaming.Unlock()
			return o.follow(ctx, settled)
		case err != nil:
			return fmt.Errorf("follow the facts: %w", err)
		case fact.GetOutcome() != pb.Outcome_OUTCOME_SETTLED:
			o.targets.sawFact(fact)
		case fact.GetEpoch() >= o.Scenario.Epochs:
			return nil
		default:
			settled <- fact.GetEpoch()
		}
	}
	return nil
}

// streamed records a message as the keeper sent it, before the client can turn down a wrong one. Of the two that give each fact, it takes the first.
func (o *observer) streamed(a client.Attempt) {
	message, _ := a.Response.(*pb.StreamFactsResponse)
	o.streaming.Lock()
	defer o.streaming.Unlock()
	now, facts := o.record.Now(), message.GetFacts()
	if asked, is := a.Request.(*pb.StreamFactsRequest); is && len(facts) > 0 {
		known := min(o.streamedTo-min(asked.GetCursor(), o.streamedTo), uint64(len(facts)))
		o.streamedTo, facts = max(o.streamedTo, asked.GetCursor()+uint64(len(facts))), facts[known:]
	}
	for len(facts) > 0 {
		n := 1
		for n < len(facts) && facts[n].GetEpoch() == facts[0].GetEpoch() {
			n++
		}
		o.record.Write(&history.Event{
			AtUs: now, Epoch: facts[0].GetEpoch(), Keeper: a.Keeper,
			Kind: &history.Event_Streamed{Streamed: &history.Streamed{Facts: facts[:n]}},
		})
		facts = facts[n:]
	}
}

// RecordStatuses writes down each keeper's status, by which a run with a faulty keeper is judged.
func RecordStatuses(ctx context.Context, c *client.Client, record *history.Writer) error {
	for _, k := range c.Keepers() {
		asked := client.Attempt{Keeper: k.GetId(), Request: new(pb.GetStatusRequest)}
		asked.Response, asked.Err = c.PatientlyAt(k.GetId()).GetStatus(ctx, new(pb.GetStatusRequest))
		call, err := history.NewCall(asked)
		if err != nil {
			return err
		}
		call.AtUs = record.Now()
		record.Write(call)
	}
	return nil
}
