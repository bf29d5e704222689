package protocol

import (
	"cmp"
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// One version number covers both the rules and the formats that store what they decide.
const (
	// Versions 1 to 4 are only read and replayed.
	Version1 = 1
	Version2 = 2
	Version3 = 3
	Version4 = 4
	Version5 = 5
	Version6 = 6
	Version7 = 7
	// Version is the newest that this program knows. A network runs under it once it is founded by this program, or
	// its operator has activated it. So what is written or sent depends on the rules in force, and never on this.
	Version = Version7 // guard: newest-rules
	// NetworkFileVersion is the last version that changed the network file. New ones have it, so that hosts need no upgrade for nothing.
	NetworkFileVersion = Version4
	// HostRules is what a host must do under rules 3 to 5, and the oldest that this program can. HostRulesUnder has later ones.
	HostRules = Version3
	// ModuleRules is the first version whose programs give a module's right outputs. Earlier ones could be wrong
	// alike on every machine, so under a module neither kind may judge the other.
	ModuleRules = Version4
)

// OutdatedHost is a keeper's answer to a host that does not know some rules, and must.
func OutdatedHost(rules uint32) error {
	return pb.Refuse(pb.Reason_REASON_OUTDATED,
		"this network follows rules %d, and this host's program does not: upgrade assay, and start it again on the same folder", rules)
}

// ErrOutdatedHost is the answer to a host of version 1 or 2.
var ErrOutdatedHost = OutdatedHost(HostRules)

// ErrUnknownVersion is what CheckVersion's errors match.
var ErrUnknownVersion = fmt.Errorf("this program reads versions %d to %d", Version1, Version)

// CheckVersion refuses stored data that this program cannot read. what names the data.
func CheckVersion(what string, version uint32) error {
	if version < Version1 || version > Version {
		return fmt.Errorf("%s has format version %d, and %w", what, version, ErrUnknownVersion)
	}
	return nil
}

// RulesOf returns the version of the rules that an epoch runs and settles under.
func RulesOf(e *pb.Epoch) uint32 { return cmp.Or(e.GetVersion(), HostRulesOf(e)) }

// FormatOf returns the version of an epoch's export. That of an epoch which was closed out has batches of the next rules.
func FormatOf(e *pb.Epoch) uint32 {
	if e.GetClosedOutAt() != 0 {
		return RulesOf(e) + 1
	}
	return RulesOf(e)
}

// HostRulesOf returns the version of the rules that hosts must follow in an epoch.
func HostRulesOf(e *pb.Epoch) uint32 { return cmp.Or(e.GetRules(), Version1) }

// NeededRules returns the oldest rules whose hosts can work under some settings, and the setting that asks for them.
func NeededRules(p *pb.Params) (rules uint32, setting string) {
	// A program that hashes the settings without one of these would claim, and then reject the seal.
	switch {
	case p.GetSurprise():
		return Version5, "surprise"
	case p.GetRewardPool()|p.GetPoolResets() != 0:
		return Version5, "reward pool"
	case p.GetSmallBelow() != 0:
		return Version5, "setting small-below"
	case puzzle.IsModule(p.GetPuzzle()):
		return ModuleRules, "module"
	}
	return HostRules, "puzzle"
}

// Layout returns the form of the trees and openings of an epoch's claims.
func Layout(e *pb.Epoch) puzzle.Layout {
	if e.GetWideOpenings() || RulesOf(e) < Version3 {
		return puzzle.Wide
	}
	return puzzle.Compact
}
