package explorer

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// addOwner adds acme, with over a page of machines. It returns the key that now signs for one of them, host-0.
func (s *site) addOwner() (next []byte) {
	acme := s.addHost("acme")
	s.Hosts = s.Hosts[:len(s.Hosts)-1]
	s.expect("/owners/acme", http.StatusOK, "It has no machines")
	var nonce uint64
	give := func(order *pb.OwnerOrder) {
		nonce++
		now, err := s.Client.GetSettings(s.t.Context(), new(pb.GetSettingsRequest))
		s.must(now, err)
		order.Nonce, order.Epoch, order.SeenIndex = nonce, now.GetEpoch().GetNumber(), now.GetIndex()
		s.must(owner.Send(s.t.Context(), s.Client, acme.OwnerOrder(order)))
	}
	adopt := func(h *keepertest.Host, name string, allowance uint64) {
		consent := s.Operator.Approve(h.Consent(&pb.Consent{Epoch: 1, Owner: acme.Public()}))
		give(&pb.OwnerOrder{Machine: h.Public(), Consent: consent, Name: name, Allowance: &allowance})
	}
	adopt(s.Hosts[0], "", 70_000)
	adopt(s.Hosts[1], "", 80_000)
	s.Play()
	adopt(s.NewHost("marked"), "acme/"+markup, 0)
	for i := range hostsAPage {
		adopt(s.NewHost(fmt.Sprint(i)), fmt.Sprint("acme/idle-", i), 0)
	}
	next = s.NewHost("next").Public()
	give(&pb.OwnerOrder{Machine: s.Hosts[0].Public(), NewSigner: next})
	return next
}

func TestAnOwnersPageShowsItsMachinesTogether(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	next := s.addOwner()
	if page := s.expect("/owners/acme", http.StatusOK, "150,000 with its machines", "1 to 50 of 53"); strings.Contains(page, "<img src=x") {
		t.Error("a machine's name is not escaped")
	}
	s.expect("/owners/acme?page=2", http.StatusOK, "host-0", "70,000", label("", next), "its first")
	s.expect("/owners/host-1", http.StatusOK, "Machines of acme")
	s.expect("/owners/nobody", http.StatusNotFound)
	s.expect("/hosts/acme", http.StatusOK, "See its machines", "sweep")
	s.expect("/hosts/host-0", http.StatusOK, "allowance of 70,000", "signs for it now")
}
