package explorer

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// loseQuorum stops the two keepers of three that do not lead, and returns them and the third.
func (s *site) loseQuorum() (stopped []uint64, survivor uint64) {
	survivor = s.Leader().GetKeeper()
	stopped = []uint64{survivor%3 + 1, (survivor+1)%3 + 1}
	for _, id := range stopped {
		s.Stop(id)
	}
	s.Until("the quorum is missed", func() bool { return strings.Contains(textOf(s.fetch("/")), "No quorum") })
	return stopped, survivor
}

// expectHeld is expect for a page that must say that there is no quorum, deny no verdict, and update itself.
func (s *site) expectHeld(path string, status int, phrases ...string) {
	s.t.Helper()
	body := s.expect(path, status, append(phrases, "No quorum")...)
	if !strings.Contains(body, "data-live") || strings.Contains(body, "no verdict") || strings.Contains(body, "All is well") {
		s.t.Errorf("%s is not live, or says what only a quorum can: %s", path, tags.ReplaceAllString(body, " "))
	}
}

func TestPagesOfTheFirstEpochKeepWhatTheyShowedAndRecover(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Keepers: 3, Hosts: hostsAPage + 3})
	e := s.Seal(s.Hosts...)
	s.Open(e, s.Hosts[0])
	s.Open(e, s.Hosts[2:]...)
	s.voteAllBut(e, s.Hosts[1], s.Hosts...)
	s.Until("the others have passed", func() bool { return s.Epoch().GetCounts().GetPassed() == 52 })
	pages := []struct {
		path    string
		status  int
		phrases []string
	}{
		{"/", http.StatusServiceUnavailable, []string{"52 accepted", "52 passed"}},
		{"/epochs", http.StatusOK, []string{"Epoch 1 53 52"}},
		{"/hosts", http.StatusServiceUnavailable, []string{"1 to 50 of 53"}},
		{"/epochs/1/hosts?show=accepted", http.StatusServiceUnavailable, []string{"1 to 50 of 52", "Next"}},
		{"/epochs/1/hosts?show=accepted&page=2", http.StatusServiceUnavailable, []string{"51 to 52 of 52", "Previous"}},
		{"/epochs/1/hosts?show=refused", http.StatusServiceUnavailable, []string{"No host of this epoch"}},
		{"/epochs/1/hosts?q=host-52", http.StatusServiceUnavailable, []string{"host-52 ✓ passed", "1 to 1 of 1"}},
		{"/epochs/1/hosts/host-0", http.StatusOK, []string{"host-0 in epoch 1", "✓ passed", "First committee", "128 valid", "must be covered"}},
		{"/epochs/1/hosts/host-1", http.StatusServiceUnavailable, []string{"host-1 in epoch 1", "claimed a score", "locked a bond"}},
		{"/hosts/host-0", http.StatusOK, []string{"host-0", "Epoch 1 ✓ passed", "Amount Total Epoch 1"}},
	}
	for _, p := range pages {
		s.expect(p.path, http.StatusOK, p.phrases...)
	}
	stopped, _ := s.loseQuorum()
	for _, p := range pages {
		s.expectHeld(p.path, p.status, p.phrases...)
	}
	// Nobody had opened these.
	s.expectHeld("/hosts/host-7", http.StatusOK, "host-7", "Epoch 1 ✓ passed")
	s.expectHeld(fmt.Sprintf("/epochs/1/hosts/%x", s.Hosts[8].Public()), http.StatusOK, "host-8 in epoch 1", "✓ passed")
	s.expectHeld("/search?q=host-5", http.StatusOK, "1 to 4 of 4")
	s.expectHeld("/epochs/2", http.StatusServiceUnavailable)
	for _, id := range stopped {
		s.Start(id)
	}
	for _, p := range pages {
		s.Until(p.path+" recovers", func() bool { return !strings.Contains(textOf(s.fetch(p.path)), "No quorum") })
	}
	s.expect("/hosts/host-1", http.StatusOK, "no verdict yet", "held in all")
}

