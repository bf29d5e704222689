package client

import (
	"fmt"
	"slices"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// sitedRelays returns a list with so many relays in each site. Neither their IDs nor their names go by site.
func sitedRelays(relays ...int) *pb.RelayList {
	list := &pb.RelayList{Generation: 1, Sites: new(pb.Sites)}
	for site := range relays {
		list.Sites.Sites = append(list.Sites.Sites, &pb.Site{Name: fmt.Sprint("site ", site)})
	}
	for turn := range slices.Max(relays) {
		for site, count := range relays {
			if id := uint64(len(list.Relays) + 1); turn < count {
				list.Relays = append(list.Relays, &pb.Relay{Id: id, Address: fmt.Sprintf("relay-%d-%d.invalid:7400", turn, site)})
				list.Sites.Sites[site].Relays = append(list.Sites.Sites[site].Relays, id)
			}
		}
	}
	return list
}

func clusterOf(list *pb.RelayList) *cluster { return newCluster(&pb.Network{Relays: list}, Options{}) }

// choosePaths returns the share of hosts whose paths all end in one of some sites, and the largest share that has one to a server.
func choosePaths(c *cluster, sites *pb.Sites) (inOneSite, atOneServer float64) {
	const sample = 400
	load := map[*endpoint]float64{}
	for i := range sample {
		r, used := newRoute(c, fmt.Append(nil, i), nil), map[string]bool{}
		for _, e := range r.keepSpare() {
			used[protocol.SiteOfRelay(sites, e.id)+protocol.SiteOfKeeper(sites, e.id)] = true
			load[e] += 1.0 / sample
			atOneServer = max(atOneServer, load[e])
		}
		if len(used) == 1 {
			inOneSite += 1.0 / sample
		}
	}
	return inOneSite, atOneServer
}

func TestAHostsPathsEndInSeveralSitesWhateverTheNames(t *testing.T) {
	for _, c := range []struct {
		relays []int
		// most is the largest share of hosts that one relay may get.
		most float64
	}{
		{[]int{3, 3, 3}, 0.45},
		{[]int{2, 2, 2}, 0.45},
		{[]int{4, 4}, 0.45},
		{[]int{30, 30, 30}, 0.08},
		{[]int{10, 10, 10}, 0.11},
		{[]int{15, 15}, 0.11},
	} {
		list := sitedRelays(c.relays...)
		if inOneSite, atOneRelay := choosePaths(clusterOf(list), list.GetSites()); inOneSite > 0 || atOneRelay > c.most {
			t.Errorf("with %+v, %.3f have all their paths in one site, and one relay has %.3f", c, inOneSite, atOneRelay)
		}
	}
}

func TestWithNoStatedSitesPathsEndInAddressesThatSortFarApart(t *testing.T) {
	for _, each := range []int{1, 2, 3, 10} {
		list := sitedRelays(each, each, each)
		for i, relay := range list.GetRelays() {
			relay.Address = fmt.Sprintf("site%d-%d.invalid:7400", i%3, i/3)
		}
		unsited := &pb.RelayList{Generation: 1, Relays: list.GetRelays()}
		if inOneSite, _ := choosePaths(clusterOf(unsited), list.GetSites()); inOneSite > 0 {
			t.Errorf("with %d relays a site, %.3f have all their paths in one", each, inOneSite)
		}
	}
}

func TestPathsToKeepersEndInSeveralSites(t *testing.T) {
	network := &pb.Network{Relays: &pb.RelayList{Generation: 1, Sites: new(pb.Sites)}}
	for id := uint64(1); id <= 3; id++ {
		network.Relays.Sites.Sites = append(network.Relays.Sites.Sites, &pb.Site{Name: fmt.Sprint(id), Keepers: []uint64{id, id + 3}})
		network.Keepers = append(network.Keepers, &pb.Keeper{Id: id}, &pb.Keeper{Id: id + 3})
	}
	if inOneSite, _ := choosePaths(newCluster(network, Options{}), network.GetRelays().GetSites()); inOneSite > 0 {
		t.Errorf("%.3f have all their paths in one site", inOneSite)
	}
}

func TestTheLoneRelayOfASiteIsNotOverrun(t *testing.T) {
	const hosts = 50_000
	list := sitedRelays(29, 1)
	if _, atOneRelay := choosePaths(clusterOf(list), list.GetSites()); atOneRelay*hosts > 10_000 {
		t.Errorf("one relay gets %.0f connections", atOneRelay*hosts)
	}
}

func TestAListThatIsStrippedOfItsSitesLeavesTheLastOnes(t *testing.T) {
	list := sitedRelays(2, 2, 2)
	c := clusterOf(list)
	c.follow(func(old *members) *members {
		return c.membersOf(old.roster, &pb.RelayList{Generation: 2, Relays: list.GetRelays()}, old)
	})
	if inOneSite, _ := choosePaths(c, list.GetSites()); inOneSite > 0 {
		t.Errorf("%.3f have all their paths in one site", inOneSite)
	}
}
