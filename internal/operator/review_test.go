package operator

import (
	"fmt"
	"strings"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const hourMs = 3_600_000

// market returns hosts that hold 80%, 15% and 5% of the weight. The last two have just the funds for their claims.
func market() []*pb.Account {
	p := protocol.DefaultParams()
	return []*pb.Account{
		{Name: "small", Weight: 100_000, Bond: protocol.Bond(p, 100_000), Staked: protocol.Stake(p, 100_000)},
		{Name: "large", Weight: 1_600_000, Balance: 1 << 40},
		{Name: "medium", Weight: 300_000, Bond: protocol.Bond(p, 300_000), Balance: protocol.Stake(p, 300_000)},
	}
}

func changed(edit func(*pb.Params)) *pb.Params {
	p := protocol.DefaultParams()
	edit(p)
	return p
}

func settings(measured, open, next *pb.Params) *pb.GetSettingsResponse {
	return &pb.GetSettingsResponse{
		TableOrigin: &pb.TableOrigin{Params: measured}, Epoch: &pb.Epoch{Params: open}, NextParams: next,
	}
}

var mistakes = []struct {
	edit func(*pb.Params)
	// locked are the hosts locked out, and want is in the last one's cause or in the objection.
	locked, want string
	refused      bool
}{
	{func(p *pb.Params) { p.Fee *= 2 }, "", "", false},
	{func(p *pb.Params) { p.Fee = 1_500_000 }, "small", "a fee of 1500000 to earn about 1000000", true},
	{func(p *pb.Params) { p.RewardPerUnit = 0 }, "large medium small", "3 of 3 hosts would pay more than they earn", true},
	{func(p *pb.Params) { p.RewardPerUnit, p.Fee = 0, 0 }, "", "work for nothing", true},
	{func(p *pb.Params) { p.Fee = 4_000_000 }, "medium small", "20.0% of the weight", true},
	{func(p *pb.Params) { p.BondFixed = 10_000_000 }, "medium small", "fee and bond, and has about 2110000", true},
	{func(p *pb.Params) { p.BondPerUnit = 200 }, "medium small", "for fee and bond", true},
	{func(p *pb.Params) { p.MinScore = 100_001 }, "small", "score about 100000, and the minimum is 100001", false},
	{func(p *pb.Params) { p.Cost *= 2 }, "small", "score about 50000", false},
	{func(p *pb.Params) { p.Cost *= 10_000 }, "large medium small", "100.0% of the weight", true},
	{func(p *pb.Params) { p.WorkMs /= 5 }, "medium small", "score about 20000", true},
	{func(p *pb.Params) { p.MaxClaims = 1 }, "medium small", "take all 1 places", true},
	{func(p *pb.Params) { p.ValidationMs = 168 * hourMs }, "", "validation goes from 10m0s to 168h0m0s", true},
	{func(p *pb.Params) { p.EscalationMs = 10_000 }, "", "escalation goes from 10m0s to 10s", true},
	{func(p *pb.Params) { p.PeriodMs = 30 * hourMs }, "", "period goes from 30m0s to 30h0m0s", true},
	{func(p *pb.Params) { p.RewardPerUnit = 1000 }, "medium small", "100 times as much", true},
	{func(p *pb.Params) { p.ValidationMs, p.PeriodMs = hourMs, 100 }, "", "", false},
	{func(p *pb.Params) { p.Puzzle, p.Cost, p.MinScore = "argon2id", 1024, 1000 }, "", "", false},
}

func TestAChangeShowsWhomItLocksOutAndIsRefusedIfThatIsMuch(t *testing.T) {
	sound := protocol.DefaultParams()
	for _, m := range mistakes {
		proposed := changed(m.edit)
		r := review(settings(sound, sound, sound), market(), measured{}, proposed)
		var names []string
		said := fmt.Sprint(r.Objection())
		for _, l := range r.Lockouts {
			names, said = append(names, l.Account.GetName()), said+"\n"+l.Cause
		}
		refused := r.Objection() != nil
		if strings.Join(names, " ") != m.locked || refused != m.refused || !strings.Contains(said, m.want) {
			t.Errorf("%v locks out %q and says %q, want %q and %q", proposed, names, said, m.locked, m.want)
		}
	}
}

func TestUndoingAMistakeIsNeverRefused(t *testing.T) {
	sound := protocol.DefaultParams()
	for _, m := range mistakes {
		wrong := changed(m.edit)
		for _, now := range []*pb.GetSettingsResponse{settings(sound, sound, wrong), settings(sound, wrong, wrong)} {
			r := review(now, market(), measured{}, sound)
			if r.Objection() != nil || len(r.Lockouts) > 0 {
				t.Errorf("undoing %v locks out %v: %v", wrong, r.Lockouts, r.Objection())
			}
		}
	}
}

func TestAnImportedWeightBelowTheMinimumIsStillProtected(t *testing.T) {
	sound := protocol.DefaultParams()
	accounts := []*pb.Account{{Weight: 1, Bond: protocol.Bond(sound, sound.GetMinScore()), Balance: protocol.Stake(sound, sound.GetMinScore())}}
	dearer := changed(func(p *pb.Params) { p.Cost *= 10 })
	if r := review(settings(nil, sound, sound), accounts, measured{}, dearer); r.LockedShare != 1 {
		t.Errorf("it locks out %v of the weight", r.LockedShare)
	}
}

func TestAChangeThatLocksOutLeasedHostsIsRefused(t *testing.T) {
	p, accounts := protocol.DefaultParams(), market()
	for _, a := range accounts {
		a.Weight, a.Absence = 0, &pb.Absence{ExcusedWeight: a.GetWeight()}
	}
	accounts = append(accounts, &pb.Account{Name: "idle", Balance: 1})
	r := review(settings(p, p, p), hostsOf(protocol.MainClass, accounts), measured{}, changed(func(p *pb.Params) { p.BondPerUnit = 200 }))
	if r.Hosts != 3 || len(r.Lockouts) != 2 || r.Objection() == nil {
		t.Errorf("the review is %+v", r)
	}
}

func TestAPoolThatMultipliesPayLooksLikeATypo(t *testing.T) {
	withPool := func(pool uint64) *pb.Params {
		return changed(func(p *pb.Params) { p.RewardPerUnit, p.RewardPool = 1000, pool })
	}
	const pool = 20_000_000
	for typed, isTypo := range map[uint64]bool{2 * pool: false, 9 * pool: false, 100 * pool: true, 0: true} {
		r := review(settings(withPool(pool), withPool(pool), withPool(pool)), market(), measured{}, withPool(typed))
		if strings.Contains(fmt.Sprint(r.Objection()), "100 times as much") != isTypo {
			t.Errorf("a pool of %d in place of %d gives the objection %v", typed, pool, r.Objection())
		}
	}
}

func TestSmallerUnitsLockOutNoHostThatStakesItsEarnings(t *testing.T) {
	sound := protocol.DefaultParams()
	earner := &pb.Account{Weight: 1_600_000, Balance: 1 << 40, Earnings: 1 << 40}
	proposed := changed(func(p *pb.Params) { p.Cost, p.BondPerUnit = p.GetCost()/4, p.GetBondPerUnit()/4 })
	if r := review(settings(sound, sound, sound), []*pb.Account{earner}, measured{}, proposed); len(r.Lockouts) > 0 {
		t.Errorf("the host %s", r.Lockouts[0].Cause)
	}
}

func TestAFirstRewardShowsItsCostAndNeedsForce(t *testing.T) {
	paid, shadow := protocol.DefaultParams(), changed(func(p *pb.Params) { p.RewardPerUnit, p.Fee = 0, 0 })
	objection := func(open, proposed *pb.Params) error {
		return review(settings(open, open, shadow), market(), measured{}, proposed).Objection()
	}
	// The hosts score 2,000,000 in all.
	if err := objection(shadow, paid); !strings.Contains(fmt.Sprint(err), "from 0 to 10 a unit, so an epoch would cost about 20000000") {
		t.Errorf("a first reward gives %v", err)
	}
	if err := objection(shadow, shadow); err != nil {
		t.Errorf("a network that stays unpaid gives %v", err)
	}
	if err := objection(paid, paid); err != nil {
		t.Errorf("taking back a reward of 0 gives %v", err)
	}
}
