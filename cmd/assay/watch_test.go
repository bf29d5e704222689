package main

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// loneFact is a keeper whose signed head has one fact, of no history that the others have.
type loneFact struct {
	proof.Source
	head string
}

func (k loneFact) GetHead(context.Context, *pb.GetHeadRequest) (*pb.GetHeadResponse, error) {
	return &pb.GetHeadResponse{Head: k.head}, nil
}

func TestWatchSaysNothingOfOneHistoryIfTheLargerHeadsKeeperGoesBeforeItsProof(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Play()
	c.Until("keeper 1 has the facts", func() bool { return c.Status(1).GetEpoch().GetFirstFact() > 1 })
	c.Stop(2)
	c.Stop(3)
	identity, err := c.Layout.Keys(2).Identity()
	noError(t, err)
	head, err := proof.SignHead(proof.Text(protocol.NetworkID(c.Network), tlog.Tree{N: 1}), 2, identity.Signing)
	noError(t, err)

	w := &watch{cmd: watchCommand(), asJSON: new(bool), watcher: proof.NewWatcher(c.Network), shown: -1}
	w.cmd.SetOut(t.Output())
	w.cmd.SetErr(t.Output())
	var once sync.Once
	var shown error
	w.client, err = client.New(c.Network, client.Options{Patience: time.Millisecond, Observe: func(a client.Attempt) {
		if _, asksHead := a.Request.(*pb.GetHeadRequest); asksHead && a.Keeper == 2 {
			once.Do(func() {
				_, shown = w.watcher.Check(t.Context(), c.Network.GetKeepers()[1], loneFact{head: head})
				c.Stop(1)
			})
		}
	}})
	noError(t, err)
	defer w.client.Close()
	if err := w.round(t.Context()); shown != nil || !client.Retryable(err) {
		t.Errorf("the watch gives %v", errors.Join(shown, err))
	}
}
