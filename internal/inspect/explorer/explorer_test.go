package explorer

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/odds"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

func TestPagesTellWhatTheRecordHolds(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Hosts: 12})
	s.startTroubled(12)
	s.Until("keepers have run the silent committee's samples", func() bool { return s.record(1, s.Hosts[1]).GetClaim().GetAcceptance() != nil })
	s.RunTo(2, pb.Phase_PHASE_WORK)

	s.expect("/epochs/1", http.StatusOK, "Epoch 1 settled", "11 accepted", "1 not accepted", "2 escalated",
		"10 passed", "1 upheld", "1 abandoned", "2 claims escalated")
	s.expect("/", http.StatusOK, "Epoch 2 work", "to the seal", "1 of 1 keeper up", "here is epoch 1")
	s.expect("/epochs", http.StatusOK, "Epoch 2 0 0 0 0 – work", "Epoch 1 12 11 1 2")
	s.expect("/escalations", http.StatusOK, "host-0 ? undecided – abandoned", "host-1 ? undecided ↑ upheld (rerun)", "1 to 2 of 2")
	s.expect("/hosts/host-0", http.StatusOK, "204 weight", "Epoch 1 – abandoned 256")
	s.expect("/epochs/1/hosts/host-0", http.StatusOK, "That is no offence", "It lost no bond")
	s.expect("/epochs/1/hosts/host-0", http.StatusOK, "No committee has sat", "It did not open its samples")
	s.expect("/keepers", http.StatusOK, "Keeper 1 ✓ leader")

	escalated := s.expect("/epochs/1/hosts/host-1", http.StatusOK, "86 of 128 slots", "128 run by a keeper", "Acceptance", "Keepers re-ran the samples")
	if got := strings.Count(escalated, `<a class="square waiting"`); got != committee.Slots {
		t.Errorf("a silent committee is drawn as %d silent slots", got)
	}
	valid := strings.Count(string(s.record(1, s.Hosts[5]).GetClaim().GetFirstVotes()), "\xff")
	passed := s.expect("/epochs/1/hosts/host-5", http.StatusOK, fmt.Sprintf("host-0 %d not voted", committee.Slots-valid))
	if got := strings.Count(passed, `<a class="square passed"`); got != valid {
		t.Errorf("%d valid slots are drawn as %d", valid, got)
	}

	// The census repeats the draw, which must agree with the committees that keepers give.
	for _, h := range s.Hosts {
		var slots, voted int
		for _, claimant := range s.Hosts[1:] {
			sitting, err := s.Client.GetCommittee(t.Context(), &pb.GetCommitteeRequest{Epoch: 1, Host: claimant.Name})
			s.must(sitting, err)
			for _, slot := range sitting.GetSlots() {
				if slot.GetName() == h.Name {
					slots, voted = slots+1, voted+min(int(slot.GetVote()), 1)
				}
			}
		}
		s.expect(fmt.Sprintf("/epochs/1/hosts?q=%.8x", h.Public()), http.StatusOK, fmt.Sprintf("256 256 %d of %d 1 to 1 of 1", voted, slots))
	}
}

func TestASecondCommitteeIsDrawnWithTheSlotsThatWereAsked(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	host := n.Hosts[0]
	host.Claim(256, 256)
	n.Seal()
	host.Open()
	n.RuleOn(vote.Only(70).Complement())
	n.Call(0)
	n.Vote(n.Hosts, protocol.SecondRound, n.Honest)
	e, record := n.Open().Summary(), host.In(n.Open())
	slots := slices.Repeat([]*pb.Slot{{Key: host.Public()}}, committee.SecondSlots)
	w := httptest.NewRecorder()
	err := templates.ExecuteTemplate(w, "claim", claimView{
		Epoch: e, Host: record, Cover: newCover(explain.CoverOf(e, record.GetClaim())),
		Panels: []panel{newPanel(e, record.GetClaim(), protocol.SecondRound, slots)},
	})
	for _, phrase := range []string{"accepted, verdict to come", "64 valid 448 with no sample to check", "1 covered by the second committee K 127 run"} {
		if text := textOf(w); err != nil || !strings.Contains(text, phrase) {
			t.Errorf("%q is not in %s (%v)", phrase, text, err)
		}
	}
}

func TestAnAcceptanceShowsBeforeTheVerdictAndNoPageHasAnOutput(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	e := s.Seal(s.Hosts...)
	s.Open(e, s.Hosts[0])
	s.RunPast(e.GetMidpoint())
	s.Until("keepers have covered the claim", func() bool { return s.Epoch().GetCounts().GetAccepted() == 1 })
	for _, path := range []string{"/", "/epochs/1/hosts?show=accepted", "/epochs/1/hosts/host-0", "/hosts/host-0"} {
		page := s.expect(path, http.StatusOK, "accepted, verdict to come")
		for output := range slices.Chunk(s.Hosts[0].Opening(e).GetOpening().GetOutputs(), puzzle.ShortSize) {
			if strings.Contains(page, hex.EncodeToString(output)) {
				t.Errorf("%s has the output %x", path, output)
			}
		}
	}
}

