package protocol

import (
	"slices"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The operator states which servers can be lost together. That travels with the list of relays, under
// a signature of its own, so that programs which know no sites still follow the list. journal/stated-sites.md has the reasons.

// SitesHash returns what the operator signs to state the sites that go with a list of relays.
func SitesHash(network []byte, relays *pb.RelayList) []byte {
	sites := relays.GetSites().GetSites()
	f := canon.New("sites").Bytes(RelaysHash(network, relays)).Uint(uint64(len(sites)))
	for _, site := range sites {
		f = list(list(f.Text(site.GetName()), site.GetKeepers()), site.GetRelays())
	}
	return f.Sum()
}

// checkSites refuses sites that the operator has not signed for their list.
func checkSites(network *pb.Network, relays *pb.RelayList) error {
	if relays.GetSites() == nil {
		return nil
	}
	return CheckOperator(network, relays.GetSuccessions(), SitesHash(NetworkID(network), relays), relays.GetSites().GetSignature())
}

// SiteOfKeeper returns the name of a keeper's site, which is empty if none is stated.
func SiteOfKeeper(sites *pb.Sites, id uint64) string { return siteOf(sites, id, (*pb.Site).GetKeepers) }

// SiteOfRelay is SiteOfKeeper for a relay.
func SiteOfRelay(sites *pb.Sites, id uint64) string { return siteOf(sites, id, (*pb.Site).GetRelays) }

func siteOf(sites *pb.Sites, id uint64, members func(*pb.Site) []uint64) string {
	for _, site := range sites.GetSites() {
		if slices.Contains(members(site), id) {
			return site.GetName()
		}
	}
	return ""
}
