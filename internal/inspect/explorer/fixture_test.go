package explorer

import (
	"context"
	"html"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// markup would run, or break out of an attribute, a title or a link, if it were not escaped.
const markup = `"></title><img src=x onerror=alert(1)><script>alert('x')</script>/../?&#`

// site is an explorer of real keepers.
type site struct {
	*keepertest.Cluster
	x *Explorer
	t testing.TB
	// calls counts the explorer's requests to keepers.
	calls atomic.Int64
}

func newSite(t testing.TB, options keepertest.Options) *site {
	s := &site{Cluster: keepertest.New(t, options), t: t}
	s.restart(t.Context())
	return s
}

// restart replaces the explorer by one that has read nothing.
func (s *site) restart(ctx context.Context) {
	s.x = New(ctx, s.Client)
	s.x.record.client = s.Client.Share(client.Options{Patience: patience, Observe: func(client.Attempt) { s.calls.Add(1) }})
}

func (s *site) must(_ any, err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// addHost has the operator fund a host.
func (s *site) addHost(name string) *keepertest.Host {
	h := s.NewHost(name)
	order := &pb.Order{Id: "fund", Epoch: s.Epoch().GetNumber(), Transfers: []*pb.Transfer{{Host: h.Public(), Name: name, Credit: ledgertest.Funds}}}
	s.must(s.Client.PostOrder(s.t.Context(), &pb.PostOrderRequest{Order: s.Operator.Order(order)}))
	s.Hosts = append(s.Hosts, h)
	return h
}

func (s *site) record(epoch uint64, h *keepertest.Host) *pb.HostRecord {
	found, err := s.Client.GetHost(s.t.Context(), &pb.GetHostRequest{Epoch: epoch, Host: h.Name})
	s.must(found, err)
	return found.GetHost()
}

// voteAllBut has the hosts vote valid on every opened claim but one host's.
func (s *site) voteAllBut(e *pb.Epoch, spared *keepertest.Host, hosts ...*keepertest.Host) {
	claim := s.record(e.GetNumber(), spared).GetClaim().GetIndex()
	for _, h := range hosts {
		s.must(s.Client.PostBallot(s.t.Context(), h.Ballot(e, claim)))
	}
}

// playTroubled settles an epoch in which the first host never opens its claim
// and never votes, and nobody votes on the claim of the second.
func (s *site) playTroubled(validators int) {
	s.RunTo(s.startTroubled(validators)+1, pb.Phase_PHASE_WORK)
}

// startTroubled plays such an epoch up to its last vote, and returns its number.
func (s *site) startTroubled(validators int) uint64 {
	e := s.Seal(s.Hosts...)
	s.Open(e, s.Hosts[1:]...)
	s.voteAllBut(e, s.Hosts[1], s.Hosts[1:validators]...)
	return e.GetNumber()
}

func (s *site) fetch(path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	s.x.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

var tags = regexp.MustCompile(`(?:<[^>]*>|\s)+`)

// textOf returns a page's words, with one space wherever there was markup.
func textOf(w *httptest.ResponseRecorder) string {
	return html.UnescapeString(tags.ReplaceAllString(w.Body.String(), " "))
}

// expect checks a page's status and text, once its hosts are counted. It returns the page's HTML.
func (s *site) expect(path string, status int, phrases ...string) string {
	s.t.Helper()
	var w *httptest.ResponseRecorder
	s.Until("the hosts are counted", func() bool {
		for w = s.fetch(path); w.Code == http.StatusSeeOther; {
			w = s.fetch(w.Header().Get("Location"))
		}
		return !strings.Contains(w.Body.String(), "Counting the hosts")
	})
	text := textOf(w)
	if w.Code != status {
		s.t.Errorf("%s has status %d, not %d: %s", path, w.Code, status, text)
	}
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			s.t.Errorf("%s does not say %q: %s", path, phrase, text)
		}
	}
	return w.Body.String()
}
