package explorer

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestTheBooksArePlottedAndHostsRanked(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.expect("/books", http.StatusOK, "No epoch is settled yet")
	s.expect("/ranking", http.StatusNotFound, "Not sealed yet")
	s.Play()
	s.addHost(markup)
	s.Play()
	books, err := s.Client.Books(t.Context(), 2)
	s.must(books, err)
	held, rewarded := number(protocol.AllHeld(books.GetTotals())), number(books.GetTotals().GetRewarded())
	s.expect("/books", http.StatusOK, "Epochs 1 to 2", "5,000,000,000,000 "+rewarded, held,
		"Epoch 1: 1,024 Epoch 2: 1,280", "Epoch 1: 25%", "Fewest hosts with over half the weight last 3")
	s.expect("/books?last=1", http.StatusOK, "Epoch 2 until", " 1,000,000,000,000 ", held)
	s.expect("/books?from=1&to=1", http.StatusOK, "Rewards an epoch last 10,240")
	s.expect("/books?class=gpu", http.StatusNotFound, "has a class gpu")
	s.expect("/books?class=GPU", http.StatusBadRequest)
	s.expect("/books?from=3", http.StatusNotFound)
	s.expect("/books?last=0", http.StatusBadRequest)

	s.expect("/ranking", http.StatusOK, "Ranking of epoch 2", "host-3 1 of 5", markup+" 5 of 5")
	s.expect("/ranking?q=onerror", http.StatusOK, "5 of 5", "1 to 1 of 1")
	s.expect("/ranking?q="+label("", s.Hosts[2].Public()), http.StatusOK, "host-2 1 of 5", "1 to 1 of 1")
	s.expect("/epochs/2/ranking?by=weight", http.StatusOK, "host-0 1 of 4 25%")
	s.expect("/epochs/2/ranking?by=burnt", http.StatusOK, "No host has a burnt bond")
	s.expect("/epochs/2/ranking?by=luck", http.StatusBadRequest)
}

func TestTheBooksPlotTheTimesThatEachEpochsOwnPageGives(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Hosts: 12})
	s.playTroubled(12)
	s.RunTo(3, pb.Phase_PHASE_WORK)
	s.expect("/epochs/1", http.StatusOK, "Time to verdict")
	own := regexp.MustCompile(`Time to verdict median (.+?) · 99% (.+?) ·`).FindStringSubmatch(textOf(s.fetch("/epochs/1")))
	if own == nil || own[1] == own[2] {
		t.Fatalf("the epoch's page gives the times %q", own)
	}
	s.expect("/books?to=1", http.StatusOK, "Time to verdict, median last "+own[1], "Time to verdict, 99% last "+own[2])
	s.expect("/books?to=2", http.StatusOK, "Time to verdict, 99% last not timed", "Epoch 1 "+own[2]+" Epoch 2 not timed")
}

func TestAPlotCoversItsEpochsWithFewColumns(t *testing.T) {
	for _, span := range [][2]uint64{{1, 1}, {1, 48}, {1, 49}, {2, 97}, {17_000, 17_520}, {1, 17_520}} {
		first, last := span[0], span[1]
		ends := columnEnds(first, last, (last-first)/trendColumns+1)
		rising := slices.IsSorted(ends) && len(slices.Compact(slices.Clone(ends))) == len(ends)
		if !rising || ends[0] != first-1 || ends[len(ends)-1] != last || len(ends) > trendColumns+2 {
			t.Errorf("epochs %d to %d have columns that end at %v", first, last, ends)
		}
	}
	after := func(epoch, rewarded uint64) *pb.Figures {
		return &pb.Figures{Books: &pb.Books{Epoch: epoch, Totals: &pb.Totals{Rewarded: rewarded}}}
	}
	trends := trendsOver([]period{{Figures: after(12, 500), before: after(8, 100)}})
	if !slices.ContainsFunc(trends, func(t trend) bool { return t.Title == "Rewards an epoch" && t.Latest == "100" }) {
		t.Errorf("400 in four epochs is plotted as %v", trends)
	}
}

func TestWeightIsRankedWithinAClassAndRewardAcrossAll(t *testing.T) {
	members := []member{{Name: "a", Weight: 5, Reward: 1}, {Name: "b", Weight: 5, Reward: 3, Class: "gpu"}, {Name: "c", Weight: 7, Reward: 1}}
	for which, want := range []string{"b 1 of 3, a 2 of 3, c 2 of 3, ", "c 1 of 2, a 2 of 2, b 1 of 1, "} {
		var got string
		for _, r := range criteria[which].rank(members) {
			got += fmt.Sprintf("%s %d of %d, ", r.Host.Name, r.Place, r.Among.Hosts)
		}
		if got != want {
			t.Errorf("by %s the ranks are %s", criteria[which].Key, got)
		}
	}
}
