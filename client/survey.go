package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Survey asks every keeper for its status at once, giving each the timeout to answer, and asks again if one of them knows a
// newer roster. It reports on the keepers of the last roster that was ordered, and then on those that are leaving.
// Its epoch and time are those of [Agreed].
func (c *Client) Survey(ctx context.Context, timeout time.Duration) *pb.NetworkStatus {
	inForce := c.Keepers()
	reports := report(ctx, inForce, timeout, c.Via)
	if !slices.EqualFunc(inForce, c.Keepers(), func(a, b *pb.Keeper) bool { return a.GetId() == b.GetId() && a.GetAddress() == b.GetAddress() }) {
		return c.Survey(ctx, timeout)
	}
	// reportOn asks only those that have not been asked.
	reportOn := func(keepers []*pb.Keeper) []*pb.NetworkStatus_Report {
		c.cluster.noteChanging(keepers)
		all := slices.Concat(reports, report(ctx, protocol.KeepersNotIn(keepers, inForce), timeout, c.At))
		return slices.DeleteFunc(all, func(r *pb.NetworkStatus_Report) bool { return protocol.FindKeeper(keepers, r.GetKeeper()) == nil })
	}
	keepers := c.orderedKeepers(reports)
	status := &pb.NetworkStatus{Name: c.Network().GetName(), Keepers: reportOn(keepers)}
	var furthest *pb.GetStatusResponse
	for _, report := range slices.Concat(reports, status.GetKeepers()) {
		status.Ready = status.GetReady() || Serves(report.GetStatus())
		if furthest == nil || report.GetStatus().GetApplied() > furthest.GetApplied() {
			furthest = report.GetStatus()
		}
	}
	counted := countedBy(furthest)
	if !status.GetReady() {
		// Without a quorum, each waits for the keepers that its own disk names.
		for _, report := range status.GetKeepers() {
			counted = union(counted, countedBy(report.GetStatus()))
		}
	}
	status.Leaving = reportOn(protocol.KeepersNotIn(union(counted, inForce), keepers))
	agreed, _ := Agreed(status)
	status.Epoch, status.Now = agreed.GetEpoch(), agreed.GetNow()
	return status
}

// orderedKeepers returns those of the latest roster in some reports that the operator has signed, or else the client's.
func (c *Client) orderedKeepers(reports []*pb.NetworkStatus_Report) []*pb.Keeper {
	latest := c.cluster.members.Load().roster
	for _, r := range reports {
		ordered := cmp.Or(r.GetStatus().GetOrdered(), r.GetStatus().GetRoster())
		isLater := protocol.LaterRoster(ordered, latest) && protocol.Extends(ordered.GetSuccessions(), c.Successions())
		if isLater && protocol.CheckOrderedRoster(c.Network(), ordered) == nil {
			latest = ordered
		}
	}
	return WithRoster(c.Network(), latest).GetKeepers()
}

// countedBy returns the keepers that count for one keeper. After a restart it may not have applied the order by which one is leaving.
func countedBy(s *pb.GetStatusResponse) []*pb.Keeper {
	voters := slices.DeleteFunc(slices.Clone(s.GetRoster().GetKeepers()), func(k *pb.Keeper) bool {
		return s.GetDiskIndex() == 0 || !slices.Contains(s.GetMembers(), k.GetId())
	})
	return union(s.GetLeaving(), voters)
}

// report asks some keepers for their statuses at once.
func report(ctx context.Context, keepers []*pb.Keeper, timeout time.Duration, reach func(keeper uint64) *Client) (reports []*pb.NetworkStatus_Report) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, k := range keepers {
		r := &pb.NetworkStatus_Report{Keeper: k.GetId(), Address: k.GetAddress()}
		reports = append(reports, r)
		asking.Go(func() {
			switch status, err := reach(k.GetId()).GetStatus(ctx, new(pb.GetStatusRequest)); {
			case errors.Is(err, context.DeadlineExceeded):
				r.Error = fmt.Sprintf("keeper %d at %s gave no answer in %v", k.GetId(), k.GetAddress(), timeout)
			case err != nil:
				r.Error = err.Error()
			case status.GetKeeper() != k.GetId(): // or what it says of itself would be held against another
				r.Error = fmt.Sprintf("keeper %d at %s calls itself keeper %d", k.GetId(), k.GetAddress(), status.GetKeeper())
			default:
				r.Status = status
			}
		})
	}
	asking.Wait()
	return reports
}

// Serves reports whether a keeper or relay takes calls, by its own status. A keeper does so before it is ready.
func Serves(s *pb.GetStatusResponse) bool { return s.GetReady() || s.GetFetchingProofs() }

// KeeperState names the part that a keeper plays, by its own status.
func KeeperState(s *pb.GetStatusResponse) string {
	switch {
	case s.GetRecovering():
		return "recovering"
	case s.GetFetchingProofs() && s.GetEpochsToCopy() > 0:
		return "copying"
	case s.GetFetchingProofs():
		return "fetching proofs"
	case !s.GetReady() && s.GetRemoved():
		return "removed"
	case !s.GetReady() && s.GetLeader() != 0 && s.GetApplied() < s.GetCommit():
		return "catching up"
	case !s.GetReady() && s.GetLeader() != 0:
		return "stalled"
	case !s.GetReady():
		return "no quorum"
	case !s.GetHoldsShare():
		return "no seed share"
	case s.GetLeader() == s.GetKeeper():
		return "leader"
	}
	return "follower"
}
