package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Action is what a fault does to its target.
type Action string

// The actions.
const (
	Kill        Action = "kill"
	Pause       Action = "pause"
	Partition   Action = "partition"
	Wipe        Action = "wipe"
	Rollback    Action = "rollback"
	Skew        Action = "skew"
	Delay       Action = "delay"
	Loss        Action = "loss"
	Mute        Action = "mute"
	MissRemoval Action = "miss_removal"
)

// The gray failures, in which a process neither ends nor reports an error.
const (
	BlockLog Action = "block_log"
	CloseLog Action = "close_log"
	HangLoop Action = "hang_loop"
	HangDisk Action = "hang_disk"
	Starve   Action = "starve"
	Isolate  Action = "isolate"
)

// What a faulty relay does, while it serves all else.
const (
	DropPosts Action = "drop_posts"
	HoldNews  Action = "hold_news"
	ForgeNews Action = "forge_news"
)

var actions = []Action{
	Kill, Pause, Partition, Wipe, Rollback, Skew, Delay, Loss, Mute, MissRemoval, BlockLog, CloseLog, HangLoop, HangDisk, Starve, Isolate,
	DropPosts, HoldNews, ForgeNews, Miscompute, PassAll,
}

// Meddles reports whether the action makes a relay faulty.
func (a Action) Meddles() bool { return a == DropPosts || a == HoldNews || a == ForgeNews }

// SpoilsDisk reports whether the target comes back without data that it had.
func (a Action) SpoilsDisk() bool { return a == Wipe || a == Rollback }

// Restarts reports whether the action ends the target's process.
func (a Action) Restarts() bool { return a == Kill || a.SpoilsDisk() }

// OnLinks reports whether the action works on the target's connections.
func (a Action) OnLinks() bool {
	return a == Partition || a == Mute || a == Isolate || a == Delay || a == Loss
}

// OnLog reports whether the action works on the target's standard error.
func (a Action) OnLog() bool { return a == BlockLog || a == CloseLog }

// Hangs reports whether the action stops one part of the target.
func (a Action) Hangs() bool { return a == HangLoop || a == HangDisk }

const (
	maxDelay = 10 * time.Second
	// A starved process runs for this share of the time at least, and at most.
	minStarvedRate, maxStarvedRate = 0.001, 0.9
)

// Fault is one thing that goes wrong.
type Fault struct {
	Epoch  uint64    `toml:"epoch"`
	At     Moment    `toml:"at"`
	Action Action    `toml:"action"`
	Target Target    `toml:"target"`
	For    *Duration `toml:"for,omitempty"`  // nil: never undone
	By     Duration  `toml:"by,omitempty"`   // Skew and Delay
	Rate   float64   `toml:"rate,omitempty"` // Loss and Starve
}

// OnHosts reports whether the fault's victims are host processes, and not keepers.
func (f Fault) OnHosts() bool { return f.Target.Kind == HostShare }

// Strikes reports whether some fault of a kind has hosts as its victims, or else keepers.
func (s *Scenario) Strikes(hosts bool, kind func(Action) bool) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return kind(f.Action) && hosts == f.OnHosts() && !f.OnCheckers() })
}

func (s *Scenario) removals() int {
	return len(slices.DeleteFunc(slices.Clone(s.Faults), func(f Fault) bool { return f.Action != MissRemoval }))
}

// NeedsLinks reports whether a fault or a lasting condition works on the connections that hosts make, or else keepers.
func (s *Scenario) NeedsLinks(hosts bool) bool {
	delay, loss := s.Network.OnLinks(hosts)
	return delay > 0 || loss > 0 || s.Strikes(hosts, Action.OnLinks) || s.Strikes(hosts, MissRemoval.Is) || s.Strikes(false, Isolate.Is)
}

// Is reports whether other is the same action. It makes one action a kind for Strikes.
func (a Action) Is(other Action) bool { return a == other }

func (f Fault) check(s *Scenario) error {
	if f.Target.Kind == Bucket {
		return f.checkOnBucket(s)
	}
	a := f.Action
	err := cmp.Or(
		within("epoch", f.Epoch, 1, s.Epochs),
		oneOf("action", a, actions...),
		onlyIf(a == Skew || a == Delay, "by", f.By.Duration != 0, a),
		onlyIf(a == Loss || a == Starve, "rate", f.Rate != 0, a),
		f.checkOnCheckers(s),
	)
	switch {
	case err != nil:
		return err
	case f.At.Anchor == "" || f.Target.Kind == "":
		return errors.New("a fault needs at and target")
	case f.For != nil && f.For.Duration < 0:
		return errors.New("for cannot be negative")
	case f.Target.Keeper > s.Keepers:
		return fmt.Errorf("there is no keeper %d among %d", f.Target.Keeper, s.Keepers)
	case f.Target.Kind == Follower && s.Keepers == 1:
		return errors.New("a lone keeper has no follower")
	case f.Target.Kind == Relay && s.Relays == 0:
		return errors.New(`the target "relay" needs relays`)
	case f.Target.Kind == Relay && a != Kill && a != Pause && a != Starve && !a.Meddles():
		return fmt.Errorf("a relay takes kill, pause, starve, %s, %s or %s, not %s", DropPosts, HoldNews, ForgeNews, a)
	case f.Target.Kind != Relay && a.Meddles():
		return fmt.Errorf("%s takes only a relay", a)
	case a == Isolate && !f.OnHosts() && s.Relays > 0:
		return errors.New("a keeper cannot be isolated from relays; use partition, or no relays")
	case a.SpoilsDisk() && !f.Target.oneKeeper():
		return fmt.Errorf("%s takes one keeper, not %q", a, f.Target)
	case a == MissRemoval && (!f.Target.oneKeeper() || f.For == nil || s.Keepers < fewestToMissRemoval || s.removals() > 1):
		return fmt.Errorf("%s takes one of at least %d keepers, needs for, and can come only once", a, fewestToMissRemoval)
	case a == Skew && f.By.Duration == 0:
		return errors.New("skew needs by")
	case a == Delay:
		return within("by", f.By.Duration, time.Microsecond, maxDelay)
	case a == Loss:
		return within("rate", f.Rate, 1e-6, maxLoss)
	case a == Starve:
		return within("rate", f.Rate, minStarvedRate, maxStarvedRate)
	}
	return nil
}

