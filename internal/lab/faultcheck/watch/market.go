package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	payoutPause = 500 * time.Millisecond
	payoutRows  = 8
	// Each payments key signs so many payouts.
	payoutsAKey = 5
	// The operator's key is replaced at this pace, until it may not be again.
	handoverPause = 20 * time.Second
	maxHandovers  = 32
)

// runMarket pays hosts, runs an owner's machines and replaces keys while playing lasts. It waits for rules 3.
func (w *watcher) runMarket(ctx, playing context.Context) error {
	for open, _ := w.view.latest(); open.GetRules() < 3; open, _ = w.view.latest() {
		if client.Pause(playing, pollPause, nil) != nil {
			return ctx.Err()
		}
	}
	go repeat(playing, orderPause, func(ctx context.Context) { w.thief.try(ctx, w.anyRoute()) })
	jobs := []func(ctx, playing context.Context) error{w.payOut, w.handOver, w.own}
	if *modules {
		jobs = append(jobs, w.changeModules)
	}
	var group errgroup.Group
	for _, job := range jobs {
		group.Go(func() error { return job(ctx, playing) })
	}
	return group.Wait()
}

// payOut debits earnings with one payments key after another. One row of each payout is short.
func (w *watcher) payOut(ctx, playing context.Context) error {
	var given []*pb.Order
	for client.Pause(playing, payoutPause, nil) == nil {
		if len(given)%payoutsAKey == 0 {
			if err := w.replacePayer(ctx, given); err != nil {
				return err
			}
		}
		rows := []*pb.Transfer{{Host: tillKey(history.Source), Debit: tooMuch}}
		// Without an answer there is less to pay this time.
		earners, _ := w.roaming.Accounts(ctx, &pb.ListAccountsRequest{WithEarnings: true})
		for _, i := range rand.Perm(len(earners))[:min(len(earners), payoutRows)] {
			rows = append(rows, &pb.Transfer{Host: earners[i].GetKey(), Debit: earners[i].GetEarnings()})
		}
		rand.Shuffle(len(rows), func(a, b int) { rows[a], rows[b] = rows[b], rows[a] })
		given = append(given, w.dated(&pb.Order{Id: fmt.Sprint("payout-", len(given)), Transfers: rows, SkipShort: true}))
		w.giveLast(ctx, &w.payer, given)
	}
	return ctx.Err()
}

// replacePayer names a new payments key. The thief gets the old one with its last payout, and may try the new one on a credit.
func (w *watcher) replacePayer(ctx context.Context, given []*pb.Order) error {
	id := fmt.Sprint("payments-key-", len(given))
	next := w.signer(id, w.network.GetOperatorKey())
	if err := w.sendUntilAnswered(ctx, &w.operator, w.dated(&pb.Order{Id: id, PaymentsKey: next.SigningKey()})); err != nil {
		return err
	}
	w.thief.order(signed(&next, w.stolen(id+"-credit", &pb.Transfer{Credit: 1})))
	if old := w.payer.Swap(&next); old != nil {
		w.thief.order(signed(old, given[len(given)-1]))
		w.thief.order(signed(old, w.stolen(id, &pb.Transfer{Debit: 1})))
	}
	return nil
}

// signer makes up a key for a name. It signs for the holder of another, if one is given.
func (w *watcher) signer(name string, holder []byte) protocol.Signer {
	return protocol.Signer{Network: protocol.NetworkID(w.network), Key: keyOf(name), For: holder}
}

// stolen returns an order that must never be carried out.
func (w *watcher) stolen(id string, t *pb.Transfer) *pb.Order {
	t.Host = tillKey(history.Source)
	return w.dated(&pb.Order{Id: history.Stolen + id, Transfers: []*pb.Transfer{t}})
}

// handOver runs `assay keys replace` until it succeeds, as the docs advise. Each success is recorded as a call.
func (w *watcher) handOver(ctx, playing context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	// A plan holds this lock while it changes the keepers, since a new key would cancel that.
	turn := flock.New(filepath.Join(*dir, "operator.turn"))
	replace := func() error {
		if _, err := turn.TryLockContext(ctx, pollPause); err != nil {
			return err
		}
		defer turn.Close()
		command := exec.CommandContext(ctx, filepath.Join(filepath.Dir(self), "assay"),
			"keys", "replace", "--network", filepath.Join(*dir, "network.json"))
		command.Stderr = os.Stderr
		return command.Run()
	}
	for len(w.operator.Load().Successions) < maxHandovers && client.Pause(playing, handoverPause, nil) == nil {
		old, start := w.operator.Load(), time.Now()
		for err := replace(); err != nil; err = replace() {
			log.Print("assay keys replace: ", err)
			if err := client.Pause(ctx, time.Second, nil); err != nil {
				return err
			}
		}
		w.catchUp(ctx)
		if err := w.loadOperator(); err != nil {
			return err
		}
		next := &pb.Succession{Key: w.operator.Load().SigningKey()}
		w.calls.Note(client.Attempt{Request: next, Response: next, Start: start, End: time.Now()})
		w.thief.order(signed(old, w.stolen(fmt.Sprint("operator-key-", len(old.Successions)), &pb.Transfer{Credit: 1})))
	}
	return ctx.Err()
}

// loadOperator reads the operator's key, and the successions that lead to it.
func (w *watcher) loadOperator() error {
	network, err := client.ReadNetwork(filepath.Join(*dir, "network.json"))
	if err != nil {
		return err
	}
	key, err := keys.Load(filepath.Join(*dir, "operator.key"))
	if err != nil {
		return err
	}
	w.operator.Store(&protocol.Signer{
		Network: protocol.NetworkID(network), Key: key, For: network.GetOperatorKey(), Successions: network.GetSuccessions(),
	})
	return nil
}
