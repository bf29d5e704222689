package promise

import (
	"slices"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// rosters says whose word counts at some point of a log.
type rosters struct {
	// keepers are those of the roster in force, in rising order.
	keepers []uint64
	// next waits for a new keeper to join. generation is the highest that has been ordered.
	next       *pb.Roster
	generation uint64
}

func newRosters(log *history.Log) rosters {
	inForce, next := log.Before.GetRoster(), log.Before.GetNextRoster()
	return rosters{keeperIDs(inForce.GetKeepers()), next, max(inForce.GetGeneration(), next.GetGeneration())}
}

func keeperIDs(keepers []*pb.Keeper) (ids []uint64) {
	for _, k := range keepers {
		ids = append(ids, k.GetId())
	}
	slices.Sort(ids)
	return ids
}

func (r *rosters) isNew(keeper uint64) bool { return !slices.Contains(r.keepers, keeper) }

func (l *recount) readOrder(o *pb.Order) {
	roster := o.GetRoster()
	if roster.GetSignature() == nil || roster.GetGeneration() <= l.generation ||
		!slices.ContainsFunc(l.After.GetOrders(), func(past *pb.PastOrder) bool { return past.GetId() == o.GetId() }) {
		return
	}
	l.generation, l.next = roster.GetGeneration(), roster
	if !slices.ContainsFunc(keeperIDs(roster.GetKeepers()), l.isNew) {
		l.enforceNext()
	}
}

func (l *recount) readJoin(j *pb.Join) {
	if j.GetGeneration() == l.next.GetGeneration() && l.isNew(j.GetKeeper()) && slices.Contains(keeperIDs(l.next.GetKeepers()), j.GetKeeper()) {
		l.enforceNext()
	}
}

// enforceNext brings the next roster into force, which drops the rulings of open disputes.
func (l *recount) enforceNext() {
	l.keepers, l.next = keeperIDs(l.next.GetKeepers()), nil
	l.dropDisputes()
}
