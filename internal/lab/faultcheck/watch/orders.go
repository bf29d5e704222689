package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/faultcheck/record"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	traders    = 4
	orderPause = 200 * time.Millisecond
	maxAmount  = 1000
	// One order in so many overdraws an account, and must change nothing.
	overdrawOdds = 10
)

func tillKey(name string) []byte {
	seed := sha256.Sum256([]byte(name))
	return keys.Public(ed25519.NewKeyFromSeed(seed[:]))
}

// trade gives orders while playing lasts, and returns once each has a definite answer.
func (w *watcher) trade(ctx, playing context.Context) error {
	opening := &pb.Order{Id: record.OpenTills, Transfers: []*pb.Transfer{
		{Host: tillKey(record.Source), Name: record.Source, Credit: record.TillFunds - 1},
		{Host: tillKey(record.Counter), Name: record.Counter, Credit: 1},
	}}
	if err := w.sendUntilAnswered(ctx, w.sign(opening)); err != nil {
		return err
	}
	var group errgroup.Group
	for trader := range traders {
		group.Go(func() error {
			var given []*pb.Order
			for client.Pause(playing, orderPause, nil) == nil {
				order, err := w.newOrder(fmt.Sprintf("trade-%d-%d", trader, len(given)))
				if err != nil {
					return err
				}
				given = append(given, order)
				// A copy races the order through one keeper, and an old order is given again through another.
				var copies sync.WaitGroup
				copies.Go(func() { w.offer(ctx, order) })
				copies.Go(func() { w.offer(ctx, given[rand.N(len(given))]) })
				_ = w.sendUntilAnswered(ctx, order) // the judge decides whether a refusal is right
				copies.Wait()
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// newOrder steps the counter, and credits or debits a host.
func (w *watcher) newOrder(id string) (*pb.Order, error) {
	key, err := keys.Load(filepath.Join(*dir, "hosts", w.hosts[rand.N(len(w.hosts))].Name, "host.key"))
	if err != nil {
		return nil, err
	}
	transfer := &pb.Transfer{Host: keys.Public(key)}
	switch amount := 1 + rand.Uint64N(maxAmount); {
	case rand.N(overdrawOdds) == 0:
		transfer.Debit = 1 << 60
	case rand.N(2) == 0:
		transfer.Debit = amount
	default:
		transfer.Credit = amount
	}
	return w.sign(&pb.Order{Id: id, Transfers: []*pb.Transfer{
		{Host: tillKey(record.Source), Debit: 1}, {Host: tillKey(record.Counter), Credit: 1}, transfer,
	}}), nil
}

func (w *watcher) sign(order *pb.Order) *pb.Order {
	open, _ := w.view.latest()
	order.Epoch = max(open.GetNumber(), 1)
	return w.operator.Order(order)
}

// offer sends an order to any one keeper, or through a relay.
func (w *watcher) offer(ctx context.Context, order *pb.Order) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	routes := append([]*client.Client{w.relayed}, w.pinned...)
	_, _ = routes[rand.N(len(routes))].PostOrder(ctx, &pb.PostOrderRequest{Order: order})
}

// sendUntilAnswered sends an order until it is carried out or refused for good.
func (w *watcher) sendUntilAnswered(ctx context.Context, order *pb.Order) error {
	for {
		if _, err := w.roaming.PostOrder(ctx, &pb.PostOrderRequest{Order: order}); !client.Retryable(err) {
			return err
		}
	}
}

// hold lets the open epoch settle and no other begin, and returns the last one settled.
func (w *watcher) hold(ctx context.Context) (uint64, error) {
	open, _ := w.view.latest()
	held := open.GetNumber() + 2 // the view may be just behind a settlement
	if answer, err := w.roaming.GetEpoch(ctx, &pb.GetEpochRequest{}); err == nil {
		held = answer.GetEpoch().GetNumber() + 1
	}
	if err := w.sendUntilAnswered(ctx, w.sign(&pb.Order{Id: "last-hold", HoldEpoch: &held})); err != nil {
		return 0, err
	}
	for client.Pause(ctx, pollPause, nil) == nil {
		if open, _ := w.view.latest(); open.GetNumber() >= held && open.GetPhase() == pb.Phase_PHASE_WAITING {
			return open.GetNumber() - 1, nil
		}
	}
	return 0, ctx.Err()
}
