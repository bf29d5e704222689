package client

import (
	"cmp"
	"slices"

	"kestrelgrid.example/assay/internal/wire/agree"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Agreed returns the latest that two keepers of a survey say of the record: its epoch, time, backups, booked index and
// members, and its roster's keepers. Where no two agree, it has the word of the one that has applied most, and lone names that
// keeper. Otherwise lone is 0, as it is for a network of one. The status is nil if no keeper has answered.
func Agreed(survey *pb.NetworkStatus) (status *pb.GetStatusResponse, lone uint64) {
	all := byProgress(slices.Concat(survey.GetKeepers(), survey.GetLeaving()))
	if len(all) == 0 {
		return nil, 0
	}
	// One keeper can invent a leaver, and answer for it. An empty disk only repeats the genesis.
	witnesses := slices.DeleteFunc(byProgress(survey.GetKeepers()), func(r *pb.NetworkStatus_Report) bool {
		return r.GetStatus().GetRecovering() && r.GetStatus().GetDiskIndex() == 0
	})
	// Each part is compared by itself, since a keeper does not read them all at one entry.
	confirmed := func(part partOfStatus) *pb.GetStatusResponse {
		if shared := latestShared(witnesses, part); shared != nil {
			return shared
		}
		if len(survey.GetKeepers())+len(survey.GetLeaving()) > 1 {
			lone = all[0].GetKeeper()
		}
		return all[0].GetStatus()
	}
	epoch, backups, voters := confirmed(epochOf), confirmed(backupsOf), confirmed(votersOf)
	status = &pb.GetStatusResponse{
		Epoch: epoch.GetEpoch(), Backups: backups.GetBackups(), Members: voters.GetMembers(), Roster: votersOf(voters).GetRoster(),
		Now: all[0].GetStatus().GetNow(), BookedIndex: all[0].GetStatus().GetBookedIndex(),
	}
	if lone == 0 && len(witnesses) > 1 {
		status.Now = secondHighest(witnesses, (*pb.GetStatusResponse).GetNow)
		status.BookedIndex = secondHighest(witnesses, (*pb.GetStatusResponse).GetBookedIndex)
	}
	return status, lone
}

type partOfStatus func(*pb.GetStatusResponse) *pb.GetStatusResponse

func epochOf(s *pb.GetStatusResponse) *pb.GetStatusResponse {
	return &pb.GetStatusResponse{Epoch: s.GetEpoch()}
}

func backupsOf(s *pb.GetStatusResponse) *pb.GetStatusResponse {
	return &pb.GetStatusResponse{Backups: s.GetBackups()}
}

func votersOf(s *pb.GetStatusResponse) *pb.GetStatusResponse {
	return &pb.GetStatusResponse{Members: s.GetMembers(), Roster: &pb.Roster{Keepers: s.GetRoster().GetKeepers()}}
}

// byProgress returns the reports that have a status, from the keeper that says it has applied most.
func byProgress(reports []*pb.NetworkStatus_Report) []*pb.NetworkStatus_Report {
	answered := slices.DeleteFunc(slices.Clone(reports), func(r *pb.NetworkStatus_Report) bool { return r.GetStatus() == nil })
	slices.SortStableFunc(answered, func(a, b *pb.NetworkStatus_Report) int {
		return cmp.Compare(b.GetStatus().GetApplied(), a.GetStatus().GetApplied())
	})
	return answered
}

// latestShared returns the first part that a second keeper repeats, or nil. So a liar that echoes a laggard hides no later one.
func latestShared(inOrder []*pb.NetworkStatus_Report, part partOfStatus) *pb.GetStatusResponse {
	var keepers []*pb.Keeper
	var digests []string
	alike := map[string][]*agree.Word[*pb.GetStatusResponse]{}
	for _, r := range inOrder {
		word := agree.Said(r.GetKeeper(), part(r.GetStatus()), nil)
		keepers = append(keepers, &pb.Keeper{Id: r.GetKeeper()})
		if len(alike[word.Digest()]) == 1 {
			digests = append(digests, word.Digest())
		}
		alike[word.Digest()] = append(alike[word.Digest()], word)
	}
	for _, digest := range digests {
		if shared, found, _ := agree.Among(alike[digest], keepers, secondOpinion); found {
			return shared.Answer()
		}
	}
	return nil
}

func secondHighest[N cmp.Ordered](reports []*pb.NetworkStatus_Report, number func(*pb.GetStatusResponse) N) N {
	var numbers []N
	for _, r := range reports {
		numbers = append(numbers, number(r.GetStatus()))
	}
	slices.Sort(numbers)
	return numbers[len(numbers)-2]
}
