package main

import (
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// surveyOf returns the survey in which keepers 1, 2 and so on have given some statuses.
func surveyOf(statuses ...*pb.GetStatusResponse) *pb.NetworkStatus {
	survey := &pb.NetworkStatus{Ready: true}
	for i, s := range statuses {
		survey.Keepers = append(survey.Keepers, &pb.NetworkStatus_Report{Keeper: uint64(i + 1), Status: s})
	}
	return survey
}

func TestOneKeeperHidesNoEpochOrOrderFromABackup(t *testing.T) {
	sound := &pb.GetStatusResponse{Applied: 90, BookedIndex: 80, Epoch: &pb.Epoch{Number: 5}}
	for name, other := range map[string]*pb.GetStatusResponse{
		"lies":    {Applied: 1 << 40, Epoch: &pb.Epoch{Number: 1}},
		"lags":    {Applied: 20, BookedIndex: 10, Epoch: &pb.Epoch{Number: 2}},
		"is down": nil,
	} {
		if got := witnessOf(surveyOf(other, sound)); got.GetEpoch().GetNumber() != 5 || got.GetBookedIndex() != 80 {
			t.Errorf("beside a keeper that %s, a backup must reach %v", name, got)
		}
	}
}

func TestOneKeeperHidesNoOldDisk(t *testing.T) {
	const now = 1_800_000_000_000
	old := &pb.GetStatusResponse{Keeper: 2, DiskTerm: 1, DiskIndex: 7, DiskStamp: now - time.Minute.Milliseconds()}
	sound := &pb.GetStatusResponse{Keeper: 3, DiskTerm: 1, DiskIndex: 9, DiskStamp: now}
	liar := &pb.GetStatusResponse{Keeper: 1, DiskTerm: 1 << 50, DiskIndex: 9, DiskStamp: 1}
	disks := []*pb.GetStatusResponse{liar, old, sound}
	if gap, said := diskLag(old, disks); gap != time.Minute || !strings.Contains(said, "before keeper 3's") {
		t.Errorf("the old disk lags by %v: %s", gap, said)
	}
	if gap, said := diskLag(sound, disks); gap != 0 {
		t.Errorf("the sound disk lags by %v: %s", gap, said)
	}
}

func TestTwoHistoriesHaveTheExitCodeOfAFailedCheck(t *testing.T) {
	alone := &pb.GetStatusResponse{Keeper: 1, Ready: true, Members: []uint64{1}, DiskIndex: 9, Roster: &pb.Roster{Generation: 1}}
	later := &pb.GetStatusResponse{Keeper: 2, Ready: true, Members: []uint64{1, 2, 3}, DiskIndex: 9, Roster: &pb.Roster{Generation: 3}}
	if code := exitCode(checkOneHistory(surveyOf(alone, later))); code != exitBadAnswer {
		t.Errorf("it exits with %d", code)
	}
}

// statusAt returns what a sound keeper of five says at an entry.
func statusAt(applied, epoch uint64, claims uint32) *pb.GetStatusResponse {
	return &pb.GetStatusResponse{
		Applied: applied, DiskIndex: applied, BookedIndex: applied, Now: int64(applied) * 1000, Members: []uint64{1, 2, 3, 4, 5},
		Epoch:   &pb.Epoch{Version: 7, Number: epoch, Counts: &pb.Counts{Claims: claims}},
		Backups: []*pb.Backup{{Id: 7, Keeper: 2, Epoch: epoch - 1, Index: applied, Stamp: int64(applied) * 1000}},
	}
}

func TestOneKeeperFalsifiesNothingThatStatusSaysOfTheNetwork(t *testing.T) {
	lie := func(from *pb.GetStatusResponse, edit func(*pb.GetStatusResponse)) *pb.GetStatusResponse {
		from.Applied = 1 << 40
		edit(from)
		return from
	}
	empty := &pb.GetStatusResponse{Recovering: true, Epoch: &pb.Epoch{Number: 1}}
	for name, other := range map[string]*pb.GetStatusResponse{
		"invents a backup": lie(statusAt(90, 5, 40), func(s *pb.GetStatusResponse) { s.Backups[0].Id = 42 }),
		"hides the backup": lie(statusAt(90, 5, 40), func(s *pb.GetStatusResponse) { s.Backups = nil }),
		"invents an epoch": lie(statusAt(90, 777, 40), func(*pb.GetStatusResponse) {}),
		"adds claims":      lie(statusAt(90, 5, 999), func(*pb.GetStatusResponse) {}),
		"hides claims":     lie(statusAt(90, 5, 0), func(*pb.GetStatusResponse) {}),
		"echoes a laggard": lie(statusAt(20, 2, 3), func(*pb.GetStatusResponse) {}),
		"adds a voter":     lie(statusAt(90, 5, 40), func(s *pb.GetStatusResponse) { s.Members = append(s.Members, 6) }),
		"adds time":        lie(statusAt(90, 5, 40), func(s *pb.GetStatusResponse) { s.Now, s.BookedIndex = 1<<50, 1<<50 }),
		"lags":             statusAt(20, 2, 3),
		"is empty":         empty,
		"is down":          nil,
	} {
		survey := surveyOf(other, statusAt(20, 2, 3), statusAt(90, 5, 40), statusAt(90, 5, 40), empty)
		// A leaver that the keeper has invented says the same.
		survey.Leaving = []*pb.NetworkStatus_Report{{Keeper: 9, Status: other}}
		agreed, _ := client.Agreed(survey)
		survey.Epoch, survey.Now = agreed.GetEpoch(), agreed.GetNow()
		out := statusText(t, survey)
		for _, want := range []string{"Epoch 5:", "40 claims", "Of 5 keepers", "Backup 7, fed by keeper 2, has 4 settled epochs and the log until 0s ago.\n"} {
			if !strings.Contains(out, want) || strings.Contains(out, "alone") {
				t.Fatalf("beside a keeper that %s, assay status lacks %q:\n%s", name, want, out)
			}
		}
	}
}

func TestStatusSaysWhenItHasOnlyOneKeepersWord(t *testing.T) {
	empty := &pb.GetStatusResponse{Recovering: true, Epoch: &pb.Epoch{Number: 1}}
	for name, c := range map[string]struct {
		survey *pb.NetworkStatus
		lone   uint64
	}{
		"a network of one":          {surveyOf(statusAt(90, 5, 40)), 0},
		"two, a few entries apart":  {surveyOf(statusAt(90, 5, 40), statusAt(93, 5, 45), nil), 0},
		"two, an epoch apart":       {surveyOf(statusAt(20, 2, 3), statusAt(90, 5, 40), nil), 2},
		"one, and two that are out": {surveyOf(nil, statusAt(90, 5, 40), nil), 2},
		"one, and two empty disks":  {surveyOf(empty, empty, statusAt(90, 5, 40)), 3},
	} {
		agreed, lone := client.Agreed(c.survey)
		if out := statusText(t, c.survey); agreed.GetEpoch().GetNumber() != 5 || lone != c.lone || strings.Contains(out, "alone") != (lone != 0) {
			t.Errorf("with %s, keeper %d alone gives %v, and assay status says:\n%s", name, lone, agreed, out)
		}
	}
}
