package explorer

import (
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
