package client

import (
	"cmp"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// leavers holds keepers that the client's roster lacks during a change: one that still votes, and one that has yet to join.
// No call is routed to them, and their signatures are not taken. Only [Client.At] reaches them.
type leavers struct{ atomic.Pointer[members] }

// noteChanging takes a keeper's word for which keepers a change concerns, unless the client has them all.
func (c *cluster) noteChanging(keepers []*pb.Keeper) {
	keepers = protocol.KeepersNotIn(keepers, c.members.Load().roster.GetKeepers())
	if protocol.CheckKeepers(keepers) != nil {
		return
	}
	c.changing.Lock()
	defer c.changing.Unlock()
	old := c.leaving.members()
	// Keepers that have come unequally far name different ones.
	if all := union(keepers, old.roster.GetKeepers()); len(all) <= protocol.MaxKeepers {
		keepers = all
	}
	next := c.membersOf(&pb.Roster{Keepers: WithRoster(c.network, &pb.Roster{Keepers: keepers}).GetKeepers()}, nil, old)
	c.leaving.Store(next)
	old.closeAllBut(next)
}

// union returns the first keepers and any further ones of the second, in order of ID.
func union(first, second []*pb.Keeper) []*pb.Keeper {
	all := slices.Concat(first, protocol.KeepersNotIn(second, first))
	slices.SortFunc(all, func(a, b *pb.Keeper) int { return cmp.Compare(a.GetId(), b.GetId()) })
	return all
}

func (l *leavers) members() *members { return cmp.Or(l.Load(), new(members)) }

// ConfirmedLeavers returns the keepers of a survey that the client's roster lacks, that have answered, and that no one keeper can have invented:
// two others name each, or the genesis or a roster that the operator has signed does. [Client.AtLeaver] reaches them.
func (c *Client) ConfirmedLeavers(survey *pb.NetworkStatus) []*pb.Keeper {
	confirmed := c.cluster.founders.Load().GetKeepers()
	var named []*pb.Keeper
	for _, report := range survey.GetKeepers() {
		own := countedBy(report.GetStatus())
		for _, k := range own {
			if slices.ContainsFunc(named, func(other *pb.Keeper) bool { return proto.Equal(k, other) }) {
				confirmed = union([]*pb.Keeper{k}, confirmed)
			}
		}
		named = append(named, own...)
		for _, roster := range []*pb.Roster{report.GetStatus().GetRoster(), report.GetStatus().GetOrdered()} {
			if protocol.CheckOrderedRoster(c.Network(), roster) == nil {
				confirmed = union(confirmed, roster.GetKeepers())
			}
		}
	}
	confirmed, reports := protocol.KeepersNotIn(confirmed, c.Keepers()), slices.Concat(survey.GetKeepers(), survey.GetLeaving())
	return slices.DeleteFunc(WithRoster(c.Network(), &pb.Roster{Keepers: confirmed}).GetKeepers(), func(k *pb.Keeper) bool {
		return !slices.ContainsFunc(reports, func(r *pb.NetworkStatus_Report) bool { return r.GetKeeper() == k.GetId() && r.GetStatus() != nil })
	})
}
