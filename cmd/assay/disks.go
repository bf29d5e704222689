package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// diskReach says where the log on a keeper's disk ends.
func diskReach(s *pb.GetStatusResponse) string {
	if s.GetDiskIndex() == 0 {
		return "empty"
	}
	reach := fmt.Sprintf("entry %d of term %d", s.GetDiskIndex(), s.GetDiskTerm())
	if s.GetDiskStamp() != 0 {
		reach += ", " + time.UnixMilli(s.GetDiskStamp()).UTC().Format(time.RFC3339)
	}
	return reach
}

// compareDisks orders two keepers' logs as an election does.
func compareDisks(a, b *pb.GetStatusResponse) int {
	return cmp.Or(cmp.Compare(a.GetDiskTerm(), b.GetDiskTerm()), cmp.Compare(a.GetDiskIndex(), b.GetDiskIndex()))
}

// diskNotes warns of disks that may be old copies, while the record waits for
// keepers that have restarted. Only the operator can know that a disk is not
// one, so it names none to vouch for.
func diskNotes(status *pb.NetworkStatus) (notes []string) {
	var disks []*pb.GetStatusResponse
	for _, report := range status.GetKeepers() {
		if report.GetStatus().GetDiskIndex() > 0 {
			disks = append(disks, report.GetStatus())
		}
	}
	if status.GetReady() || !slices.ContainsFunc(disks, (*pb.GetStatusResponse).GetRecovering) {
		return nil
	}
	furthest := slices.MaxFunc(disks, compareDisks)
	for _, s := range disks {
		if s.GetRecovering() && compareDisks(s, furthest) < 0 {
			gap := time.Duration(max(furthest.GetDiskStamp()-s.GetDiskStamp(), 0)) * time.Millisecond
			notes = append(notes, fmt.Sprintf("Warning: keeper %d's disk ends %v before keeper %d's. "+
				"Unless it stopped that much earlier, it is an old copy: do not vouch for it.",
				s.GetKeeper(), gap, furthest.GetKeeper()))
		}
	}
	if len(disks) >= protocol.Majority(len(status.GetKeepers())) && len(disks) < len(status.GetKeepers()) {
		notes = append(notes, "Bring another keeper back if you can. If none can return, read `assay vouch --help`: "+
			"disks that agree can all be old copies.")
	}
	return notes
}
