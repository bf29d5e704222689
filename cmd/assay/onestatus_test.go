package main

import (
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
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

func TestKnownIssueOneKeeperFalsifiesWhatStatusSaysOfTheNetwork(t *testing.T) {
	sound := &pb.GetStatusResponse{Applied: 90}
	liar := &pb.GetStatusResponse{Applied: 91, Backups: []*pb.Backup{{Id: 42, Stamp: 1, Epoch: 776}}}
	out := statusText(t, surveyOf(liar, sound, sound, sound, sound, sound))
	knownbug.Want(t, strings.Contains(out, "has no backup"), "assay status shows a backup that only one keeper of six knows")
}
