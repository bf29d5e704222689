package members

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// searchPause follows a search of the archive that failed.
const searchPause = 10 * time.Second

// errEnoughRead ends the reading of an epoch.
var errEnoughRead = errors.New("the rest is not needed")

// Leaving returns the keepers that the last roster ordered lacks, and that still vote or hold a share in force.
func (g *Group) Leaving() []*pb.Keeper {
	last, voters := g.Latest.State(), g.Replica.Status().Members
	ids := slices.Concat(setup.IDs(last.Roster.GetKeepers()), voters)
	slices.Sort(ids)
	g.mu.Lock()
	defer g.mu.Unlock()
	var counted []*pb.Keeper
	for _, id := range slices.Compact(ids) {
		if keeper := g.known[id]; keeper != nil {
			counted = append(counted, keeper)
		}
	}
	return protocol.KeepersNotIn(counted, last.Ordered().GetKeepers())
}

// findFormerKeepers looks in the archive for voters that left the roster before the checkpoint from which this keeper started.
func (g *Group) findFormerKeepers(ctx context.Context) {
	for wait := rosterInterval; wake.Sleep(ctx, wait, nil); {
		wait = wake.UntilTick(rosterInterval)
		// Until the log is applied, the entry that names a voter may be yet to come.
		if status := g.Replica.Status(); status.Applied < status.Commit || g.knowsVoters() {
			continue
		}
		for number := g.Latest.Archived(); number > 0 && ctx.Err() == nil && !g.knowsVoters(); number-- {
			if err := g.Export(number, false, g.learnFrom); err != nil && !errors.Is(err, errEnoughRead) {
				g.Logger.Warn("cannot read an epoch for the keepers that it names", "epoch", number, "reason", err)
			}
		}
		if !g.knowsVoters() {
			wait = searchPause
		}
	}
}

// learnFrom learns the keepers that an item of an export names.
func (g *Group) learnFrom(item *pb.ExportResponse) error {
	named := slices.Concat(item.GetBefore().GetRoster().GetKeepers(), item.GetBefore().GetNextRoster().GetKeepers())
	for _, command := range item.GetEntry().GetBatch().GetCommands() {
		// A proposal's newcomer may never have got its ID.
		if roster := command.GetOrder().GetRoster(); !protocol.IsProposal(roster) {
			named = append(named, roster.GetKeepers()...)
		}
	}
	named = slices.DeleteFunc(named, func(k *pb.Keeper) bool { return !slices.Contains(g.Replica.Status().Members, k.GetId()) })
	g.mu.Lock()
	g.learn(named)
	g.mu.Unlock()
	if pastEntries := item.GetEpoch() != nil; pastEntries || len(named) > 0 && g.knowsVoters() {
		return errEnoughRead
	}
	return nil
}

func (g *Group) knowsVoters() bool {
	g.UpdateAddresses()
	voters := g.Replica.Status().Members
	g.mu.Lock()
	defer g.mu.Unlock()
	return !slices.ContainsFunc(voters, func(id uint64) bool { return g.known[id] == nil })
}
