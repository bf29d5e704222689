package operator_test

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// rosterIn has a keeper for each letter, which names its site. A dash is no site.
func rosterIn(sites string) operator.Bearing {
	b := operator.Bearing{Relays: &pb.RelayList{Sites: new(pb.Sites)}, Rules: protocol.Version7}
	for i, site := range sites {
		id := uint64(i + 1)
		b.Keepers = append(b.Keepers, id)
		if site != '-' {
			b.Relays.Sites.Sites = append(b.Relays.Sites.Sites, &pb.Site{Name: string(site), Keepers: []uint64{id}})
		}
	}
	return b
}

func TestEachRosterIsToldWhatItBears(t *testing.T) {
	const safe, forks = "One that lies cannot fork the record.", "One that lies can fork the record."
	const grow = "\nSix keepers, two in each of three sites, bear a lost site and a liar: "
	for sites, want := range map[string]string{
		"-":       "One keeper bears no fault but a restart." + grow + "add 5 with `assay keepers add`.",
		"ab":      `Of 2 keepers, 0 may be down. The loss of site "a" would stop the record. ` + safe + grow + "add 4 with `assay keepers add`.",
		"abc":     "Of 3 keepers, 1 may be down. Any one site may be lost. " + forks + grow + "add 3 with `assay keepers add`.",
		"abcc":    `Of 4 keepers, 1 may be down. The loss of site "c" would stop the record. ` + safe + grow + "add 2 with `assay keepers add`.",
		"aabbc":   "Of 5 keepers, 2 may be down. Any one site may be lost. " + forks + grow + "add 1 with `assay keepers add`.",
		"aabbcc":  "Of 6 keepers, 2 may be down. Any one site may be lost. " + safe,
		"------":  "Of 6 keepers, 2 may be down. Their sites are not stated. " + safe + "\nState each keeper's site with `assay sites set`.",
		"aabbc-":  "Of 6 keepers, 2 may be down. Keepers [6] have no stated site. " + safe + "\nState each keeper's site with `assay sites set`.",
		"aabbbc":  `Of 6 keepers, 2 may be down. The loss of site "b" would stop the record. ` + safe + "\nGive no site more than 2: move one with `assay keepers replace`.",
		"aaabbcc": "Of 7 keepers, 3 may be down. Any one site may be lost. " + forks + "\nAn even number bears a liar: see `assay keepers remove`.",
	} {
		if got := rosterIn(sites).String(); got != want {
			t.Errorf("%s:\n%s\nwant:\n%s", sites, got, want)
		}
	}
	onRaft := rosterIn("aabbcc")
	onRaft.Rules = protocol.Version6
	if got := onRaft.String(); !strings.Contains(got, forks) || !strings.Contains(got, "assay upgrade activate") {
		t.Errorf("under rules 6: %s", got)
	}
}

func TestASiteThatHasEveryRelayMayNotBeLost(t *testing.T) {
	const anySite, cutsOff = "Any one site may be lost.", `The loss of site "b" would cut off every host`
	for relays, want := range map[string]string{"": anySite, "b": cutsOff, "bb": cutsOff, "ab": anySite, "b-": "Relays [2] have no stated site."} {
		b := rosterIn("aabbcc")
		for i, site := range relays {
			id := uint64(i + 1)
			b.Relays.Relays = append(b.Relays.Relays, &pb.Relay{Id: id})
			if site != '-' {
				b.Relays.Sites.Sites = append(b.Relays.Sites.Sites, &pb.Site{Name: string(site), Relays: []uint64{id}})
			}
		}
		if got := b.String(); !strings.Contains(got, want) || want != anySite && strings.Contains(got, anySite) {
			t.Errorf("with relays in %q: %s", relays, got)
		}
	}
}

func TestAGrownRosterBearsALiarOnceFiveOfSixHaveFollowed(t *testing.T) {
	five, six := []uint64{1, 2, 3, 4, 5}, []uint64{1, 2, 3, 4, 5, 6}
	survey := func(generation uint64, followers int) *pb.NetworkStatus {
		status := new(pb.NetworkStatus)
		for i, id := range six {
			s := &pb.GetStatusResponse{Roster: &pb.Roster{Generation: generation}, Epoch: &pb.Epoch{Version: protocol.Version7}, Members: six}
			switch {
			case i < followers:
				s.DiskIndex, s.Applied = 9, 9
			case id != 6: // the newcomer's disk is empty
				s.DiskIndex, s.Applied, s.Members = 8, 8, five
			}
			status.Keepers = append(status.Keepers, &pb.NetworkStatus_Report{Keeper: id, Status: s})
		}
		return status
	}
	for followers, want := range map[int]string{0: "can fork", 1: "can fork", 2: "provided that 5", 4: "provided that 5", 5: "cannot fork the record.", 6: "cannot fork the record."} {
		if got, known := operator.BearingOf(survey(2, followers), nil); !known || !strings.Contains(got.String(), want) {
			t.Errorf("with %d followers: %v", followers, got)
		}
	}
	if founders, _ := operator.BearingOf(survey(1, 4), nil); founders.Unconfirmed {
		t.Error("the first roster is doubted")
	}
	if _, known := operator.BearingOf(new(pb.NetworkStatus), nil); known {
		t.Error("a roster is described though no keeper answered")
	}
}
