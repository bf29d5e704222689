package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// try is one signed order, and what its sender has been told.
type try struct {
	command *pb.Command
	// sets names what it sets, if anything.
	sets                string
	signedAt            int
	carriedOut, refused bool
}

// orderHistory gives orders, any of which may be delayed, and has a stranger send any of them again at any time.
type orderHistory struct {
	*ledgertest.Net
	t       *testing.T
	rng     *rand.Rand
	owner   *ledgertest.Owner
	machine *ledgertest.Host
	payee   []byte
	payers  []protocol.Signer

	step  int
	tries []*try
	// setAt is the step at which an order last set each thing.
	// shortAt is, by ID and key, that at which the latest try was signed that has been refused for lack of funds.
	setAt, shortAt map[string]int
	// moves counts, by ID, the transfers that were acknowledged, and lines those that settled epochs have.
	moves, lines map[string]int
}

func newOrderHistory(t *testing.T, seed uint64) *orderHistory {
	n := smallNet(t)
	h := &orderHistory{
		Net: n, t: t, rng: rand.New(rand.NewPCG(seed, 0)), owner: n.NewOwner("acme", 5000), machine: n.NewHost("machine"),
		payee: n.NewHost("payee").Public(), setAt: map[string]int{}, shortAt: map[string]int{}, moves: map[string]int{}, lines: map[string]int{},
	}
	accept(t, h.owner.Give(h.owner.Adoption(h.machine, 0)))
	for _, name := range []string{"one payer", "another payer"} {
		h.payers = append(h.payers, signing(n.NewHost(name).Signer, n.Network.GetOperatorKey()))
	}
	return h
}

func (h *orderHistory) sign() *try {
	id, amount, payer := fmt.Sprint("order ", h.step), 1+h.rng.Uint64N(4000), h.payers[h.rng.IntN(len(h.payers))]
	byOperator := func(sets string, o *pb.Order) *try { return &try{command: signedNow(h.Net, h.Operator, o), sets: sets} }
	switch h.rng.IntN(9) {
	case 0:
		return byOperator("hold", &pb.Order{Id: id, HoldEpoch: new(h.rng.Uint64N(2) << 20)})
	case 1:
		params := ledgertest.Params()
		params.Fee += amount % 3
		return byOperator("params", &pb.Order{Id: id, Params: params})
	case 2:
		return byOperator("payments key", &pb.Order{Id: id, PaymentsKey: payer.SigningKey()})
	case 3:
		return byOperator("", &pb.Order{Id: id, Transfers: []*pb.Transfer{{Host: h.payee, Credit: amount}}})
	case 4, 5:
		return &try{command: h.owner.Command(&pb.OwnerOrder{Machine: h.machine.Public(), Allowance: new(2 * amount)}), sets: "allowance"}
	}
	// A debit is tried several times under one ID.
	invoice := uint64(h.step / 20)
	debit := &pb.Order{Id: fmt.Sprint("invoice ", invoice), Transfers: []*pb.Transfer{{Host: h.payee, Debit: 3000 + invoice}}}
	if h.rng.IntN(2) == 0 {
		return byOperator("", debit)
	}
	return &try{command: signedNow(h.Net, payer, debit)}
}

// deliver has a keeper take a try. One that lags finds nothing wrong with it, and logs it.
func (h *orderHistory) deliver(x *try) {
	var r ledger.Result
	if h.rng.IntN(3) == 0 {
		r = h.Log(x.command)[0]
	} else {
		r = h.Post(x.command)
	}
	id := x.command.GetOrder().GetId()
	series := id + string(x.command.GetOrder().GetSigner())
	if pb.ReasonOf(r.Err) == unfunded && id != "" {
		h.shortAt[series] = max(h.shortAt[series], x.signedAt)
	}
	x.refused = x.refused || r.Err != nil
	if !r.Changes {
		return
	}
	if x.carriedOut || x.refused || x.signedAt < h.shortAt[series] || x.sets != "" && x.signedAt < h.setAt[x.sets] {
		h.t.Fatalf("at step %d, this is carried out: %+v", h.step, x)
	}
	x.carriedOut, h.setAt[x.sets] = true, h.step
	h.moves[id] += len(x.command.GetOrder().GetTransfers())
}

func (h *orderHistory) settle() {
	for _, line := range h.Settle().(*ledger.View).Lines(protocol.Key(h.payee)) {
		h.lines[line.GetOrder()]++
	}
}

func TestDelayedAndReplayedOrdersCountOnceOrNeverAndUndoNothing(t *testing.T) {
	testmode.Full(t)
	const seeds, steps = 20, 600
	for seed := range uint64(seeds) {
		h := newOrderHistory(t, seed)
		for h.step = 1; h.step <= steps; h.step++ {
			switch choice := h.rng.IntN(100); {
			case choice == 0:
				h.settle()
			case choice < 40 || len(h.tries) == 0:
				x := h.sign()
				x.signedAt, h.tries = h.step, append(h.tries, x)
				if h.rng.IntN(3) > 0 {
					h.deliver(x)
				}
			default:
				h.deliver(h.tries[h.rng.IntN(len(h.tries))])
			}
		}
		for _, x := range h.tries {
			h.deliver(x)
		}
		h.settle()
		moved := 0
		for _, x := range h.tries {
			id := x.command.GetOrder().GetId()
			moved += h.moves[id]
			if h.lines[id] != h.moves[id] || h.moves[id] > 1 {
				t.Fatalf("seed %d: %q was acknowledged as new %d times, and has %d lines", seed, id, h.moves[id], h.lines[id])
			}
		}
		if moved == 0 || len(h.shortAt) == 0 || len(h.setAt) < 5 {
			t.Errorf("seed %d reaches too little: %d moves, %v and %v", seed, moved, h.shortAt, h.setAt)
		}
	}
}
