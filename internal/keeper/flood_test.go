package keeper_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/lab/flood"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// bench/flood plays the same flood against real processes, and also checks time and memory.
func TestFloodOfEveryCallFromOneAddressCostsHostsNothing(t *testing.T) {
	testmode.Full(t)
	probe, err := net.ListenTCP("tcp", &net.TCPAddr{IP: flood.From})
	if err != nil {
		t.Skipf("this machine has no second loopback address: %v", err)
	}
	get(0, probe.Close())
	c := keepertest.New(t, keepertest.Options{Hosts: 8})
	c.Play()
	account := get(c.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: "host-0"})).GetAccount()
	f := &flood.Flood{
		Address: c.Network.GetKeepers()[0].GetAddress(), Trust: get(pki.ClientConfig([]byte(c.Network.GetCaPem()))),
		Calls: flood.Calls(c.Epoch(), account), Connections: 4, Callers: 8, Framed: 2,
	}
	ctx, stop := context.WithCancel(t.Context())
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer stop()
	flooding.Go(func() { get(0, f.Run(ctx)) })
	c.Until("the flood is under way", func() bool { return f.Answered("/livez") > 100 })

	e := c.Epoch()
	for _, h := range c.Hosts {
		get(c.Client.At(1).PostClaim(ctx, h.Claim(e)))
	}
	postAllOnce(t, c, c.Seal())
	c.RunTo(3, pb.Phase_PHASE_WORK)
	for _, host := range get(c.Client.ListHosts(ctx, &pb.ListHostsRequest{Epoch: 2})).GetHosts() {
		if payout := host.GetPayout(); payout.GetReward() == 0 || payout.GetReward() != payout.GetEarned() {
			t.Errorf("%s was paid %v", host.GetName(), payout)
		}
	}
}

// lockedBuffer takes a keeper's log.
type lockedBuffer struct {
	sync.Mutex
	bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.Buffer.Write(p)
}

// Whoever has the outputs can vote without doing the work.
func TestNothingRevealsATrueClaimsOutputsBeforeSettlement(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var logged lockedBuffer
	c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) {
		config.Logger = slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}})
	c.Play()
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	c.Vote(e, c.Hosts[:3]...)
	account := get(c.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: "host-0"})).GetAccount()
	// The calls take the epoch before the given one for settled, so this aims them all at the open one.
	calls := slices.Concat(flood.Calls(e, account), flood.Calls(&pb.Epoch{Number: e.GetNumber() + 1}, account))
	calls = append(calls, flood.Call{
		Method: http.MethodPost, Path: api.NodeServiceGetBriefsProcedure, ContentType: "application/json",
		Body: []byte(`{"round": 1, "claims": [0, 1, 2, 3]}`),
	})
	client, url := web(t, c, true)
	var seen lockedBuffer
	var asking sync.WaitGroup
	for _, call := range calls {
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // polls and subscriptions never end
			defer cancel()
			request := get(http.NewRequestWithContext(ctx, call.Method, url+call.Path, bytes.NewReader(call.Body)))
			request.Header.Set("Content-Type", call.ContentType)
			if response, err := client.Do(request); err == nil {
				defer response.Body.Close()
				answer, _ := io.ReadAll(response.Body)
				get(seen.Write(answer))
			}
		})
	}
	asking.Wait()
	c.Stop(1)
	get(seen.Write(logged.Bytes()))
	reveals := func(outputs []byte) bool {
		// Six bytes are too many to be there by chance, and a whole number of base64's groups.
		for part := range slices.Chunk(outputs[:len(outputs)/6*6], 6) {
			for _, form := range []string{string(part), hex.EncodeToString(part), base64.StdEncoding.EncodeToString(part)} {
				if bytes.Contains(seen.Bytes(), []byte(form)) {
					return true
				}
			}
		}
		return false
	}
	if reveals(c.Hosts[0].Opening(e).GetOpening().GetOutputs()) {
		t.Error("some outputs of an open epoch's claim were served or logged")
	}
}