func TestOnlyAHostThatLostItsBondIsShownAsBurnt(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	fake, absent, honest := s.Hosts[0], s.Hosts[1], s.Hosts[2:]
	working := s.Epoch()
	tree := puzzle.Compact.NewTree(puzzle.NewSalt(fake.Network, 1, fake.Public()), make([]byte, keepertest.Score*puzzle.OutputSize))
	claim := &pb.Claim{Epoch: 1, Challenge: working.GetChallenge(), Score: tree.Score(), Root: tree.Root()}
	s.must(s.Client.PostClaim(t.Context(), &pb.PostClaimRequest{Claim: fake.Signer.Claim(claim)}))
	e := s.Seal(s.Hosts[1:]...)
	opening := &pb.Opening{Epoch: 1, SealId: e.GetSeal().GetId(), Score: tree.Score(), Root: tree.Root()}
	opening.Outputs, opening.Proof = tree.Open(puzzle.Pick(opening.GetSealId(), fake.Public(), tree.Score()))
	s.must(s.Client.PostOpening(t.Context(), &pb.PostOpeningRequest{Opening: fake.Signer.Opening(opening)}))
	s.Open(e, honest...)
	s.RunTo(2, pb.Phase_PHASE_WORK)

	s.expect("/escalations", http.StatusOK, "host-0 bond burnt 15,120: bad claim ? undecided", "host-1 ? undecided – abandoned")
	s.expect("/epochs/1/hosts?show=punished", http.StatusOK, "host-0 bond burnt", "1 to 1 of 1")
	for path, phrase := range map[string]string{"/hosts/": "bad claim", "/epochs/1/hosts/": "bond burnt"} {
		s.expect(path+fake.Name, http.StatusOK, phrase)
		if page := s.expect(path+absent.Name, http.StatusOK, "abandoned"); strings.Contains(page, phrase) {
			t.Errorf("%s says %q", path+absent.Name, phrase)
		}
	}
}

func TestSearchAndBadAddresses(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.expect("/", http.StatusOK, "Nothing is sealed yet")
	s.expect("/escalations", http.StatusNotFound, "Not sealed yet")
	s.expect("/epochs/1/hosts/host-0", http.StatusNotFound, "Not sealed yet")
	s.expect("/hosts/host-0", http.StatusOK, "no sealed epoch")
	s.Play()
	s.RunTo(3, pb.Phase_PHASE_WORK)
	s.expect("/epochs/2", http.StatusOK, "No host made a claim", "No verdicts.")

	for query, want := range map[string]string{
		"host-2": "Epoch 1 ✓ passed", fmt.Sprintf("%X", s.Hosts[2].Public()): "host-2", "Epoch 1": "Epoch 1 settled",
		"OST-": "1 to 4 of 4", "nobody": "No host of a sealed epoch matches", "99": "No host of a sealed epoch matches", "\x00\xff": "No host of a sealed epoch matches",
	} {
		s.expect("/search?q="+url.QueryEscape(query), http.StatusOK, want)
	}
	for path, status := range map[string]int{
		"/epochs/4": http.StatusNotFound, "/epochs/1/hosts/nobody": http.StatusNotFound, "/hosts/nobody": http.StatusNotFound,
		"/else": http.StatusNotFound, "/epochs/0": http.StatusBadRequest, "/epochs/18446744073709551615": http.StatusBadRequest,
		"/epochs?from=x": http.StatusBadRequest, "/epochs/1/hosts?show=x": http.StatusBadRequest, "/epochs/1/hosts?page=-1": http.StatusBadRequest,
		"/hosts/host-0?from=x": http.StatusBadRequest, "/hosts/%00": http.StatusBadRequest,
		"/hosts/%FF": http.StatusBadRequest, "/epochs/1/hosts/%FF": http.StatusBadRequest, "/search?q=o&page=x": http.StatusBadRequest,
		"/epochs/1/claims/4": http.StatusNotFound, "/epochs/1/claims/-1": http.StatusBadRequest, "/epochs/1/claims/0": http.StatusOK,
		"/epochs/1/hosts?page=9223372036854775807": http.StatusOK, "/epochs?from=999": http.StatusOK,
	} {
		s.expect(path, status, "This is the keepers' word")
	}
}

func TestLongListsArePagedWithoutLossOrRepeat(t *testing.T) {
	t.Parallel()
	const hosts = censusPage + 10
	s := newSite(t, keepertest.Options{Hosts: hosts})
	s.Seal()
	var all strings.Builder
	for page := 1; page <= hosts/hostsAPage+1; page++ {
		all.WriteString(s.expect(fmt.Sprint("/epochs/1/hosts?page=", page), http.StatusOK, "of 260"))
	}
	for _, h := range s.Hosts {
		if n := strings.Count(all.String(), ">"+h.Name+"<"); n != 1 {
			t.Errorf("%s is listed %d times", h.Name, n)
		}
	}
}

