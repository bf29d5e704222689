package operator

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// checkSite refuses a change that would state a site wrongly, or leave one out.
func (c *relayChanger) checkSite(latest *pb.RelayList) error {
	site := c.Site
	switch {
	case site == nil && latest.GetSites() != nil && len(setup.UnlistedAddresses(latest, c.Add)) > 0:
		return errors.New("this network states its servers' sites, so a new relay needs one; add --site")
	case site == nil:
		return nil
	case c.rules < protocol.Version7:
		return fmt.Errorf("keepers of version 6 would drop the sites, so they need rules 7, and rules %d are in force; see `assay upgrade`", c.rules)
	}
	for _, id := range site.GetKeepers() {
		if !slices.Contains(c.keeperIDs(), id) {
			return fmt.Errorf("the network has no keeper %d", id)
		}
	}
	for _, id := range site.GetRelays() {
		if protocol.FindRelay(latest, id) == nil {
			return fmt.Errorf("no relay %d is listed", id)
		}
	}
	return protocol.CheckName(site.GetName())
}

// keeperIDs returns those of the roster in force, and of a keeper that is joining.
func (c *relayChanger) keeperIDs() []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(setup.IDs(slices.Concat(c.roster.GetKeepers(), c.waiting.GetKeepers())))))
}

// sitesAfter returns, unsigned, the sites of a changed list's relays and of the keepers. It is nil if none has ever been stated.
func (c *relayChanger) sitesAfter(before *pb.Sites, next *pb.RelayList) *pb.Sites {
	if before == nil && c.Site == nil {
		return nil
	}
	byName := map[string]*pb.Site{}
	site := func(stated string, moves bool) *pb.Site {
		if moves {
			stated = c.Site.GetName()
		}
		if byName[stated] == nil {
			byName[stated] = &pb.Site{Name: stated}
		}
		return byName[stated]
	}
	for _, id := range c.keeperIDs() {
		own := site(protocol.SiteOfKeeper(before, id), slices.Contains(c.Site.GetKeepers(), id))
		own.Keepers = append(own.Keepers, id)
	}
	for _, relay := range next.GetRelays() {
		isAdded := func(address string) bool { return setup.RelayAt(next, address) == relay }
		moves := c.Site != nil && (slices.Contains(c.Site.GetRelays(), relay.GetId()) || slices.ContainsFunc(c.Add, isAdded))
		own := site(protocol.SiteOfRelay(before, relay.GetId()), moves)
		own.Relays = append(own.Relays, relay.GetId())
	}
	delete(byName, "")
	after := new(pb.Sites)
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		after.Sites = append(after.Sites, byName[name])
	}
	return after
}

// hasSites reports whether a list states the sites that the change wants.
func (c *relayChanger) hasSites(list *pb.RelayList) bool {
	return c.Site == nil || proto.Equal(c.sitesAfter(list.GetSites(), list), &pb.Sites{Sites: list.GetSites().GetSites()})
}
