package odds

import (
	"fmt"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/committee"
)

// MaxSlots is the largest committee that Compute accepts.
const MaxSlots = 1 << 20

// roundingSlack lets two shares that are written to add up to 1 do so.
const roundingSlack = 1e-9

// Setting describes a network and the trouble that it is in.
type Setting struct {
	Attacker float64 `json:"attacker"`  // share of all weight
	Silent   float64 `json:"silent"`    // share of all weight that does not vote
	WorkDone float64 `json:"work_done"` // share of a padded claim's work that is real
	Claims   int     `json:"claims"`
	Keepers  int     `json:"keepers"` // 0 leaves out the odds with a lying one
	// The sizes change only the odds of a quorum. Cover is defined for the protocol's sizes alone.
	Slots       int `json:"slots"`
	SecondSlots int `json:"second_slots"`
}

// Round holds the odds of a quorum in committees of one size.
type Round struct {
	Quorum int `json:"quorum"`
	// Capture is the chance that the attacker holds a quorum of one committee.
	Capture float64 `json:"capture"`
	// CaptureAny is the same for any of the claims, taken as independent.
	CaptureAny float64 `json:"capture_any"`
	// CaptureAnyBound is the union bound, which holds however they are related.
	CaptureAnyBound float64 `json:"capture_any_bound"`
	// Undecided is the chance that silence alone leaves a claim short of a quorum.
	Undecided float64 `json:"undecided"`
	// Blocked is the same when the attacker abstains as well.
	Blocked float64 `json:"blocked"`
	// FakeUndecided is the chance that a fake which the attacker backs gets
	// neither quorum when everyone votes.
	FakeUndecided float64 `json:"fake_undecided"`
}

// Report holds the odds for one setting.
type Report struct {
	Setting
	Round
	// Second bears only on rules 1 and 2, under which a second committee had a quorum.
	Second Round `json:"second"`
	// PaddedAcceptedFirst is the chance that one padded claim is accepted with
	// no second committee, even if every honest validator is silent.
	PaddedAcceptedFirst float64 `json:"padded_accepted_first"`
	// PaddedAccepted bounds the same chance with a second committee.
	PaddedAccepted float64 `json:"padded_accepted"`
	// PaddedWithLiarFirst and PaddedWithLiar are those two chances if one keeper lies for the attacker.
	PaddedWithLiarFirst float64 `json:"padded_with_liar_first"`
	PaddedWithLiar      float64 `json:"padded_with_liar"`
	// KeeperSamples is how many samples of an honest claim silence leaves to the keepers.
	KeeperSamples float64 `json:"keeper_samples"`
	// KeeperSamplesSecond is how many a second committee still leaves.
	KeeperSamplesSecond float64 `json:"keeper_samples_second"`
}

// Compute returns the odds for a setting, or says which value is out of range.
func Compute(s Setting) (Report, error) {
	if err := s.check(); err != nil {
		return Report{}, err
	}
	r := Report{
		Setting: s, Round: s.round(s.Slots), Second: s.round(s.SecondSlots),
		PaddedAcceptedFirst: Accepted(s.WorkDone, s.Attacker),
		PaddedAccepted:      AcceptedWithSecond(s.WorkDone, s.Attacker),
	}
	r.PaddedWithLiarFirst, r.PaddedWithLiar = AcceptedWithLiar(s.WorkDone, s.Attacker, s.Keepers)
	r.KeeperSamples, r.KeeperSamplesSecond = KeeperSamples(s.Silent)
	return r, nil
}

func (s Setting) round(slots int) Round {
	capture := Capture(slots, s.Attacker)
	return Round{
		Quorum:          committee.Quorum(slots),
		Capture:         capture,
		CaptureAny:      Any(capture, s.Claims),
		CaptureAnyBound: min(1, capture*float64(s.Claims)),
		Undecided:       Undecided(slots, s.Silent),
		Blocked:         Undecided(slots, min(1, s.Silent+s.Attacker)),
		FakeUndecided:   Split(slots, s.Attacker),
	}
}

func (s Setting) check() error {
	const share = "%s is %v: give a share from 0 to 1, such as 0.3 for 30%%"
	const size = "%s is %d: a committee has 1 to %d slots"
	switch {
	case !isShare(s.Attacker):
		return fmt.Errorf(share, "attacker", s.Attacker)
	case !isShare(s.Silent):
		return fmt.Errorf(share, "silent", s.Silent)
	case s.Attacker+s.Silent > 1+roundingSlack:
		return fmt.Errorf("the attacker's %.6g%% and the silent %.6g%% add up to more than the whole weight", 100*s.Attacker, 100*s.Silent)
	case !isShare(s.WorkDone):
		return fmt.Errorf(share, "work done", s.WorkDone)
	case s.Claims < 0:
		return fmt.Errorf("claims is %d: it cannot be negative", s.Claims)
	case s.Keepers < 0 || s.Keepers > beacon.MaxKeepers:
		return fmt.Errorf("keepers is %d: a network has 1 to %d", s.Keepers, beacon.MaxKeepers)
	case s.Slots < 1 || s.Slots > MaxSlots:
		return fmt.Errorf(size, "slots", s.Slots, MaxSlots)
	case s.SecondSlots < 1 || s.SecondSlots > MaxSlots:
		return fmt.Errorf(size, "second slots", s.SecondSlots, MaxSlots)
	}
	return nil
}

// isShare is false for NaN too.
func isShare(x float64) bool { return x >= 0 && x <= 1 }

// DefaultSetting is the protocol's committees against the strongest attacker
// and the most silence that the design plans for.
func DefaultSetting() Setting {
	return Setting{Attacker: 0.49, Silent: 0.3, WorkDone: 0.9, Claims: 10000, Keepers: 6, Slots: committee.Slots, SecondSlots: committee.SecondSlots}
}
