package scenario

import (
	"errors"
	"fmt"
	"slices"
)

// MaxCheckers bounds one keeper's checkers.
const MaxCheckers = 100

// What a wrong checker does.
const (
	Miscompute Action = "miscompute"
	PassAll    Action = "pass_all"
)

// OnCheckers reports whether the fault's victims are checkers.
func (f Fault) OnCheckers() bool { return f.Target.Kind == CheckerShare || f.Target.Kind == CheckersOf }

// CheckersMisbehave reports whether some fault makes a running checker hang or answer wrongly.
func (s *Scenario) CheckersMisbehave() bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.OnCheckers() && f.Action.spoilsChecker() })
}

func (a Action) spoilsChecker() bool { return a == HangLoop || a == Miscompute || a == PassAll }

// FaultyKeeper returns the keeper whose checkers pass all claims at some time, or 0.
func (s *Scenario) FaultyKeeper() uint64 {
	if i := slices.IndexFunc(s.Faults, func(f Fault) bool { return f.Action == PassAll }); i >= 0 {
		return uint64(s.Faults[i].Target.Keeper)
	}
	return 0
}

func (f Fault) checkOnCheckers(s *Scenario) error {
	switch a := f.Action; {
	case !f.OnCheckers() && (a == Miscompute || a == PassAll):
		return fmt.Errorf("%s takes only checkers", a)
	case !f.OnCheckers():
	case s.Checkers == 0:
		return fmt.Errorf("the target %q needs checkers", f.Target)
	case a != Kill && a != Pause && a != Starve && !a.spoilsChecker():
		return fmt.Errorf("checkers take kill, pause, starve, %s, %s or %s, not %s", HangLoop, Miscompute, PassAll, a)
	case a == PassAll && (f.Target.Kind != CheckersOf || uint64(f.Target.Keeper) != s.FaultyKeeper()):
		return errors.New(`pass_all makes a keeper faulty, so it takes "checkers-of:N", with the same N each time`)
	}
	return nil
}

func (s *Scenario) checkCheckers() error {
	if s.Checkers > 0 && s.UpgradeFrom != "" {
		return errors.New("the release before this one has no checkers")
	}
	return within("checkers", s.Checkers, 0, MaxCheckers)
}