// Anchor is a point in an epoch.
type Anchor string

// The anchors, in the order that an epoch passes them.
const (
	Work     Anchor = "work"
	Seal     Anchor = "seal"
	Deadline Anchor = "deadline"
	Settle   Anchor = "settle"
)

// Moment is a time in an epoch, such as "seal+300ms".
type Moment struct {
	Anchor Anchor
	Offset time.Duration
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Moment) UnmarshalText(text []byte) error {
	anchor := strings.ReplaceAll(string(text), " ", "")
	var offset Duration
	if sign := strings.IndexAny(anchor, "+-"); sign >= 0 {
		if err := offset.UnmarshalText([]byte(anchor[sign:])); err != nil {
			return fmt.Errorf("at: %w", err)
		}
		anchor = anchor[:sign]
	}
	*m = Moment{Anchor(anchor), offset.Duration}
	return oneOf("the start of at", m.Anchor, Work, Seal, Deadline, Settle)
}

// MarshalText implements encoding.TextMarshaler.
func (m Moment) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

func (m Moment) String() string {
	if m.Offset < 0 {
		return string(m.Anchor) + m.Offset.String()
	}
	return string(m.Anchor) + "+" + m.Offset.String()
}

// SinceWork returns how long after the start of the work phase a moment comes if nothing is late.
func (t Timing) SinceWork(m Moment) time.Duration {
	switch m.Anchor {
	case Seal:
		return m.Offset + t.Work.Duration
	case Deadline:
		return m.Offset + t.Work.Duration + t.Validation.Duration
	case Settle:
		return m.Offset + t.Work.Duration + t.Validation.Duration + t.Escalation.Duration
	}
	return m.Offset
}

// TargetKind says how a fault's victims are chosen.
type TargetKind string

// The kinds of target.
const (
	Leader    TargetKind = "leader"
	Follower  TargetKind = "follower"
	Majority  TargetKind = "majority"
	All       TargetKind = "all"
	OneKeeper TargetKind = "keeper"
	HostShare TargetKind = "hosts"
	Relay     TargetKind = "relay"
	Bucket    TargetKind = "bucket"
	// CheckerShare is a share of each keeper's checkers, and CheckersOf all of one keeper's.
	CheckerShare TargetKind = "checkers"
	CheckersOf   TargetKind = "checkers-of"
)

// Target names a fault's victims.
type Target struct {
	Kind    TargetKind
	Keeper  int     // OneKeeper and CheckersOf; from 1
	Percent float64 // HostShare and CheckerShare
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Target) UnmarshalText(text []byte) error {
	kind, detail, hasDetail := strings.Cut(string(text), ":")
	*t = Target{Kind: TargetKind(kind)}
	var valid bool
	switch t.Kind {
	case Leader, Follower, Majority, All, Relay, Bucket:
		valid = !hasDetail
	case OneKeeper, CheckersOf:
		t.Keeper, _ = strconv.Atoi(detail)
		valid = t.Keeper > 0
	case HostShare, CheckerShare:
		number, isPercent := strings.CutSuffix(detail, "%")
		t.Percent, _ = strconv.ParseFloat(number, 64)
		valid = isPercent && t.Percent > 0 && t.Percent <= 100
	}
	if !valid {
		return fmt.Errorf(`target must be "leader", "follower", "majority", "all", "relay", "bucket", "keeper:N", "hosts:N%%", "checkers:N%%" or "checkers-of:N", not %q`, text)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (t Target) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

func (t Target) String() string {
	switch t.Kind {
	case OneKeeper, CheckersOf:
		return fmt.Sprintf("%s:%d", t.Kind, t.Keeper)
	case HostShare, CheckerShare:
		return fmt.Sprintf("%s:%g%%", t.Kind, t.Percent)
	}
	return string(t.Kind)
}

// Share returns how many of n host processes or checkers a share takes.
func (t Target) Share(n int) int { return max(1, int(math.Round(t.Percent*float64(n)/100))) }

func (t Target) oneKeeper() bool {
	return t.Kind == Leader || t.Kind == Follower || t.Kind == OneKeeper
}
