package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/faultcheck/cast"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	pollPause      = 50 * time.Millisecond
	outputsPause   = 500 * time.Millisecond
	snoopedClaims  = 16
	statementPause = 100 * time.Millisecond
	statementPage  = 8
	// rewind is how many facts a broken stream reads again.
	rewind = 100
)

// view is the newest that any reader has seen.
type view struct {
	sync.Mutex
	fact         *pb.Fact
	epoch        *pb.Epoch
	leader, term uint64
}

func (v *view) latest() (*pb.Epoch, *pb.Fact) {
	v.Lock()
	defer v.Unlock()
	return v.epoch, v.fact
}

func (v *view) seeFact(f *pb.Fact) {
	v.Lock()
	defer v.Unlock()
	if f.GetSeq() >= v.fact.GetSeq() && f.GetOutcome() != pb.Outcome_OUTCOME_SETTLED {
		v.fact = f
	}
}

// seeStatus prints each change of epoch, phase or leader, by which faults are timed and aimed.
func (v *view) seeStatus(s *pb.GetStatusResponse) {
	v.Lock()
	defer v.Unlock()
	newEpoch, newLeader := s.GetEpoch().GetRevision() > v.epoch.GetRevision(), s.GetLeader() != 0 && s.GetTerm() > v.term
	if newEpoch {
		v.epoch = s.GetEpoch()
	}
	if newLeader {
		v.leader, v.term = s.GetLeader(), s.GetTerm()
	}
	if newEpoch || newLeader {
		fmt.Println(v.epoch.GetNumber(), pb.Word(v.epoch.GetPhase()), v.leader)
	}
}

// note records every call but those that are saved in another form, or promise nothing.
func (w *watcher) note(a client.Attempt) {
	a = w.entries.asLatest(a)
	switch r := a.Request.(type) {
	case *pb.StreamFactsRequest, *pb.ExportRequest, *pb.GetStatusRequest:
	case *pb.ListStatementRequest:
		if !r.GetOldestFirst() {
			w.calls.Note(a)
		}
	default:
		w.calls.Note(a)
	}
}

// follow records each fact of a stream, with the cursor at which it came. Keeper 0 stands for any.
func (w *watcher) follow(ctx context.Context, keeper uint64, c *client.Client) {
	var cursor uint64
	for client.Pause(ctx, pollPause, nil) == nil {
		from := cursor - min(cursor, rewind)
		for fact, err := range c.Facts(ctx, from) {
			if err != nil {
				break
			}
			now := time.Now()
			request := &pb.StreamFactsRequest{Cursor: from}
			w.calls.Note(client.Attempt{Keeper: keeper, Request: request, Response: fact, Start: now, End: now})
			w.view.seeFact(fact)
			from++
			cursor = from
		}
	}
}

// repeat makes a read again and again.
func repeat(ctx context.Context, pause time.Duration, read func(context.Context)) {
	for client.Pause(ctx, pause, nil) == nil {
		call, cancel := context.WithTimeout(ctx, callTimeout)
		read(call)
		cancel()
	}
}

// readEveryKeeper starts readers for each keeper as it is listed. They go on asking one that has left.
func (w *watcher) readEveryKeeper(ctx context.Context) {
	known := map[uint64]*client.Client{}
	for client.Pause(ctx, statementPause, nil) == nil {
		added, err := w.listedKeepers(known)
		if err != nil {
			log.Print(err)
		}
		for id, c := range added {
			known[id] = c
			go w.follow(ctx, id, c)
			go w.pollStatus(ctx, c)
			w.poll(ctx, c)
		}
	}
}

func (w *watcher) pollStatus(ctx context.Context, c *client.Client) {
	repeat(ctx, pollPause, func(ctx context.Context) {
		if status, err := c.GetStatus(ctx, &pb.GetStatusRequest{}); err == nil {
			w.view.seeStatus(status)
		}
	})
}

// learnRelays keeps the relayed client's list of relays up to date.
func (w *watcher) learnRelays(ctx context.Context) {
	repeat(ctx, outputsPause, func(ctx context.Context) { _, _ = w.relayed.Watch(ctx, &pb.WatchRequest{}) })
}

// askForOutputs makes every call that might give away an output of the open epoch.
func (w *watcher) askForOutputs(ctx context.Context, c *client.Client) {
	open, _ := w.view.latest()
	if protocol.SealedClaims(open.GetSeal()) == 0 {
		return
	}
	epoch, host := open.GetNumber(), w.hosts[rand.N(len(w.hosts))].Name
	claims := make([]uint32, snoopedClaims)
	for i := range claims {
		claims[i] = rand.N(protocol.SealedClaims(open.GetSeal()))
	}
	_, _ = c.GetBriefs(ctx, &pb.GetBriefsRequest{Epoch: epoch, Round: 1 + rand.N[uint32](2), Claims: claims})
	_, _ = c.ListHosts(ctx, &pb.ListHostsRequest{Epoch: epoch, Claims: claims})
	_, _ = c.GetHost(ctx, &pb.GetHostRequest{Epoch: epoch, Host: host})
	_, _ = c.ListHistory(ctx, &pb.ListHistoryRequest{Host: host, PageSize: 1})
	_, _ = c.GetProgress(ctx, &pb.GetProgressRequest{Epoch: epoch})
	for item, err := range c.ExportWithoutOpenings(ctx, epoch) {
		if err == nil {
			now := time.Now()
			w.calls.Note(client.Attempt{Request: &pb.ExportRequest{Epoch: epoch}, Response: item, Start: now, End: now})
		}
		break
	}
}

// poll starts one client's readers. Their answers go to the record, which is judged afterwards.
func (w *watcher) poll(ctx context.Context, c *client.Client) {
	go repeat(ctx, outputsPause, func(ctx context.Context) { w.askForOutputs(ctx, c) })
	go repeat(ctx, pollPause, func(ctx context.Context) { _, _ = c.GetEpoch(ctx, &pb.GetEpochRequest{}) })
	go repeat(ctx, pollPause, func(ctx context.Context) {
		_, _ = c.GetAccounts(ctx, &pb.GetAccountsRequest{Hosts: []string{history.Source, history.Counter}})
	})
	go repeat(ctx, statementPause, func(ctx context.Context) {
		// A statement that is read all the time shows a stale page, and the others a line that changes later.
		for _, host := range []string{history.Counter, cast.Owner, w.hosts[rand.N(len(w.hosts))].Name} {
			_, _ = c.ListStatement(ctx, &pb.ListStatementRequest{Host: host, PageSize: statementPage})
		}
	})
	go repeat(ctx, pollPause, func(ctx context.Context) {
		if _, fact := w.view.latest(); fact != nil {
			_, _ = c.GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: fact.GetEpoch(), Host: hex.EncodeToString(fact.GetHost())})
		}
	})
	go repeat(ctx, pollPause, func(ctx context.Context) {
		open, _ := w.view.latest()
		epoch, host := 1+rand.N(max(open.GetNumber(), 1)), w.hosts[rand.N(len(w.hosts))].Name
		_, _ = c.GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: epoch, Host: host})
		if rand.N(10) == 0 { // a committee is large
			_, _ = c.GetCommittee(ctx, &pb.GetCommitteeRequest{Epoch: max(open.GetNumber(), 1), Host: host})
		}
	})
}
