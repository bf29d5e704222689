package explorer

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func (s *site) ban(reason string, names ...string) {
	s.must(s.AsOperator().Ban(s.t.Context(), names, &pb.Ban{Reason: reason}, func(operator.Holder) {}))
}

func TestBansAreListedAndShownOnThePagesOfThoseTheyBar(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.addOwner()
	s.expect("/bans", http.StatusOK, "No host or owner is banned")
	s.ban(markup, "host-2")
	s.ban("fraud", "acme")
	for path, phrases := range map[string][]string{
		"/bans":         {"host-2 epoch ", "it is lifted " + markup, "acme with all its machines", "1 to 2 of 2"},
		"/hosts/host-2": {"banned this account from epoch "},
		"/hosts/host-1": {"banned this machine's owner from epoch ", `"fraud"`},
		"/owners/acme":  {"All its machines are banned from epoch "},
	} {
		if page := s.expect(path, http.StatusOK, phrases...); strings.Contains(page, "<img src=x") {
			t.Errorf("%s has a reason as markup", path)
		}
	}
	s.deny(s.expect("/hosts/host-3", http.StatusOK), "Banned")
	s.must(s.AsOperator().Unban(t.Context(), []string{"acme"}))
	s.deny(s.expect("/hosts/host-1", http.StatusOK), "Banned")
	s.Stop(1)
	s.expect("/bans", http.StatusServiceUnavailable)
}

func TestABanStaysOnTheEpochsThatItCovered(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Keepers: 3})
	all := s.Hosts
	s.Play()
	s.RunPast(s.RunTo(2, pb.Phase_PHASE_WORK).GetWorkAt())
	s.ban(`a "first" reason`, "host-3")
	s.expect("/hosts/host-3", http.StatusOK, `"a "first" reason"`)
	s.Play()
	s.Hosts = all[:3]
	for range 3 {
		s.Play()
	}
	s.RunPast(s.RunTo(6, pb.Phase_PHASE_WORK).GetWorkAt())
	s.must(s.AsOperator().Unban(t.Context(), []string{"host-3"}))
	s.Play()
	s.Play()
	s.ban("a second reason", "host-3")
	for epoch := 2; epoch <= 6; epoch++ {
		page := s.expect(fmt.Sprint("/epochs/", epoch, "/hosts/host-3"), http.StatusOK, `from epoch 3 until it is lifted: "a \"first\" reason"`)
		s.deny(page, "second reason", "stopped")
	}
	s.deny(s.expect("/epochs/7/hosts/host-3", http.StatusOK, "stopped"), "banned")

	s.loseQuorum()
	s.restart(t.Context())
	for _, epoch := range []int{2, 4} {
		s.expectHeld(fmt.Sprintf("/epochs/%d/hosts/%x", epoch, all[3].Public()), http.StatusOK, "first")
	}
}
