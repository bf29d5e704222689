package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var banSchedules = flag.Uint64("ban-schedules", 12, "how many schedules TestBansHoldBesideFaults runs")

// banners ban and unban two hosts and an owner. Anybody sends their orders again, and keepers log what the banned sign, unchecked.
type banners struct {
	keyholders
	targets [][]byte
	// newcomers have no account until they have enrolled.
	newcomers []*host
}

// found adds an owner with one machine, and a token for more.
func (b *banners) found(w *world, _ *pb.Params) ([]*pb.Account, []*pb.Class) {
	const newcomers, allowance = 3, 1 << 30
	owner := protocol.Signer{Key: ledgertest.Key("owner")}.Public()
	_, machine := w.addHost(prompt)
	machine.Owner, machine.Allowance = owner, allowance
	for range newcomers {
		h, _ := w.addHost(prompt)
		b.newcomers = append(b.newcomers, h)
	}
	b.targets = [][]byte{w.hosts[0].public(), machine.GetKey(), owner, owner}
	tokens := []*pb.Token{ledgertest.Token("token", newcomers, allowance, math.MaxInt64)}
	return []*pb.Account{machine, {Key: owner, Nonce: 1, LastOrder: owner, Balance: 2 * newcomers * allowance, Tokens: tokens}}, nil
}

func (b *banners) draw() (signer string, _ *pb.Order) {
	key := pick(b.world, b.targets...)
	switch signer = pick(b.world, "operator", "desk"); {
	case b.chance(0.15):
		return "operator", &pb.Order{Grants: []*pb.Grant{{Key: b.signer("desk").SigningKey(), Rights: []pb.Right{pick(b.world, pb.Right_RIGHT_BAN, pb.Right_RIGHT_HOLD)}}}}
	case b.chance(0.3):
		return signer, &pb.Order{Unbans: [][]byte{key}}
	}
	until := pick(b.world, 0, b.trueMs()+b.rand.Int64N(4*phase.Milliseconds()))
	return signer, &pb.Order{Bans: []*pb.Ban{{Key: key, Reason: fmt.Sprint("case ", len(b.signed)), Until: until}}}
}

func (b *banners) order() {
	running := b.running()
	if len(running) == 0 {
		return
	}
	seen := pick(b.world, running...).core.View()
	signer, o := b.draw()
	o.Id, o.Epoch, o.SeenIndex = fmt.Sprint("ban-", len(b.signed)), seen.Number(), seen.Index()
	fresh := b.verified(&pb.Command{Kind: &pb.Command_Order{Order: b.signer(signer).Order(o)}})
	b.signed = append(b.signed, fresh)
	b.submit(fresh)
	b.submit(pick(b.world, b.signed...))
}

// trespass has each banned host claim, and now and then a newcomer enrol.
func (b *banners) trespass() {
	seen := b.auditor.ledger.View()
	for _, h := range b.hosts {
		standing := seen.Standing(h.public())
		if seen.Phase() == pb.Phase_PHASE_WORK && protocol.BannedIn(standing.GetBan(), seen.Number()) {
			b.submit(h.claim(seen.Summary(), standing.GetAccount().GetClass()))
		}
	}
	for _, h := range b.newcomers {
		if seen.Standing(h.public()).GetAccount() == nil && !slices.Contains(h.rested, seen.Number()) {
			h.rested = append(h.rested, seen.Number())
		}
	}
	if b.chance(0.1) {
		e := &pb.Enrolment{Epoch: seen.Number(), SeenIndex: seen.Index(), Owner: b.signer("owner").SigningKey()}
		e = pick(b.world, b.newcomers...).signer().Enrolment(e, ledgertest.Key("token"))
		b.submit(b.verified(&pb.Command{Kind: &pb.Command_Enrolment{Enrolment: e}}))
	}
}

func (b *banners) verified(command *pb.Command) ledger.Verified {
	verified, err := b.verifier.Verify(command)
	if err != nil {
		b.fail("bans", "{%v} is not sound: %v", command, err)
	}
	return verified
}

func (b *banners) submit(command ledger.Verified) {
	running := b.running()
	if len(running) == 0 {
		return
	}
	p := pick(b.world, running...)
	p.do(func() {
		p.core.Submit(command, func(result ledger.Result) {
			b.counts[fmt.Sprintf("%T %v", command.Command().GetKind(), pb.ReasonOf(result.Err))]++
		})
		p.step()
	})
}

func playBans(seed uint64) (Result, error) {
	b := &banners{keyholders: keyholders{world: newWorld(seed, nil)}}
	b.rollout.never = seed%4 > 0
	additions, planFaults := []addition{b.found}, b.planFaults
	switch seed % 3 {
	case 1:
		additions = append(additions, asMarket)
	case 2:
		additions, planFaults = append(additions, (*world).foundClasses), b.planClasses
	}
	return b.play(phase, func(w *world) {
		planFaults()
		w.every(time.Second, b.order)
		w.every(time.Second/2, b.trespass)
		w.every(3*time.Second, w.excuseHost)
	}, additions...)
}

// foundBanned is found with an owner that is banned from the start, and has no machine yet.
func (b *banners) foundBanned(w *world, params *pb.Params) ([]*pb.Account, []*pb.Class) {
	accounts, classes := b.found(w, params)
	machine, owner := accounts[0], accounts[1]
	machine.Owner, machine.Allowance, owner.Ban = nil, 0, &pb.Ban{Reason: "for good", FromEpoch: 1}
	return accounts, classes
}

// Few random schedules have a newcomer's first enrolment in an epoch for all of which its owner is banned.
func TestBansHoldOverAnOwnerThatIsBannedFromTheStart(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	b := &banners{keyholders: keyholders{world: newWorld(1, nil)}}
	b.rollout.never = true
	result, err := b.play(phase, func(w *world) {
		b.planFaults()
		w.every(time.Second/2, b.trespass)
	}, b.foundBanned)
	if refused := result.Counts["*assayv1.Command_Enrolment REASON_LIMIT"]; err != nil || refused == 0 {
		t.Errorf("%d enrolments were refused: %v", refused, err)
	}
}

func TestBansHoldBesideFaults(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	total := tally{counts: map[string]int{}}
	for seed := *firstSeed; seed < *firstSeed+*banSchedules; seed++ {
		result, err := playBans(seed)
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		total.add(result, nil)
	}
	for _, kind := range []string{
		"judged under bans", "*assayv1.Command_Claim REASON_LIMIT", "*assayv1.Command_Enrolment REASON_LIMIT", "*assayv1.Command_Enrolment REASON_UNSPECIFIED",
		"*assayv1.Command_Order REASON_CONFLICT", "*assayv1.Command_Order REASON_WRONG_KEY", "*assayv1.Command_Order REASON_TOO_EARLY", "excuse", "keepers changed",
	} {
		t.Log(total.counts[kind], kind)
		if total.counts[kind] == 0 {
			t.Errorf("no schedule had %q", kind)
		}
	}
}
