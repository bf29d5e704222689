package explorer

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (s *site) deny(page string, phrases ...string) {
	s.t.Helper()
	for _, phrase := range phrases {
		if strings.Contains(page, phrase) {
			s.t.Errorf("%q is said in: %s", phrase, page)
		}
	}
}

func TestSearchDeniesNoAccount(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.Play()
	s.addHost("Zoë Dürer/lab")
	s.deny(s.expect("/search?q=Dürer", http.StatusOK, "found only by its key or its whole name."), "No host matches")
	s.expect("/search?q=Zoë+Dürer/lab", http.StatusOK, "held in all")
	s.deny(s.expect("/search?q=host", http.StatusOK, "1 to 4 of 4"), "?from=")
}

func TestAnAccountNamedLikeAnEpochIsFound(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.addHost("1")
	s.expect("/search?q=1", http.StatusOK, "held in all")
	s.expect("/search?q=epoch+1", http.StatusOK, "All is well")
}

func TestPagesOfAccountsWithNoPartSayOnlyWhatIsSo(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.Play()
	late := s.addHost("late")
	s.RunTo(s.Seal(s.Hosts[:4]...).GetNumber()+1, pb.Phase_PHASE_WORK)
	s.expect("/epochs/2/hosts/late", http.StatusOK, "has no claim in the snapshot", "That covers the minimum score", "pays no fee")
	s.expect("/epochs/1/hosts/late", http.StatusNotFound)
	s.expect("/hosts/late?from=1", http.StatusOK, "none of these epochs", "These are its funds now")
	s.expect(fmt.Sprintf("/hosts/%x?from=1", s.NewHost("unknown").Public()), http.StatusNotFound)
	s.deny(s.expect(fmt.Sprintf("/owners/%x", late.Public()), http.StatusOK, "is no owner"), "with the owner")
}

func TestTheLivePageDoesNotBlameTheOpenEpochForTheLast(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.playTroubled(4)
	s.deny(s.expect("/", http.StatusOK, "Not all was well in epoch 1", "backed only 75% of the weight"), "Not all is well")
	s.expect("/epochs/2", http.StatusOK, "All is well")
}

func TestTheListOfHostsGivesTheSlotsThatWerePaid(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	lazy, e := s.Hosts[0], s.Seal(s.Hosts...)
	s.Open(e, s.Hosts...)
	s.Vote(e, s.Hosts[1:]...)
	ballot := lazy.Ballot(e).GetBallot()
	const voteSize = 12
	for tag := 4; tag < len(ballot.GetVotes()); tag += voteSize {
		ballot.Votes[tag] ^= 1
	}
	s.must(s.Client.PostBallot(t.Context(), &pb.PostBallotRequest{Ballot: lazy.Signer.Ballot(ballot)}))
	s.RunTo(2, pb.Phase_PHASE_WORK)
	s.expect("/epochs/1/hosts?q=host-0", http.StatusOK, "128 of 128 128 invalid did 0 of 128 owed")
	s.expect("/epochs/1/hosts?show=invalid", http.StatusOK, "host-0", "1 to 1 of 1")
	s.expect("/epochs/1/hosts/host-0", http.StatusOK, "It did 0 of the 128 slots", "0 did not vote in time, and 128 voted invalid")
	s.deny(s.expect("/epochs/1/hosts?q=host-1", http.StatusOK, "128 of 128"), "owed")
}

func TestAnOwnersRowsAddUpToWhatIsLocked(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.addOwner()
	found, err := s.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: "host-1"})
	s.must(found, err)
	machine := found.GetAccount()
	s.expect("/owners/acme?page=2", http.StatusOK, number(2*machine.GetBond())+" of that is locked",
		number(protocol.Total(machine))+" "+number(machine.GetBond()))
}

func TestEscalationSaysWhatItWaitsFor(t *testing.T) {
	for want, counts := range map[string]*pb.Counts{
		"at most for late votes":  {Claims: 4, Passed: 4},
		"1 claim still to be":     {Claims: 4, Passed: 3, Undecided: 1},
		"at most for second comm": {Claims: 4, Passed: 3, Undecided: 1, Called: 1},
	} {
		if said, _ := awaited(&pb.Epoch{Phase: pb.Phase_PHASE_ESCALATION, SecondDeadline: 2, Counts: counts}, 1); !strings.HasPrefix(said, want) {
			t.Errorf("with %v it says %q", counts, said)
		}
	}
}

func TestANameWithASlashOpensAsItIsTyped(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.addHost("fleet/m1")
	s.Play()
	s.expect("/hosts/fleet/m1", http.StatusOK, "fleet/m1", "held in all")
	s.expect("/epochs/1/hosts/fleet/m1", http.StatusOK, "fleet/m1", "passed")
}