func TestANameThatIsMarkupStaysText(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.Play()
	key := s.addHost(markup).Public()
	s.Play()
	s.Play()
	for _, path := range []string{
		"/epochs/3/hosts", "/epochs/3/hosts/host-0", fmt.Sprintf("/epochs/3/hosts/%x", key), fmt.Sprintf("/hosts/%x", key),
		"/search?q=" + url.QueryEscape(markup), "/epochs/3/hosts?q=" + url.QueryEscape(markup),
	} {
		if page := s.expect(path, http.StatusOK, markup); strings.Contains(page, "<img src=x") || strings.Contains(page, "<script>") {
			t.Errorf("%s has the name as markup", path)
		}
	}
	if got := s.fetch("/").Header().Get("Content-Security-Policy"); !strings.HasPrefix(got, "default-src 'none'") || strings.Contains(got, "unsafe") {
		t.Errorf("the policy is %q", got)
	}
}

func TestAVerdictIsOnEveryPageAskedForAfterIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Keepers: 3})
	e := s.Seal(s.Hosts...)
	paths := []string{"/", "/epochs/1", "/epochs/1/hosts", "/epochs/1/hosts/host-0", "/hosts/host-0"}
	for _, path := range paths {
		s.expect(path, http.StatusOK, "no verdict yet")
	}
	s.Open(e, s.Hosts...)
	s.Vote(e, s.Hosts...)
	s.Until("every claim has passed", func() bool { return s.Epoch().GetCounts().GetPassed() == 4 })
	for _, path := range paths {
		if text := textOf(s.fetch(path)); strings.Contains(text, "no verdict") || !strings.Contains(text, "passed") {
			t.Errorf("%s is stale: %s", path, text)
		}
	}
}

func TestWithoutAQuorumOnlySettledEpochsAreShown(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Keepers: 3})
	s.Play()
	s.Seal(s.Hosts...)
	s.expect("/epochs/2/hosts/host-0", http.StatusOK, "no verdict yet")
	survivor := s.Leader().GetKeeper()
	s.Stop(survivor%3 + 1)
	s.Stop((survivor+1)%3 + 1)
	// Each refusal takes the client's patience, so the pages are asked for together.
	var viewers sync.WaitGroup
	for _, path := range []string{"/", "/epochs/2", "/epochs/2/hosts", "/epochs/2/hosts/host-0", "/hosts/nobody"} {
		viewers.Go(func() {
			w := s.fetch(path)
			if text := textOf(w); w.Code != http.StatusServiceUnavailable || !strings.Contains(text, "No quorum") || strings.Contains(text, "no verdict") {
				t.Errorf("%s has status %d: %s", path, w.Code, text)
			}
		})
	}
	viewers.Wait()
	s.restart(t.Context())
	s.expect("/epochs/1", http.StatusOK, "4 passed")
	s.expect("/epochs/1/hosts/host-0", http.StatusOK, "128 valid")
	s.expect("/epochs", http.StatusOK, "No quorum", "Epoch 1 4 4")
	s.expect("/hosts", http.StatusOK, "Hosts of epoch 1")
	s.expect(fmt.Sprintf("/hosts/%x", s.Hosts[0].Public()), http.StatusOK, "No quorum", "Epoch 1 ✓ passed")
	s.expect("/hosts/host-0", http.StatusOK, "No quorum", "1 to 1 of 1")
	s.expect("/search?q=host-0", http.StatusOK, "No quorum", "1 to 1 of 1")
	s.expect("/keepers", http.StatusOK, "No quorum", "unreachable")
}

func TestViewersPastTheLimitAreRefusedWithoutACall(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	for range maxViewers {
		s.x.viewers <- struct{}{}
	}
	s.expect("/", http.StatusServiceUnavailable, "Too busy")
	if n := s.calls.Load(); n != 0 {
		t.Errorf("a refused viewer cost %d calls", n)
	}
}

func TestCalculator(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.expect("/odds", http.StatusOK, "captures one committee 0.0025%", "leaves a claim undecided 21.3%", "all vote >99.9%", "86 of 128")
	s.expect("/odds?attacker=60&slots=30", http.StatusOK, "captures one committee "+chance(odds.Capture(30, 0.6)))
	s.expect("/odds?attacker=1", http.StatusOK, "captures one committee <0.000000001%")
	s.expect("/odds?attacker=90&silent=90", http.StatusBadRequest, "more than the whole weight")
	for _, query := range []string{"attacker=101", "silent=NaN", "work=", "claims=1.5", "slots=0", "slots=1e9"} {
		s.expect("/odds?"+query, http.StatusBadRequest, "must be a")
	}
}

func TestOnlyAClaimOutsideANameBecomesALink(t *testing.T) {
	got := phrases(`Host "a \" claim 3" voted on claim 17, twice.`)
	if want := []phrase{{`Host "a \" claim 3" voted on `, ""}, {"claim 17", "17"}, {", twice.", ""}}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
