package sim

import (
	"encoding/hex"
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/lab/customers"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// serveCustomers has each step made from one keeper's state, however stale, and posted to that keeper and another.
func (w *world) serveCustomers() {
	crowd := customers.New(protocol.Signer{Network: w.id, Key: w.operator.key}, w.rand.Uint64())
	w.every(customers.Pause, func() {
		running := w.running()
		if len(running) == 0 {
			return
		}
		first := pick(w, running...)
		view := first.core.View()
		account := func(key []byte) *pb.Account { return view.Account(hex.EncodeToString(key)) }
		step, err := w.verifier.Verify(crowd.Next(customers.Record{Epoch: view.Summary(), Index: view.Index(), PayoutDelayMs: view.PayoutDelayMs(), AddressKeys: len(view.AddressKeys()), Account: account}))
		if err != nil {
			w.fail("progress", "a customer's command was refused: %v", err)
			return
		}
		for _, p := range []*process{first, pick(w, running...)} {
			p.do(func() { p.post(step, func(ledger.Result) {}) })
		}
	})
}

func TestCustomersServeThemselvesBesideFaults(t *testing.T) {
	testmode.Full(t)
	const seeds = 30
	total := tally{counts: map[string]int{}}
	t.Cleanup(func() {
		judged := total.counts["judged under cash"]
		t.Log(judged, "things were judged")
		if judged < 10*seeds {
			t.Errorf("only %d things were judged of payouts and enrolments", judged)
		}
	})
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := run(seed, nil, phase, func(w *world) {
				w.serveCustomers()
				// Nothing is paid before the second settlement.
				w.after(6*phase, w.planFaults)
			})
			if err != nil {
				t.Error(err)
			}
			total.add(result, err)
		})
	}
}
