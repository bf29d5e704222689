package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/promise"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var keySchedules = flag.Uint64("key-schedules", 12, "how many schedules TestKeysKeepToTheirGrantsBesideFaults runs")

// keyholders are the operator, a clerk who oversteps its grant, and a recovery key. Anybody sends their orders again.
type keyholders struct {
	*world
	signed []ledger.Verified
	// answers holds, by ID, whether a keeper has said that an order was carried out.
	answers map[string]bool
	// recovers is set if there is a recovery key. The keepers then stay, since a change would need the real group key.
	recovers bool
}

func (k *keyholders) signer(label string) protocol.Signer {
	return protocol.Signer{Network: k.id, Key: ledgertest.Key(label), For: k.network.GetOperatorKey()}
}

func (k *keyholders) draw() (signer string, _ *pb.Order) {
	recovery := k.signer("recovery").SigningKey()
	switch draw := k.rand.IntN(20); {
	case k.calm:
		return "operator", &pb.Order{Recovery: &pb.RecoveryStep{Appoint: new(pb.RecoveryKey), Countersigner: recovery}}
	case draw < 3:
		grant := &pb.Grant{Key: k.signer("clerk").SigningKey(), Limit: k.rand.Uint64N(60), Until: k.trueMs() + k.rand.Int64N(3000)}
		if k.chance(0.7) {
			grant.Rights = []pb.Right{pb.Right_RIGHT_DEPOSIT}
		}
		return "operator", &pb.Order{Grants: []*pb.Grant{grant}}
	case draw < 6 && k.recovers:
		appointed := &pb.RecoveryKey{Key: recovery, DelayMs: protocol.MaxRecoveryDelayMs}
		return "operator", &pb.Order{Recovery: &pb.RecoveryStep{Appoint: appointed, Countersigner: pick(k.world, nil, recovery)}}
	case draw < 7 && k.recovers:
		return "recovery", &pb.Order{Recovery: &pb.RecoveryStep{TakeOver: true, KeepGrants: k.chance(0.5)}}
	}
	credit := &pb.Transfer{Host: k.signer("customer").SigningKey(), Credit: 1 + k.rand.Uint64N(10)}
	return "clerk", &pb.Order{Transfers: []*pb.Transfer{credit}, Earnings: k.chance(0.2)}
}

// sign dates an order by a keeper's view, however stale.
func (k *keyholders) sign(seen *ledger.View) ledger.Verified {
	signer, o := k.draw()
	o.Id, o.Epoch, o.SeenIndex = fmt.Sprint(signer, "-", len(k.signed)), seen.Number(), seen.Index()
	k.signer(signer).Order(o)
	if step := o.GetRecovery(); step.GetCountersigner() != nil {
		step.Countersignature = k.signer("recovery").Sign(protocol.CountersignatureHash(protocol.OrderHash(k.id, o)))
	}
	order, err := k.verifier.Verify(&pb.Command{Kind: &pb.Command_Order{Order: o}})
	if err != nil {
		k.fail("grants", "order %s is not sound: %v", o.GetId(), err)
	}
	k.signed = append(k.signed, order)
	return order
}

func (k *keyholders) act() {
	running := k.running()
	// A frozen key activates no rules, so in the calm both keys end a takeover that holds up an upgrade.
	holdsUpRules := k.rollout.pending && k.auditor.ledger.View().Recovery().GetTakeoverAt() != 0
	if k.calm && !holdsUpRules || len(running) == 0 {
		return
	}
	fresh := k.sign(pick(k.world, running...).core.View())
	for _, order := range []ledger.Verified{fresh, fresh, pick(k.world, k.signed...)} {
		p := pick(k.world, running...)
		p.do(func() {
			p.core.Submit(order, func(result ledger.Result) { k.answered(order.Command().GetOrder(), result) })
			p.step()
		})
	}
}

func (k *keyholders) answered(o *pb.Order, result ledger.Result) {
	final := []pb.Reason{pb.Reason_REASON_WRONG_KEY, pb.Reason_REASON_LIMIT, pb.Reason_REASON_CONFLICT}
	if result.Err != nil && !slices.Contains(final, pb.ReasonOf(result.Err)) || result.Err != nil && o.GetRecovery().GetTakeOver() {
		return
	}
	k.counts[fmt.Sprint("order ", pb.ReasonOf(result.Err))]++
	if before, known := k.answers[o.GetId()]; known && before != (result.Err == nil) {
		k.fail("grants", "order %s was both refused and carried out: %v", o.GetId(), result.Err)
	}
	k.answers[o.GetId()] = result.Err == nil
}

// logs returns those of the settled epochs.
func (a *auditor) logs() (logs []*history.Log) {
	for _, e := range a.settled {
		log := &history.Log{Before: e.Before(), After: e.After()}
		for _, index := range slices.Sorted(maps.Keys(a.entries)) {
			if entry := a.entries[index]; entry.sound && e.Before().GetIndex() < index && index <= e.After().GetIndex() {
				log.Entries = append(log.Entries, ledger.DecodeEntry(index, entry.Stamp, entry.Data))
			}
		}
		logs = append(logs, log)
	}
	return logs
}

func TestKeysKeepToTheirGrantsBesideFaults(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	playKeys(t, (*world).planStorm, 0, *keySchedules)
}

func TestKeysKeepToTheirGrantsBesideALoneGrayFault(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	playKeys(t, (*world).planGrayFault, *keySchedules, *keySchedules*2/3)
}

// playKeys plays some schedules in which keys and keepers change.
func playKeys(t *testing.T, plan func(*world), first, count uint64) {
	total := tally{counts: map[string]int{}}
	for seed := first; seed < first+count; seed++ {
		k := &keyholders{answers: map[string]bool{}, recovers: seed%2 == 1}
		result, err := run(seed, nil, phase, func(w *world) {
			k.world, w.operator.changed = w, k.recovers
			plan(w)
			w.after(w.between(0, phase), w.changeKeepers)
			w.every(pollInterval, k.act)
		})
		judged := promise.CheckGrants(k.network, k.auditor.logs())
		if err != nil || judged.Violations > 0 {
			t.Errorf("seed %d: %v %v", seed, err, judged.Details)
		}
		total.add(result, nil)
		total.counts["judged"] += judged.Checked
	}
	for _, kind := range []string{"judged", "order REASON_WRONG_KEY", "order REASON_LIMIT", "order REASON_CONFLICT", "keepers changed"} {
		t.Log(total.counts[kind], kind)
		if total.counts[kind] == 0 {
			t.Errorf("no schedule had %q", kind)
		}
	}
}