func TestSettledResultsStayWhenTheQuorumIsLostBeforeTheSeal(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Keepers: 3})
	s.Play()
	s.expect("/", http.StatusOK, "4 passed")
	s.expect("/hosts/host-0", http.StatusOK, "Epoch 1 ✓ passed")
	statement := s.expect("/hosts/host-0/statement.csv", http.StatusOK)
	s.loseQuorum()
	s.expectHeld("/hosts/host-0", http.StatusOK, "Epoch 1 ✓ passed")
	for _, explorer := range []string{"that ran before", "that has just started"} {
		s.expectHeld("/", http.StatusServiceUnavailable, "Until the seal, here is epoch 1", "4 passed")
		s.expectHeld("/epochs", http.StatusOK, "Epoch 2", "Epoch 1 4 4")
		if got := s.expect("/hosts/host-0/statement.csv", http.StatusOK); got != statement {
			t.Errorf("an explorer %s gives the statement %q, not %q", explorer, got, statement)
		}
		s.expectHeld("/hosts/host-1", http.StatusOK, "1 to 1 of 1")
		s.restart(t.Context())
	}
}

func TestAnExplorerThatStartsWithoutAQuorumShowsOneKeepersOutcomes(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Keepers: 3})
	s.Play()
	e := s.Seal(s.Hosts...)
	s.expect("/epochs/2/hosts/host-0", http.StatusOK, "no verdict yet")
	s.expect("/hosts/host-0", http.StatusOK, "no verdict yet")
	s.Open(e, s.Hosts[0], s.Hosts[2], s.Hosts[3])
	s.voteAllBut(e, s.Hosts[1], s.Hosts...)
	s.Until("the others have passed", func() bool { return s.Epoch().GetCounts().GetPassed() == 3 })
	s.loseQuorum()
	// The pages were last read before these verdicts.
	s.expectHeld("/epochs/2/hosts/host-0", http.StatusOK, "✓ passed")
	s.expectHeld("/hosts/host-0", http.StatusOK, "Epoch 2 ✓ passed")
	s.restart(t.Context())
	s.expectHeld("/", http.StatusServiceUnavailable, "3 passed", "1 not known")
	s.expectHeld("/epochs/2/hosts?show=accepted", http.StatusServiceUnavailable, "could not be counted", "1 to 3 of 3")
	s.expectHeld(fmt.Sprintf("/epochs/2/hosts/%x", s.Hosts[0].Public()), http.StatusOK, "host-0 in epoch 2", "✓ passed")
	s.expectHeld(fmt.Sprintf("/hosts/%x", s.Hosts[0].Public()), http.StatusOK, "Epoch 2 ✓ passed", "Epoch 1 ✓ passed")
}

func TestALoneKeeperThatLagsTakesNothingFromTheHeldEpoch(t *testing.T) {
	withPassed := func(n uint32) *pb.Epoch {
		return &pb.Epoch{Number: 2, Phase: pb.Phase_PHASE_VALIDATION, Counts: &pb.Counts{Passed: n}}
	}
	r := &record{reads: new(reads), held: true}
	r.heldHead.Store(&head{open: withPassed(5)})
	for _, step := range []struct {
		own  *pb.Epoch
		want uint32
	}{{withPassed(4), 5}, {&pb.Epoch{Number: 1, Phase: pb.Phase_PHASE_ESCALATION}, 5}, {withPassed(6), 6}, {nil, 6}} {
		r.hold(head{err: errNoQuorum, status: &pb.GetStatusResponse{Epoch: step.own}})
		if got := r.head().open.GetCounts().GetPassed(); got != step.want {
			t.Errorf("after a keeper showed %v, %d have passed, not %d", step.own, got, step.want)
		}
	}
}

func TestEveryWitnessIsAskedForTheOpenEpochThoughTheFirstAgrees(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Keepers: 3})
	s.x.record.source.Store(newSource(1, nil, []uint64{2, 3}))
	s.Until("all three have given their word", func() bool {
		words := s.x.record.openEpochs(t.Context(), s.Answer(1).GetEpoch())
		return len(words) == 3 && proto.Equal(words[0], words[1])
	})
}

func TestWithoutAQuorumACountOfVotesIsOnlyTheLeast(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Keepers: 3})
	s.Open(s.Seal(s.Hosts...), s.Hosts...)
	s.deny(s.expect("/epochs/1/hosts", http.StatusOK, " 0 of "), "at least")
	s.loseQuorum()
	s.expectHeld("/epochs/1/hosts", http.StatusServiceUnavailable, "at least 0 of ")
}
