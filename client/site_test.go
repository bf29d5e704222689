package client

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// choosePaths lets a sample of clients choose among relays, of which each site has some. It returns
// the part of them that have all their paths in one site, and the largest part that one relay gets.
func choosePaths(form string, hosts int, relays ...int) (inOneSite, atOneRelay float64) {
	return choosePathsIn(new(cluster), form, hosts, relays...)
}

func choosePathsIn(c *cluster, form string, hosts int, relays ...int) (inOneSite, atOneRelay float64) {
	const sample = 400
	listed, sites := new(members), map[*endpoint]int{}
	for site, count := range relays {
		for i := range count {
			e := c.newEndpoint(target{id: uint64(len(sites) + 1), relay: true, address: fmt.Sprintf(form, site+1, i+1)})
			listed.endpoints, sites[e] = append(listed.endpoints, e), site
		}
	}
	c.members.Store(listed)
	load := map[*endpoint]float64{}
	for i := range sample {
		r, used := &route{cluster: c, spread: fmt.Append(nil, i)}, map[int]bool{}
		r.paths.renew(r, hosts)
		if c.lookUp != nil {
			synctest.Wait()
			r.paths.renew(r, hosts)
		}
		for _, e := range append(r.paths.standbys(r), r.home) {
			used[sites[e]] = true
			load[e] += 1.0 / sample
			atOneRelay = max(atOneRelay, load[e])
		}
		if len(used) == 1 {
			inOneSite += 1.0 / sample
		}
	}
	return inOneSite, atOneRelay
}

func TestAHostsPathsEndInSeveralSites(t *testing.T) {
	for _, form := range []string{"10.0.%d.%d:7400", "[2001:db8:%d::%d]:7400", "relay-%[2]d.site-%[1]d.invalid:7400"} {
		for hosts, each := range map[int]int{25: 3, 12_000: 2, 100_000: 30} {
			if inOneSite, _ := choosePaths(form, hosts, each, each, each); inOneSite > float64(hosts)/1e7 {
				t.Errorf("with %d hosts and relays at %s, %.3f have all their paths in one site", hosts, form, inOneSite)
			}
		}
	}
}

func TestTheLoneRelayOfASiteIsNotOverrun(t *testing.T) {
	const hosts = 50_000
	if _, atOneRelay := choosePaths("10.0.%d.%d:7400", hosts, 29, 1); atOneRelay*hosts > 10_000 {
		t.Errorf("one relay gets %.0f connections", atOneRelay*hosts)
	}
}

func TestPathsLeaveTheSiteThoughRelaysShareADomainOrAreNearlyFull(t *testing.T) {
	unnamed, _ := choosePaths("relay-%d-%d.invalid:7400", 12_000, 2, 2, 2)
	full, _ := choosePaths("10.0.%d.%d:7400", 100_000, 10, 10, 10)
	fullInTwo, _ := choosePaths("10.0.%d.%d:7400", 100_000, 15, 15)
	if unnamed+full+fullInTwo > 0 {
		t.Errorf("%.2f of the hosts have one site if relays share a domain, and %.2f or %.2f if they are nearly full", unnamed, full, fullInTwo)
	}
}

func TestPathsLeaveTheSiteThatNamesOrTheirAddressesShow(t *testing.T) {
	const inTurn, bySite = "relay-%[2]d-%[1]d.invalid:7400", "relay-%d-%d.invalid:7400"
	for name, test := range map[string]struct {
		form   string
		block  func(first, second byte) byte
		relays []int
	}{
		"a block a site":    {inTurn, func(_, site byte) byte { return site }, []int{2, 2, 2}},
		"two sites":         {inTurn, func(_, site byte) byte { return site }, []int{4, 4}},
		"a block a relay":   {bySite, func(site, i byte) byte { return 10*i + site }, []int{2, 2, 2}},
		"one block for all": {bySite, func(_, _ byte) byte { return 0 }, []int{2, 2, 2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &cluster{lookUp: func(_ context.Context, _, name string) ([]netip.Addr, error) {
				var first, second byte
				_, err := fmt.Sscanf(name, "relay-%d-%d.", &first, &second)
				return []netip.Addr{netip.AddrFrom4([4]byte{10, 0, test.block(first, second), 1})}, err
			}}
			if inOneSite, atOneRelay := choosePathsIn(c, test.form, 12_000, test.relays...); inOneSite > 0 || atOneRelay > 0.45 {
				t.Errorf("with %s, %.2f of the hosts have all their paths in one site, and one relay has %.2f", name, inOneSite, atOneRelay)
			}
		})
	}
}

// Nor do their addresses show the sites, as behind a proxy.
func TestKnownIssuePathsCanEndInOneSiteIfNamesDoNotSortBySite(t *testing.T) {
	inOneSite, _ := choosePaths("relay-%[2]d-%[1]d.invalid:7400", 12_000, 2, 2, 2)
	knownbug.Want(t, inOneSite == 0, "%.2f of the hosts have all their paths in one site", inOneSite)
}
