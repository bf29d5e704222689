package ledger

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The rules rise by one version at a settlement, if the operator has ordered it and enough keepers know the next ones.
// Until then every release from version 5 on keeps the same record. journal/rolling-upgrades.md has the reasons.

// Rules returns the version of the rules in force. That is 5 while an epoch of earlier ones is being closed.
func (v *View) Rules() uint32 { return v.rules() }

func (s *state) rules() uint32 { return max(s.summary.GetVersion(), protocol.Version5) }

func (s *state) hasRules6() bool { return s.rules() >= protocol.Version6 }

func (s *state) hasRules7() bool { return s.rules() >= protocol.Version7 }

// ReadyKeepers returns the keepers of the roster in force whose last word is that they know the next rules.
func (v *View) ReadyKeepers() []uint64 { return v.readiness.keepers }

// readiness is what keepers have said of the next rules. Its parts are replaced, never changed.
type readiness struct {
	// keepers lists those of the roster in force that know them, in ascending order.
	keepers []uint64
	// countedAt has the entry of each keeper's last word that counted in this epoch.
	countedAt map[uint64]uint64
}

// WantsReadiness reports whether a keeper's word would change the record.
func (v *View) WantsReadiness(word *pb.Readiness) bool {
	return !v.upgrading && v.changesReadiness(word)
}

func (s *state) changesReadiness(word *pb.Readiness) bool {
	keeper, isReady := word.GetKeeper(), word.GetVersion() > s.rules()
	// A leader could log a batch again after its keeper has gone back to the earlier release.
	isFresh := word.GetSeenIndex() >= max(s.before.GetIndex(), s.readiness.countedAt[keeper])
	return isReady != slices.Contains(s.readiness.keepers, keeper) && isFresh && s.isKeeper(keeper)
}

func (s *state) planReadiness(word *pb.Readiness) (change, error) {
	if !s.changesReadiness(word) {
		return nil, nil
	}
	return func(l *Ledger) { l.readiness = l.readiness.flipped(word.GetKeeper(), l.index) }, nil
}

func (r readiness) flipped(keeper, index uint64) readiness {
	next := readiness{slices.Clone(r.keepers), map[uint64]uint64{}}
	maps.Copy(next.countedAt, r.countedAt)
	next.countedAt[keeper] = index
	if at, listed := slices.BinarySearch(next.keepers, keeper); listed {
		next.keepers = slices.Delete(next.keepers, at, at+1)
	} else {
		next.keepers = slices.Insert(next.keepers, at, keeper)
	}
	return next
}

// listedIn returns those of some IDs that a roster has, each once and in ascending order.
func listedIn(roster *pb.Roster, ids []uint64) []uint64 {
	unlisted := func(id uint64) bool { return protocol.FindKeeper(roster.GetKeepers(), id) == nil }
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), unlisted)
}

func checkReadyKeepers(c *pb.Checkpoint) error {
	if !slices.Equal(c.GetReadyKeepers(), listedIn(c.GetRoster(), c.GetReadyKeepers())) {
		return malformed("its ready keepers must be in its roster, and in ascending order")
	}
	return nil
}

// checkUpgrade refuses a choice of rules that is too late, or for which too few keepers would be left.
func (s *state) checkUpgrade(u *pb.Upgrade) error {
	switch {
	case u == nil || u.GetVersion() == s.rules():
		return nil
	case u.GetVersion() != s.rules()+1:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "rules %d are in force, and only rules %d can follow them, not %d", s.rules(), s.rules()+1, u.GetVersion())
	}
	return s.needReadyKeepers()
}

func (s *state) needReadyKeepers() error {
	ready, needed := len(s.readiness.keepers), protocol.KeepersToActivate(len(s.roster.GetKeepers()))
	if ready < needed { // guard: enough-ready
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "rules %d need %d keepers that know them, and have %d", s.rules()+1, needed, ready)
	}
	return nil
}

// orderUpgrade carries out a choice that checkUpgrade has passed.
func (l *Ledger) orderUpgrade(u *pb.Upgrade) {
	l.summary.UpgradeEpoch = 0
	if u.GetVersion() > l.rules() {
		l.summary.UpgradeEpoch = u.GetEpoch()
	}
}

// chooseRules gives the next epoch's checkpoint its rules. An order that is not due, or lacks its keepers, stands.
func (s *state) chooseRules(next *pb.Checkpoint) {
	from := s.summary.GetUpgradeEpoch()
	if from != 0 && from <= next.GetEpoch() && s.needReadyKeepers() == nil { // guard: activate
		next.Version = s.rules() + 1
		return
	}
	next.Version, next.UpgradeEpoch, next.ReadyKeepers = s.rules(), from, s.readiness.keepers
}

// countReadyWeight notes, for each class, the weight of the hosts whose sealed claims say that they know the next rules.
func (l *Ledger) countReadyWeight() {
	ready := map[string]uint64{}
	for _, position := range l.snapshot.claimants {
		if m := l.snapshot.members[position]; m.Held().KnowsNextRules {
			ready[m.Class] += m.Weight
		}
	}
	l.summary.ReadyWeight = ready[protocol.MainClass]
	for _, c := range l.summary.GetClasses() {
		c.ReadyWeight = ready[c.GetName()]
	}
}

// CheckFields refuses a command that has a field of later rules than those in force. Its whole batch would be skipped.
func (v *View) CheckFields(cmd *pb.Command) error {
	encoded, err := proto.Marshal(cmd)
	if err != nil {
		return malformed("%v", err)
	}
	if protocol.HasLaterField(encoded, cmd.ProtoReflect().Descriptor(), v.rules()) || checkRightsUnder(v.rules(), cmd) != nil {
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "this needs later rules than %d, which the operator has not activated", v.rules())
	}
	return nil
}
