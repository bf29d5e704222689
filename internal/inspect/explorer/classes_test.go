package explorer

import (
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// withSmallClass returns an epoch that also has 6 claims of a class gpu, whose pool has lowered its rate.
func withSmallClass(e *pb.Epoch) *pb.Epoch {
	e = proto.CloneOf(e)
	params := proto.CloneOf(e.GetParams())
	params.RewardPerUnit, params.RewardPool = 3, 100_000
	e.Classes = []*pb.ClassEpoch{{Name: "gpu", Params: params, PeakPace: 180_000}}
	e.Seal.Classes = []*pb.SealedClass{{Name: "gpu", Claims: 6, Small: true}}
	return e
}

func TestEachClassShowsTheRateThatItsPoolLeaves(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.Play()
	s.Until("the hosts are read", func() bool { return strings.Contains(textOf(s.fetch("/epochs/1/hosts")), "host-0") })
	e, err := s.x.record.settledEpoch(t.Context(), 1)
	s.must(e, err)
	s.x.record.summaries.Add(1, withSmallClass(e))
	s.expect("/epochs/1", http.StatusOK, "256 about 0.5556", "Class gpu: The reward pool of 100000")
	if got := (classRow{Epoch: &pb.Epoch{Params: &pb.Params{RewardPerUnit: 10, RewardPool: 100}}}).PerUnit(); got != "at most 10" {
		t.Errorf("an open epoch with no peak yet shows %s", got)
	}
}

func TestEscalatedClaimsAreCountedAsTheirListIs(t *testing.T) {
	e := withSmallClass(&pb.Epoch{Number: 1, Params: new(pb.Params), Seal: &pb.Seal{Claims: 4}, Counts: &pb.Counts{Claims: 10, Undecided: 8}})
	if got := epochTroubles(e); len(got) != 1 || !strings.Contains(got[0].Text, "8 of 10 claims had to be escalated. Of those, 6 are of small classes") {
		t.Errorf("the troubles are %v", got)
	}
}

func TestAHeldClaimKeepsItsClass(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	e, held := withSmallClass(s.Seal(s.Hosts...)), s.x.held().record
	log := &held.details.of(e).facts
	log.add(e, fact{Outcome: pb.Outcome_OUTCOME_ACCEPTED, claim: 5})
	log.claimants[5].score = 1
	host, err := held.heldRecord(t.Context(), e, strings.Repeat("0", 64), nil)
	if host.GetClass() != "gpu" {
		t.Errorf("the record is %v: %v", host, err)
	}
}
