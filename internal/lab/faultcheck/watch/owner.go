package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/faultcheck/cast"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	machines     = 3
	machineScore = 1000
	// An allowance is from one to two times this, which funds that score.
	leastAllowance = 100_000
	// At this pace an owner stays within its limit of orders in an epoch.
	ownerPause = 4 * time.Second
)

// machineName names the key that an order brings in.
func machineName(nonce uint64) string { return fmt.Sprint(cast.Owner, "/machine-", nonce) }

// own adopts some machines and runs them. It then changes their allowances and keys, in whatever phase.
func (w *watcher) own(ctx, playing context.Context) error {
	owner := w.signer(cast.Owner, nil)
	if err := w.openAccount(ctx, cast.Owner); err != nil {
		return err
	}
	// No order of this owner is refused, so only an upgrade or the opening of its account can make one void.
	seen := w.catchUp(ctx)
	inForce := make([]protocol.Signer, machines)
	for nonce := uint64(1); nonce <= machines || client.Pause(playing, ownerPause, nil) == nil; nonce++ {
		i, name := (nonce-1)%machines, machineName(nonce)
		old := inForce[i]
		order := &pb.OwnerOrder{Nonce: nonce, Epoch: w.openEpoch(), Allowance: new(leastAllowance + rand.Uint64N(leastAllowance))}
		if old.Key == nil {
			inForce[i] = w.signer(name, nil)
			order.Name, order.Consent = name, inForce[i].Consent(&pb.Consent{Epoch: order.GetEpoch(), Owner: owner.Public()})
		} else if nonce%2 == 0 {
			inForce[i] = w.signer(name, old.Public())
			order.NewSigner, order.Allowance = inForce[i].SigningKey(), nil
		}
		order.Machine = inForce[i].Public()
		give := func() error {
			signed, date := proto.CloneOf(order), datedAfter(seen, &pb.Order{Epoch: order.GetEpoch()})
			signed.Epoch, signed.SeenIndex = date.GetEpoch(), date.GetSeenIndex()
			return w.giveAsOwner(ctx, &pb.PostOrderRequest{OwnerOrder: owner.OwnerOrder(signed)})
		}
		err := give()
		if pb.ReasonOf(err) == pb.Reason_REASON_CONFLICT && !hasCutoffs(seen) {
			if seen = w.catchUp(ctx); hasCutoffs(seen) {
				err = give()
			}
		}
		if err != nil {
			break // the judge finds the refusal in the record
		}
		if order.GetNewSigner() != nil {
			w.thief.learn(func(ctx context.Context, c *client.Client) {
				_, _ = c.PostGoodbye(ctx, &pb.PostGoodbyeRequest{Goodbye: old.Goodbye(&pb.Goodbye{Epoch: w.openEpoch()})})
			})
		}
		if !inForce[i].Key.Equal(old.Key) {
			go w.runMachine(ctx, inForce[i])
		}
	}
	return ctx.Err()
}

func (w *watcher) openAccount(ctx context.Context, name string) error {
	credit := &pb.Transfer{Host: tillKey(name), Name: name, Credit: history.TillFunds}
	return w.sendUntilAnswered(ctx, &w.operator, w.dated(&pb.Order{Id: "open-" + name, Transfers: []*pb.Transfer{credit}}))
}

// giveAsOwner sends an order until it is answered, while a copy races it. The thief then sends it again.
func (w *watcher) giveAsOwner(ctx context.Context, r *pb.PostOrderRequest) error {
	go w.offer(ctx, r)
	for {
		_, err := w.roaming.CarryOut(ctx, r)
		if !client.Retryable(err) {
			w.thief.order(r)
			return err
		}
		if err := client.Pause(ctx, orderPause, nil); err != nil {
			return err
		}
	}
}

// runMachine runs an honest host, which goes on posting until it finds out that its key has been replaced.
func (w *watcher) runMachine(ctx context.Context, by protocol.Signer) {
	c := w.relayed.Share(client.Options{Observe: w.calls.NotePost})
	_ = host.New(host.Config{
		Network: by.Network, Seals: host.NewSeals(w.network), Key: by.Key, For: by.For, API: c,
		Plan: func(uint64) host.Plan { return host.Plan{Target: machineScore} },
	}).Run(ctx)
}
