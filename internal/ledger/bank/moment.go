package bank

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Moment is what the bank's rules need to know of the ledger at one entry.
type Moment struct {
	// Network is the network's ID, and FirstOperator the operator's key in the network file.
	Network, FirstOperator []byte
	Index                  uint64
	Now                    int64
	// Epoch is the open one, and Before the checkpoint that it started from.
	Epoch    *pb.Epoch
	Before   *pb.Checkpoint
	Roster   *pb.Roster
	InShadow bool
}

func (m *Moment) number() uint64 { return m.Epoch.GetNumber() }

func (m *Moment) params() *pb.Params { return m.Epoch.GetParams() }

func (m *Moment) rules() uint32 { return max(m.Epoch.GetVersion(), protocol.Version5) }

func (m *Moment) hasRules6() bool { return m.rules() >= protocol.Version6 }

func (m *Moment) hasRules7() bool { return m.rules() >= protocol.Version7 }

// hasCome reports whether record time has reached a time. 0 stands for never.
func (m *Moment) hasCome(at int64) bool { return at != 0 && m.Now >= at }

func (m *Moment) needEpoch(number uint64) error { return NeedEpoch(m.Epoch, number) }

// NeedEpoch refuses a command for any epoch but the open one.
func NeedEpoch(open *pb.Epoch, number uint64) error {
	switch {
	case number < open.GetNumber():
		return pb.Refuse(pb.Reason_REASON_TOO_LATE, "epoch %d is settled; the open epoch is %d", number, open.GetNumber())
	case number > open.GetNumber():
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "epoch %d has not begun; the open epoch is %d", number, open.GetNumber())
	}
	return nil
}
