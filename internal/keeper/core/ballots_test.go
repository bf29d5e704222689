package core_test

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/protocol"
)

func TestOverThinLinksBallotsWaitAndThoseLoggedMeanwhileAreNeverSent(t *testing.T) {
	const copies, windowBytes = 2000, 64 << 10
	for _, isThin := range []bool{true, false} {
		net, k, catchUp := sealedClaim(t)
		host := net.Hosts[0]
		host.Open()
		net.Settle() // which gives it the weight to vote with
		host.Claim(256, 256)
		net.Seal()
		host.Open()
		catchUp()
		now, proposed, answered, seen := time.Second, 0, 0, map[string]bool{}
		step := func(isThin bool) {
			now += 200 * time.Millisecond
			get(k.Step(core.Moment{Status: consensus.Status{Leader: 2, ThinLinks: isThin}, Now: now}, func(data []byte) error {
				if !seen[string(data)] {
					proposed, seen[string(data)] = proposed+len(data), true
				}
				return nil
			}))
		}
		step(isThin)
		ballot := host.BallotOf(protocol.FirstRound, host.Votes(protocol.FirstRound, net.Honest)...)
		verified := get(ledger.NewVerifier(net.Network).Verify(host.BallotCommand(ballot)))
		for range copies {
			k.Submit(verified, func(result ledger.Result) {
				if result.Receipt != nil {
					answered++
				}
			})
		}
		step(isThin)
		step(isThin)
		if waits := proposed < 2*windowBytes; waits != isThin || proposed < windowBytes {
			t.Fatalf("thin links: %v; %d bytes were proposed", isThin, proposed)
		}
		host.Cast(ballot) // through another keeper
		catchUp()
		before := proposed
		for range 15 {
			step(false)
		}
		if proposed-before > 5000 || isThin && answered < copies/2 {
			t.Errorf("thin links: %v; %d more bytes were proposed, and %d copies were answered", isThin, proposed-before, answered)
		}
	}
}
