package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/keeper/core"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// diskReach says where the log on a keeper's disk ends.
func diskReach(s *pb.GetStatusResponse) string {
	if s.GetDiskIndex() == 0 {
		return "empty"
	}
	reach := fmt.Sprint("entry ", s.GetDiskIndex())
	if s.GetDiskStamp() != 0 {
		reach += ", " + time.UnixMilli(s.GetDiskStamp()).UTC().Format(time.RFC3339)
	}
	return reach
}

// compareDisks orders two keepers' logs by their last leader, and then by their length.
func compareDisks(a, b *pb.GetStatusResponse) int {
	return cmp.Or(cmp.Compare(a.GetDiskTerm(), b.GetDiskTerm()), cmp.Compare(a.GetDiskIndex(), b.GetDiskIndex()))
}

// disksOf returns the statuses of the keepers that answered and have a log.
func disksOf(status *pb.NetworkStatus) (disks []*pb.GetStatusResponse) {
	for _, report := range reportsOf(status) {
		if report.GetStatus().GetDiskIndex() > 0 {
			disks = append(disks, report.GetStatus())
		}
	}
	return disks
}

// diskLag returns how much earlier than any further disk one of them was last written, at least, and a sentence that says so.
// The sentence is empty for less than a second, by which sound disks differ when their keepers stop together.
func diskLag(s *pb.GetStatusResponse, disks []*pb.GetStatusResponse) (time.Duration, string) {
	latest := s
	for _, other := range disks {
		if compareDisks(s, other) < 0 && other.GetDiskStamp() > latest.GetDiskStamp() {
			latest = other
		}
	}
	gap := time.Duration(latest.GetDiskStamp()-s.GetDiskStamp()) * time.Millisecond
	earlier := gap
	if s.GetEpoch().GetPhase() == pb.Phase_PHASE_WAITING {
		earlier -= core.IdleTick
	}
	if earlier < time.Second {
		return 0, ""
	}
	return earlier, fmt.Sprintf("keeper %d's disk ends %v before keeper %d's. Unless it stopped at least %v earlier, it is an old copy",
		s.GetKeeper(), gap.Round(time.Second), latest.GetKeeper(), earlier.Round(time.Second))
}

// diskNotes warns of disks that may be old copies, while the record waits for
// keepers that have restarted. Only the operator can know that a disk is not
// one, so it names none to vouch for.
func diskNotes(status *pb.NetworkStatus) (notes []string) {
	disks := disksOf(status)
	if status.GetReady() || !slices.ContainsFunc(disks, (*pb.GetStatusResponse).GetRecovering) {
		return nil
	}
	for _, s := range disks {
		if _, lag := diskLag(s, disks); s.GetRecovering() && lag != "" {
			notes = append(notes, "Warning: "+lag+": do not vouch for it.")
		}
	}
	if voters := len(disks[0].GetMembers()); len(disks) >= protocol.Majority(voters) && len(disks) < voters {
		notes = append(notes, "Bring another keeper back if you can. If none can return, read `assay vouch --help`: "+
			"disks that agree can all be old copies.")
	}
	return notes
}
