package sim

import (
	"encoding/hex"
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/lab/promise"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// services are keys of two roles that credit one account under the same few IDs, while the operator replaces them.
type services struct {
	keyholders
	// amounts has what each order that was signed would credit, and confirmed those that a keeper said were carried out.
	amounts   map[protocol.OrderKey]uint64
	confirmed map[protocol.OrderKey]bool
}

func (s *services) draw(rules uint32) (signer string, _ *pb.Order) {
	const idsAtOnce, ordersAnID = 3, 4
	role, serial := pick(s.world, "shop", "desk"), len(s.signed)
	key := fmt.Sprint(role, s.rand.IntN(2))
	switch {
	case s.chance(0.03) && rules >= protocol.Version7:
		return "operator", &pb.Order{Id: fmt.Sprint("peak-", serial), ResetPeak: new(protocol.MainClass)}
	case s.chance(0.2):
		grant := &pb.Grant{Key: s.signer(key).SigningKey(), Rights: []pb.Right{pb.Right_RIGHT_DEPOSIT}, Limit: protocol.NoLimit}
		if rules >= protocol.Version7 {
			grant.Role = role
		}
		return "operator", &pb.Order{Id: fmt.Sprint("grant-", serial), Grants: []*pb.Grant{grant}}
	}
	credit := &pb.Transfer{Host: s.signer("customer").SigningKey(), Credit: 1 + s.rand.Uint64N(3)}
	return key, &pb.Order{Id: fmt.Sprint("invoice-", serial/ordersAnID+s.rand.IntN(idsAtOnce)), Transfers: []*pb.Transfer{credit}}
}

func (s *services) act() {
	running := s.running()
	if s.calm || len(running) == 0 {
		return
	}
	seen := pick(s.world, running...).core.View()
	signer, o := s.draw(seen.Rules())
	o.Epoch, o.SeenIndex = seen.Number(), seen.Index()
	fresh, err := s.verifier.Verify(&pb.Command{Kind: &pb.Command_Order{Order: s.signer(signer).Order(o)}})
	if err != nil {
		s.fail("grants", "order %s is not sound: %v", o.GetId(), err)
	}
	s.signed, s.amounts[protocol.KeyOfOrder(o)] = append(s.signed, fresh), protocol.Moved(o, nil)
	for _, order := range []ledger.Verified{fresh, pick(s.world, s.signed...)} {
		p, key := pick(s.world, running...), protocol.KeyOfOrder(order.Command().GetOrder())
		p.do(func() {
			p.post(order, func(result ledger.Result) { s.confirmed[key] = s.confirmed[key] || result.Err == nil })
		})
	}
}

// judge returns how many IDs two roles have used.
func (s *services) judge(t *testing.T) (shared int) {
	books := s.auditor.ledger.Books()
	kept, used, credited := protocol.OrderKeys(books.GetOrders()), map[[2]string]bool{}, uint64(0)
	for _, past := range books.GetOrders() {
		id, role := past.GetId(), past.GetRole()
		if used[[2]string{id, role}] || used[[2]string{id, protocol.NoRole}] {
			t.Errorf("the ID %s was closed to the role %q", id, role)
		}
		if used[[2]string{id, "shop"}] || used[[2]string{id, "desk"}] {
			shared++
		}
		used[[2]string{id, role}] = true
		credited += s.amounts[protocol.KeyOfPastOrder(past)]
	}
	for key, confirmed := range s.confirmed {
		if confirmed && !kept[key] {
			t.Errorf("an order was confirmed, and is not kept: %q", key)
		}
	}
	balance := s.auditor.ledger.View().Account(hex.EncodeToString(s.signer("customer").SigningKey())).GetBalance()
	if len(kept) != len(books.GetOrders()) || balance != credited {
		t.Errorf("%d orders are kept as %d, and credits of %d leave %d", len(kept), len(books.GetOrders()), credited, balance)
	}
	return shared
}

func TestRolesKeepTheirIDsBesideFaultsAndAnUpgrade(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const schedules = 6
	shared := 0
	for seed := range uint64(schedules) {
		s := &services{amounts: map[protocol.OrderKey]uint64{}, confirmed: map[protocol.OrderKey]bool{}}
		s.world = newWorld(seed, nil)
		s.rollout.never = seed%3 > 0
		_, err := s.play(phase, func(w *world) {
			w.planStorm()
			w.after(w.between(0, phase), w.changeKeepers)
			w.every(pollInterval, s.act)
		})
		if judged := promise.CheckGrants(s.network, s.auditor.logs()); err != nil || judged.Violations > 0 {
			t.Errorf("seed %d: %v %v", seed, err, judged.Details)
		}
		shared += s.judge(t)
	}
	t.Log(shared, "IDs were used by both roles")
	if shared == 0 {
		t.Error("no schedule had two roles use one ID")
	}
}
