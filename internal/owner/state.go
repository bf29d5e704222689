package owner

import (
	"context"
	"encoding/hex"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// State says in a word how a machine stands.
type State string

// The states of a machine.
const (
	// Working had its last claim accepted, and Failed did not.
	Working State = "working"
	Failed  State = "failed"
	// Stopped has no allowance, as after it has left.
	Stopped State = "stopped"
	// Missing made no claim, though it has worked before. New has never worked.
	Missing State = "missing"
	New     State = "new"
	// Banned has a ban, or its owner has.
	Banned State = "banned"
)

// States lists them.
var States = []State{Working, Failed, Stopped, Missing, New, Banned}

// Machine is an account, and how it fared in the last settled epoch.
type Machine struct {
	Account *pb.Account
	State   State
	// Score is that of its claim, accepted or not.
	Score, Reward uint64
}

// WithHealth returns the last settled epoch, or 0, and how each machine fared in it.
func WithHealth(ctx context.Context, c *client.Client, owner *pb.Account, machines []*pb.Account) (epoch uint64, _ []Machine, _ error) {
	open, err := c.GetEpoch(ctx, new(pb.GetEpochRequest))
	if err != nil {
		return 0, nil, err
	}
	epoch, all := open.GetEpoch().GetNumber()-1, make([]Machine, len(machines))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookUpsAtOnce)
	for i, machine := range machines {
		group.Go(func() error {
			record, err := recordOf(ctx, c, machine, epoch)
			all[i] = Machine{machine, stateOf(owner, machine, record), record.GetClaim().GetScore(), record.GetPayout().GetReward()}
			return err
		})
	}
	return epoch, all, group.Wait()
}

// recordOf returns nil if the machine had no part in the epoch.
func recordOf(ctx context.Context, c *client.Client, machine *pb.Account, epoch uint64) (*pb.HostRecord, error) {
	if epoch == 0 {
		return nil, nil
	}
	answer, err := c.GetHost(ctx, &pb.GetHostRequest{Epoch: epoch, Host: hex.EncodeToString(machine.GetKey())})
	if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
		return nil, nil
	}
	return answer.GetHost(), err
}

func stateOf(owner, machine *pb.Account, last *pb.HostRecord) State {
	switch claim := last.GetClaim(); {
	case protocol.BanOf(machine, owner) != nil:
		return Banned
	case claim != nil && !protocol.ClaimAccepted(claim) || last.GetPayout().GetBurnt() > 0:
		return Failed
	case machine.GetAllowance() == 0:
		return Stopped
	case claim != nil:
		return Working
	case machine.GetWeightedEpoch() == 0:
		return New
	}
	return Missing
}
