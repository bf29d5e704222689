package explorer

import (
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestPagesOfAShadowSpeakOfNoMoney(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Shadow: true})
	s.RunPast(s.RunTo(1, pb.Phase_PHASE_WORK).GetWorkAt())
	s.ban("terms", "host-3")
	for epoch, hosts := range [][]*keepertest.Host{s.Hosts, s.Hosts[:2]} {
		e := s.Seal(hosts...)
		s.Open(e, hosts...)
		s.RunTo(uint64(epoch)+2, pb.Phase_PHASE_WORK)
	}
	for path, phrase := range map[string]string{
		"/epochs/1/hosts/host-0": "claimed a score",
		"/epochs/2/hosts/host-2": "a claim needed no funds",
		"/epochs/2/hosts/host-3": `banned this account from epoch 2 until it is lifted: "terms"`,
		"/hosts/host-0":          "The network is in shadow",
		"/books":                 "The network is in shadow",
		"/epochs/2/ranking":      "1 to 3 of 3",
	} {
		s.deny(s.expect(path, http.StatusOK, phrase), "locked a bond", "free to stake", "held in all", "needs 0")
	}
	s.expect("/epochs/2/hosts/stranger", http.StatusNotFound, "neither weight nor a claim")
}

func TestOnlyABurntBondIsCalledSo(t *testing.T) {
	t.Parallel()
	for _, burnt := range []uint64{0, 5} {
		const offence = pb.Offence_OFFENCE_BAD_CLAIM
		host := &pb.HostRecord{Key: make([]byte, 32), Payout: &pb.Payout{Offence: offence, Burnt: burnt}}
		for name, view := range map[string]any{
			"claim":     claimView{Epoch: new(pb.Epoch), Host: host},
			"hostTable": table{Epoch: new(pb.Epoch), Rows: []row{{Host: &member{Key: host.GetKey(), Offence: offence, Burnt: burnt}}}},
		} {
			var page strings.Builder
			if err := templates.ExecuteTemplate(&page, name, view); err != nil || strings.Contains(page.String(), "bond burnt") != (burnt > 0) {
				t.Errorf("with %d burnt, %s is %s: %v", burnt, name, &page, err)
			}
		}
	}
}
