package rules2

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// upgrade moves a ledger from rules 1 to rules 2, in whatever phase it is. The
// log itself says when, so every keeper and every audit does so at the same entry.
func (l *Ledger) upgrade(stamp int64) {
	e := l.epoch
	l.rules = protocol.Version2
	e.summary.Rules, e.summary.UpgradedAt = l.rules, stamp
	if e.Phase() >= pb.Phase_PHASE_WORK {
		e.placeInPeriod()
	}
	if e.Phase() == pb.Phase_PHASE_WORK {
		l.publishSealTime()
	}
	// Hosts cannot vote until they too are upgraded.
	e.summary.DutiesExcused = e.summary.GetDutiesExcused() || e.Phase() >= pb.Phase_PHASE_SEALED
	// An unopened fake now loses only its fee.
	l.nextParams = proto.CloneOf(l.nextParams)
	l.nextParams.Fee = max(l.nextParams.GetFee(), protocol.DefaultFee(l.nextParams))
	l.revise()
}

// needsRules2 reports whether a command uses anything that rules 1 lack.
func needsRules2(cmd *pb.Command) bool {
	o := cmd.GetOrder()
	return cmd.GetGoodbye() != nil || len(cmd.GetBallot().GetBriefsHash()) > 0 ||
		o.GetAtOnce() || len(o.GetReplacesParams()) > 0 || o.GetParams().GetPeriodMs() != 0 ||
		len(o.GetRoster().GetSignature()) > 0
}

// needsRules3 reports whether a command uses anything that came after rules 2.
func needsRules3(cmd *pb.Command) bool {
	return len(cmd.GetBallot().GetVotes())+len(cmd.GetOpening().GetProofDigest())+len(cmd.GetRuling().GetClean()) > 0
}

// HoldsRules2State reports whether a checkpoint has fields that the hash of version 1 does not cover.
func HoldsRules2State(c *pb.Checkpoint) bool {
	return c.GetDueAt() != 0 || c.GetTableOrigin() != nil ||
		slices.ContainsFunc(c.GetAccounts(), func(a *pb.Account) bool { return a.GetUnpaid() > 0 })
}
