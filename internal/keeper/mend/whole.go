package mend

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// wholePath asks whether a keeper has every epoch, and the openings from a given one on.
	wholePath     = "/archive-whole/"
	askWholeEvery = time.Second
)

// MayJoin reports whether the history is safe if a roster takes over: this keeper has all of it that can be had, or else most of that roster has.
// So a newcomer need not wait for its copy, and yet no run of changes leaves only keepers that are still copying. It does not block.
func (m *Mender) MayJoin(next *pb.Roster) bool {
	if m.hasAllToBeHad() && m.doneWithOpenings() {
		return true
	}
	m.toAskWhole.Send()
	var whole int
	for _, keeper := range next.GetKeepers() {
		if says, _ := m.whole.Load(keeper.GetId()); says == true {
			whole++
		}
	}
	return whole >= protocol.Majority(len(next.GetKeepers()))
}

// hasAllToBeHad is HasEpochs, but waits for no keeper that is down. A dead one could otherwise never be replaced.
func (m *Mender) hasAllToBeHad() bool {
	if m.Owes() > 0 {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for number := range m.awaited {
		fault := m.bad[number]
		cannotBeChecked := errors.Is(fault, errOneWord) && m.bad[number+1] != nil
		if !isUnobtainable(fault) && !cannotBeChecked {
			return false
		}
	}
	return m.listed
}

// askWhole asks the other keepers for as long as MayJoin is called in vain.
func (m *Mender) askWhole(ctx context.Context) error {
	for {
		select {
		case <-m.toAskWhole:
		case <-ctx.Done():
			return nil
		}
		all, _ := m.Others()
		var asking sync.WaitGroup
		for _, id := range all {
			asking.Go(func() { m.whole.Store(id, m.saysWhole(ctx, id)) })
		}
		asking.Wait()
		wake.Sleep(ctx, askWholeEvery, nil)
	}
}

func (m *Mender) saysWhole(ctx context.Context, keeper uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, stallAfter)
	defer cancel()
	answer := new(wrapperspb.BoolValue)
	return peer.Get(ctx, m.Peers(), keeper, fmt.Sprint(wholePath, m.firstOpenings()), answer) == nil && answer.GetValue()
}

func (m *Mender) serveWhole(w http.ResponseWriter, r *http.Request) {
	wanted, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
	if err != nil {
		http.Error(w, "not the number of an epoch", http.StatusBadRequest)
		return
	}
	peer.Answer(w, wrapperspb.Bool(m.UpToDate() && m.HasEpochs() && m.HasOpenings() && m.firstOpenings() <= wanted), nil)
}

// firstOpenings returns the oldest epoch that keeps its openings now.
func (m *Mender) firstOpenings() uint64 {
	return m.Core.FirstOpenings(m.Core.LastArchived().GetEpoch() - 1)
}
