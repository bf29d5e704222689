package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

const (
	// batchGap is a relay's time between two batches of claims.
	batchGap  = 10 * time.Millisecond
	rootBytes = 32
)

// claim returns a host's first claim, or a raise of it. Nobody opens it.
func (n *network) claim(host, raise int) *pb.PostClaimRequest {
	signer := protocol.Signer{Network: protocol.NetworkID(n.Network), Key: n.population.Host(host).Key()}
	root := make([]byte, rootBytes)
	root[0] = byte(raise)
	claim := &pb.Claim{Epoch: n.epoch.GetNumber(), Challenge: n.epoch.GetChallenge(), Score: uint64(1000 + raise), Root: root}
	return &pb.PostClaimRequest{Claim: signer.Claim(claim)}
}

// questions signs the first hosts' claims beforehand.
func (n *network) questions(count, raise int) []*pb.Question {
	all, workers := make([]*pb.Question, count), runtime.GOMAXPROCS(0)
	var signing sync.WaitGroup
	for worker := range workers {
		signing.Go(func() {
			for host := worker; host < count; host += workers {
				all[host] = must(envelope.NewQuestion(api.NodeServicePostClaimProcedure, n.claim(host, raise)))
			}
		})
	}
	signing.Wait()
	return all
}

// waits gathers how long posts took, and when the last ended.
type waits struct {
	sync.Mutex
	longest time.Duration
	last    time.Time
}

func (w *waits) end(began time.Time) {
	w.Lock()
	defer w.Unlock()
	w.longest, w.last = max(w.longest, time.Since(began)), time.Now()
}

func millisUnless(err error, took time.Duration) int64 {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return -1
	}
	return took.Milliseconds()
}

// uplink is one relay's connection to one keeper.
type uplink struct {
	api.UplinkServiceClient
	token []byte
}

// forward asks again whatever the keeper leaves out, as a relay does.
func (u uplink) forward(ctx context.Context, questions []*pb.Question) error {
	for {
		stream, err := u.Forward(ctx, &pb.ForwardRequest{Token: u.token, Questions: questions})
		left := slices.Clone(questions)
		for err == nil && stream.Receive() {
			for _, item := range stream.Msg().GetItems() {
				left[item.GetQuestion()] = nil
				if item.GetAnswer().GetRefused() {
					return envelope.Read(item.GetAnswer(), stream.Msg().GetAttestation(), new(pb.PostClaimResponse))
				}
			}
		}
		if err == nil {
			err = errors.Join(stream.Err(), stream.Close())
		}
		questions = slices.DeleteFunc(left, func(q *pb.Question) bool { return q == nil })
		if len(questions) == 0 && err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(batchGap)
	}
}

// relay passes questions on evenly over a second. It returns the longest wait, and the time from the first post to the last answer.
func (n *network) relay(ctx context.Context, to []uint64, questions []*pb.Question) (longestMs, allMs int64) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var uplinks []uplink
	for i := range uint64(relays) {
		keeper := protocol.FindKeeper(n.Network.GetKeepers(), to[int(i)%len(to)])
		transport := &http.Transport{TLSClientConfig: pki.KeeperConfig(keeper.GetId(), keeper.GetKey()), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
		service := api.NewUplinkServiceClient(&http.Client{Transport: transport}, "https://"+keeper.GetAddress(), envelope.ClientOptions(1<<28))
		u := uplink{service, must(n.Layout.Relay(i + 1).Relay()).Token}
		check(u.forward(ctx, nil)) // it connects
		uplinks = append(uplinks, u)
	}
	const batches = int(time.Second/batchGap) * relays
	var group errgroup.Group
	var w waits
	began := time.Now()
	for i := range batches {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(batches))
		time.Sleep(time.Until(due))
		group.Go(func() error {
			defer w.end(due)
			return uplinks[i%relays].forward(ctx, questions[i*len(questions)/batches:(i+1)*len(questions)/batches])
		})
	}
	err := group.Wait()
	return millisUnless(err, w.longest), millisUnless(err, w.last.Sub(began))
}

// timeLonePosts posts the claims of some hosts at one keeper, and returns the median and the longest time.
func (n *network) timeLonePosts(ctx context.Context, keeper uint64, firstHost int) (medianMs, mostMs int64) {
	const pause = 37 * time.Millisecond // out of step with the keepers' ticks
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	var times []time.Duration
	for host := range lonePosts {
		claim, began := n.claim(firstHost+host, 0), time.Now()
		if _, err := n.client.PatientlyAt(keeper).PostClaim(ctx, claim); err != nil {
			return millisUnless(err, 0), -1
		}
		times = append(times, time.Since(began))
		time.Sleep(pause)
	}
	slices.Sort(times)
	return times[lonePosts/2].Milliseconds(), times[lonePosts-1].Milliseconds()
}

// connectClients returns clients that spread over all keepers.
func (n *network) connectClients(ctx context.Context) (clients []*client.Client) {
	const count = 20
	for i := range byte(count) {
		c := must(client.New(n.Network, client.Options{Direct: true, Spread: []byte{i}, Patience: patience}))
		must(c.GetStatus(ctx, new(pb.GetStatusRequest)))
		clients = append(clients, c)
	}
	return clients
}

// timeClients has clients post evenly over a second, and returns the longest wait.
func (n *network) timeClients(ctx context.Context, clients []*client.Client, firstHost int) int64 {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var group errgroup.Group
	var w waits
	for i := range followedPosts {
		group.Go(func() error {
			claim := n.claim(firstHost+i, 0)
			time.Sleep(time.Duration(i) * time.Second / followedPosts)
			defer w.end(time.Now())
			_, err := clients[i%len(clients)].PostClaim(ctx, claim)
			return err
		})
	}
	err := group.Wait()
	return millisUnless(err, w.longest)
}
