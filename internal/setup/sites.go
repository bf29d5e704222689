package setup

import (
	"fmt"
	"maps"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// CheckSites refuses a plan that states sites, unless it has a name for each of so many keepers and for each relay.
func (p Plan) CheckSites(keepers int) error {
	if len(p.Sites) > 0 && len(p.Sites) != keepers+len(p.Relays) {
		return fmt.Errorf("%d keepers and %d relays need a site each, and %d are named", keepers, len(p.Relays), len(p.Sites))
	}
	for _, name := range p.Sites {
		if err := protocol.CheckName(name); err != nil {
			return fmt.Errorf("site %q: %w", name, err)
		}
	}
	return nil
}

// ListServers gives a new network its signed list of relays, with the sites, if the plan has either. It writes the relays' keys.
func (d *Dealt) ListServers(plan Plan) error {
	if len(plan.Relays)+len(plan.Sites) == 0 {
		return nil
	}
	list, err := d.Layout.AddRelays(d.Operator, d.Authority, nil, plan.Relays)
	if err != nil {
		return err
	}
	if len(plan.Sites) > 0 {
		list.Sites = plan.sitesOf(d.Network.GetKeepers(), list)
	}
	d.Network.Relays = d.Operator.Relays(list)
	return nil
}

func (p Plan) sitesOf(keepers []*pb.Keeper, list *pb.RelayList) *pb.Sites {
	byName := map[string]*pb.Site{}
	for i, name := range p.Sites {
		if byName[name] == nil {
			byName[name] = &pb.Site{Name: name}
		}
		if site := byName[name]; i < len(keepers) {
			site.Keepers = append(site.Keepers, keepers[i].GetId())
		} else {
			site.Relays = append(site.Relays, RelayAt(list, p.Relays[i-len(keepers)]).GetId())
		}
	}
	sites := new(pb.Sites)
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		sites.Sites = append(sites.Sites, byName[name])
	}
	return sites
}
