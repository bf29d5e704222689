package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/faultcheck/cast"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	traders    = 4
	orderPause = 200 * time.Millisecond
	maxAmount  = 1000
	// One order in so many overdraws an account, and must change nothing.
	overdrawOdds = 10
	tooMuch      = 1 << 60
)

// keyOf makes up a key for a name.
func keyOf(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	if name == cast.Owner {
		return protocol.DeriveKey(seed[:], true)
	}
	return ed25519.NewKeyFromSeed(seed[:])
}

func tillKey(name string) []byte { return keys.Public(keyOf(name)) }

// trade gives orders while playing lasts, and returns once each has a definite answer.
func (w *watcher) trade(ctx, playing context.Context) error {
	opening := &pb.Order{Id: history.Till + "opening", Transfers: []*pb.Transfer{
		{Host: tillKey(history.Source), Name: history.Source, Credit: history.TillFunds - 1},
		{Host: tillKey(history.Counter), Name: history.Counter, Credit: 1},
	}}
	if err := w.sendUntilAnswered(ctx, &w.operator, w.dated(opening)); err != nil {
		return err
	}
	var group errgroup.Group
	for trader := range traders {
		group.Go(func() error {
			var given []*pb.Order
			for client.Pause(playing, orderPause, nil) == nil {
				order, err := w.newOrder(fmt.Sprintf("%s%d-%d", history.Till, trader, len(given)))
				if err != nil {
					return err
				}
				given = append(given, order)
				w.giveLast(ctx, &w.operator, given)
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
	// Credits are even and debits odd, since rules 6 refuse an unmarked debit of just the last credit.
	switch amount := 2 + 2*rand.Uint64N(maxAmount/2); {
	case rand.N(overdrawOdds) == 0:
		transfer.Debit = tooMuch
	case rand.N(2) == 0:
		transfer.Debit = amount - 1
	default:
		transfer.Credit = amount
	}
	return w.dated(&pb.Order{Id: id, Transfers: []*pb.Transfer{
		{Host: tillKey(history.Source), Debit: 1}, {Host: tillKey(history.Counter), Credit: 1}, transfer,
	}}), nil
}

// openEpoch returns the number of the newest epoch that a reader has seen.
func (w *watcher) openEpoch() uint64 {
	open, _ := w.view.latest()
	return max(open.GetNumber(), 1)
}

func (w *watcher) dated(order *pb.Order) *pb.Order {
	order.Epoch = w.openEpoch()
	return datedAfter(w.seen.Load(), order)
}

func signed(by *protocol.Signer, order *pb.Order) *pb.PostOrderRequest {
	return &pb.PostOrderRequest{Order: by.Order(proto.CloneOf(order))}
}

// giveLast gives the last of some orders. A copy races it through one keeper, and any of them is given again through another.
func (w *watcher) giveLast(ctx context.Context, by *atomic.Pointer[protocol.Signer], given []*pb.Order) {
	order := given[len(given)-1]
	var copies sync.WaitGroup
	copies.Go(func() { w.offer(ctx, signed(by.Load(), order)) })
	copies.Go(func() { w.offer(ctx, signed(by.Load(), given[rand.N(len(given))])) })
	_ = w.sendUntilAnswered(ctx, by, order) // the judge decides whether a refusal is right
	copies.Wait()
}

// anyRoute returns the client of any one keeper, or that of the relays.
func (w *watcher) anyRoute() *client.Client {
	routes := append([]*client.Client{w.relayed}, w.pinned...)
	return routes[rand.N(len(routes))]
}

// offer sends an order once.
func (w *watcher) offer(ctx context.Context, r *pb.PostOrderRequest) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, _ = w.anyRoute().CarryOut(ctx, r)
}

// sendUntilAnswered sends an order until it is carried out or refused for good. It waits for the operator's next key.
// Only an upgrade excuses its being void: any other cutoff that it is subject to, `watch` has caught up with.
func (w *watcher) sendUntilAnswered(ctx context.Context, by *atomic.Pointer[protocol.Signer], order *pb.Order) error {
	if w.seen.Load() == nil {
		w.catchUp(ctx)
	}
	for {
		signer, seen := by.Load(), w.seen.Load()
		_, err := w.roaming.CarryOut(ctx, signed(signer, datedAfter(seen, proto.CloneOf(order))))
		if err == nil && (order.PaymentsKey != nil || order.GetParams() != nil || order.HoldEpoch != nil) {
			w.catchUp(ctx)
		}
		handingOver := by == &w.operator && pb.ReasonOf(err) == pb.Reason_REASON_WRONG_KEY
		upgraded := pb.ReasonOf(err) == pb.Reason_REASON_CONFLICT && !hasCutoffs(seen) && hasCutoffs(w.catchUp(ctx))
		if !client.Retryable(err) && !handingOver && !upgraded {
			return err
		}
		if err := client.Pause(ctx, pollPause, nil); err != nil {
			return err
		}
	}
}

// catchUp dates later orders at the end of the log. It is called only after something that rightly sets a cutoff.
func (w *watcher) catchUp(ctx context.Context) *pb.GetSettingsResponse {
	w.catchingUp.Lock()
	defer w.catchingUp.Unlock()
	for {
		now, err := w.roaming.GetSettings(ctx, new(pb.GetSettingsRequest))
		if err == nil {
			w.seen.Store(now)
		}
		if err == nil || client.Pause(ctx, pollPause, nil) != nil {
			return now
		}
	}
}

func hasCutoffs(seen *pb.GetSettingsResponse) bool {
	return seen.GetEpoch().GetVersion() >= protocol.Version4
}

func datedAfter(seen *pb.GetSettingsResponse, order *pb.Order) *pb.Order {
	if hasCutoffs(seen) {
		order.Epoch, order.SeenIndex = max(order.GetEpoch(), seen.GetEpoch().GetNumber()), seen.GetIndex()
	}
	return order
}

// hold lets the open epoch settle and no other begin, and returns the last one settled.
func (w *watcher) hold(ctx context.Context) (uint64, error) {
	open, _ := w.view.latest()
	held := open.GetNumber() + 2 // the view may be just behind a settlement
	if answer, err := w.roaming.GetEpoch(ctx, &pb.GetEpochRequest{}); err == nil {
		held = answer.GetEpoch().GetNumber() + 1
	}
	if err := w.sendUntilAnswered(ctx, &w.operator, w.dated(&pb.Order{Id: "last-hold", HoldEpoch: &held})); err != nil {
		return 0, err
	}
	for client.Pause(ctx, pollPause, nil) == nil {
		if open, _ := w.view.latest(); open.GetNumber() >= held && open.GetPhase() == pb.Phase_PHASE_WAITING {
			return open.GetNumber() - 1, nil
		}
	}
	return 0, ctx.Err()
}
