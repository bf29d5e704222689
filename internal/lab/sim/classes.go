package sim

import (
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The first class is in the genesis and may be retired. The second is added by an order.
const firstClass, secondClass = "first", "second"

// RunWithClasses is Run for a network with classes of machine, which begin, change and end among the faults.
func RunWithClasses(seed uint64, trace io.Writer) (Result, error) {
	return run(seed, trace, phase, (*world).planClasses, (*world).foundClasses)
}

// foundClasses adds a class, and hosts for both, to what the genesis will have.
func (w *world) foundClasses(main *pb.Params) (accounts []*pb.Account, classes []*pb.Class) {
	for _, manner := range []manner{prompt, rogue, pick(w, prompt, tardy, silent), fake, mover} {
		h, account := w.addHost(manner)
		h.class, account.Class = firstClass, firstClass
		if manner == mover {
			h.class = protocol.MainClass
		}
		accounts = append(accounts, account)
	}
	for _, manner := range []manner{prompt, prompt, fake} {
		h, account := w.addHost(manner)
		h.class, account.Weight = secondClass, 0
		accounts = append(accounts, account)
	}
	return accounts, []*pb.Class{{Name: firstClass, Params: w.drawClass(main)}}
}

func (w *world) drawClass(main *pb.Params) *pb.Params {
	p := proto.CloneOf(main)
	p.Cost, p.RewardPerUnit, p.SmallBelow = pick[uint32](w, 2, 3), pick[uint64](w, 5, 30), pick[uint32](w, 0, 2, 4, 100)
	return p
}

func (w *world) planClasses() {
	w.planFaults()
	added := w.drawClass(w.genesis.GetParams())
	added.Trial = w.chance(0.3)
	first := w.genesis.GetClasses()[0].GetParams()
	for _, order := range []*pb.Order{
		{Id: "class added", Class: secondClass, Params: added},
		pick(w,
			&pb.Order{Id: "class retired", Class: firstClass, RetireClass: true},
			&pb.Order{Id: "class changed", Class: firstClass, Params: w.drawClass(first), ReplacesParams: protocol.ParamsHash(first)},
		),
	} {
		w.after(w.between(0, 3*phase), func() { w.insistOn(order) })
	}
}

// insistOn posts an order to all running keepers, until it has been carried out.
func (w *world) insistOn(order *pb.Order) {
	order.Epoch = 1
	signed, err := w.verifier.Verify(&pb.Command{Kind: &pb.Command_Order{Order: protocol.Signer{Network: w.id, Key: w.operator.key}.Order(order)}})
	if err != nil {
		w.fail("progress", "the order %q was refused: %v", order.GetId(), err)
		return
	}
	var post func()
	post = func() {
		if w.auditor.ledger.View().PastOrder(order.GetId()) != nil {
			w.note(order.GetId())
			return
		}
		for _, p := range w.running() {
			p.do(func() { p.post(signed, func(ledger.Result) {}) })
		}
		w.after(pollInterval, post)
	}
	post()
}

// classIn returns the class that a host claims in: that of its weight, or else its own if that exists, or else the main one.
func (h *host) classIn(epoch *pb.Epoch, account *pb.Account) string {
	switch {
	case account.GetWeight() > 0:
		return account.GetClass()
	case protocol.ClassParams(epoch, h.class) == nil:
		return protocol.MainClass
	}
	return h.class
}

func (h *host) move(epoch uint64) ledger.Verified {
	return h.once(fmt.Sprint("move", epoch), func() *pb.Command {
		return &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: h.signer().Goodbye(&pb.Goodbye{Epoch: epoch, Moves: true, To: h.class})}}
	})
}
