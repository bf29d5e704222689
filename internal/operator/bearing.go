package operator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// advisedKeepers is the fewest that bear both a liar and the loss of one site in three. journal/six-keepers.md has the reasons.
const advisedKeepers = 6

// Bearing says which faults a roster bears.
type Bearing struct {
	// Keepers are those that vote.
	Keepers []uint64
	// Relays has the sites too. It may be nil.
	Relays *pb.RelayList
	// Rules is the version in force.
	Rules uint32
	// Unconfirmed is set if too few keepers have been seen to follow the last change of the roster.
	Unconfirmed bool
}

// BearingOf describes the roster that keepers agree on. It is false if no keeper with a disk has answered.
func BearingOf(status *pb.NetworkStatus, relays *pb.RelayList) (Bearing, bool) {
	var hasDisk, hasChanged bool
	for _, report := range slices.Concat(status.GetKeepers(), status.GetLeaving()) {
		s := report.GetStatus()
		hasDisk = hasDisk || s.GetDiskIndex() > 0
		hasChanged = hasChanged || cmp.Or(s.GetOrdered(), s.GetRoster()).GetGeneration() > setup.FirstGeneration
	}
	agreed, _ := client.Agreed(status)
	voters := agreed.GetMembers()
	if !hasDisk || len(voters) == 0 {
		return Bearing{}, false
	}
	return Bearing{
		Keepers: voters, Relays: relays, Rules: protocol.RulesOf(agreed.GetEpoch()),
		Unconfirmed: hasChanged && countFollowing(status, voters) < followersNeeded(len(voters)),
	}, true
}

// String has a line on what the roster bears, and another on how to do better, if there is a way.
func (b Bearing) String() string {
	borne := "One keeper bears no fault but a restart."
	if len(b.Keepers) > 1 {
		borne = fmt.Sprintf("Of %d keepers, %d may be down. %s %s", len(b.Keepers), b.spare(), b.onSites(), b.onALiar())
	}
	return strings.TrimSpace(borne + "\n" + strings.Join(b.advice(), " "))
}

func (b Bearing) spare() int { return len(b.Keepers) - protocol.Majority(len(b.Keepers)) }

// bySite returns the keepers of each site. Those with none stated are under the empty name.
func (b Bearing) bySite() map[string][]uint64 {
	sites := map[string][]uint64{}
	for _, id := range b.Keepers {
		name := protocol.SiteOfKeeper(b.Relays.GetSites(), id)
		sites[name] = append(sites[name], id)
	}
	return sites
}

// vitalSites returns the names of those without which no majority is left.
func (b Bearing) vitalSites() []string {
	sites := b.bySite()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(sites)), func(name string) bool { return name == "" || len(sites[name]) <= b.spare() })
}

// relaysBySite is bySite for the relays.
func (b Bearing) relaysBySite() map[string][]uint64 {
	sites := map[string][]uint64{}
	for _, relay := range b.Relays.GetRelays() {
		name := protocol.SiteOfRelay(b.Relays.GetSites(), relay.GetId())
		sites[name] = append(sites[name], relay.GetId())
	}
	return sites
}

// siteOfAllRelays returns the name of a site that has every relay, or "". Hosts call no keeper while a relay is listed.
func (b Bearing) siteOfAllRelays() string {
	if names := slices.Collect(maps.Keys(b.relaysBySite())); len(names) == 1 {
		return names[0]
	}
	return ""
}

// RelayWarning says so if one site has every relay.
func (b Bearing) RelayWarning() string {
	if site := b.siteOfAllRelays(); site != "" {
		return fmt.Sprintf("The loss of site %q would cut off every host, as it has every relay.", site)
	}
	return ""
}

func (b Bearing) onSites() string {
	switch unstated, vital := b.bySite()[""], b.vitalSites(); {
	case len(vital) > 0:
		return strings.TrimSpace(fmt.Sprintf("The loss of site %q would stop the record. %s", vital[0], b.RelayWarning()))
	case b.siteOfAllRelays() != "":
		return b.RelayWarning()
	case len(unstated) == len(b.Keepers):
		return "Their sites are not stated."
	case len(unstated) > 0:
		return fmt.Sprintf("Keepers %v have no stated site.", unstated)
	case len(b.relaysBySite()[""]) > 0:
		return fmt.Sprintf("Relays %v have no stated site.", b.relaysBySite()[""])
	}
	return "Any one site may be lost."
}

func (b Bearing) onALiar() string {
	switch {
	case len(b.Keepers)%2 == 1 || b.Rules < protocol.Version7:
		return "One that lies can fork the record."
	case b.Unconfirmed:
		return fmt.Sprintf("One that lies cannot fork the record, provided that %d have followed the last change of keepers; fewer say so now.", followersNeeded(len(b.Keepers)))
	}
	return "One that lies cannot fork the record."
}

func (b Bearing) advice() (steps []string) {
	const goal = "Six keepers, two in each of three sites, bear a lost site and a liar:"
	count := len(b.Keepers)
	switch {
	case b.Rules < protocol.Version7:
		return []string{goal, "first activate rules 7, with `assay upgrade activate`."}
	case count < advisedKeepers:
		return []string{goal, fmt.Sprintf("add %d with `assay keepers add`.", advisedKeepers-count)}
	case count%2 == 1:
		steps = append(steps, "An even number bears a liar: see `assay keepers remove`.")
	}
	if len(b.vitalSites()) > 0 {
		steps = append(steps, fmt.Sprintf("Give no site more than %d: move one with `assay keepers replace`.", b.spare()))
	}
	if len(b.bySite()[""]) > 0 {
		steps = append(steps, "State each keeper's site with `assay sites set`.")
	}
	if b.siteOfAllRelays() != "" {
		steps = append(steps, "Add a relay in another site with `assay relays add`.")
	}
	return steps
}

// refuseOddRoster keeps a Cautious operator from giving up the protection against a liar. A network that was founded
// with an odd number and states no sites is let through: programs for version 6 pass through six when they add and then remove.
func (o Operator) refuseOddRoster(ctx context.Context, now *pb.GetSettingsResponse, order *pb.Order) error {
	from, to := now.GetRoster().GetKeepers(), order.GetRoster().GetKeepers()
	isAdvised := func(keepers []*pb.Keeper) bool { return len(keepers) >= advisedKeepers && len(keepers)%2 == 0 }
	if !o.Cautious || !isAdvised(from) || len(to)%2 == 0 {
		return nil
	}
	o.knownRelays(ctx) // the sites come with them
	if !isAdvised(o.genesis.GetRoster().GetKeepers()) && o.Client.Relays().GetSites() == nil {
		return nil
	}
	return fmt.Errorf("among %d keepers one that lies can fork the record, which among the present %d it cannot; "+
		"`assay keepers replace` changes a keeper in one step; %w", len(to), len(from), ErrNeedsForce)
}

// followersNeeded is how many of a new roster must have committed the change before the old one can no longer go another way.
// An even roster needs one more than a majority, since the one before it may have been odd, and a liar can close that twice.
func followersNeeded(keepers int) int {
	if keepers%2 == 1 {
		return protocol.Majority(keepers)
	}
	return min(protocol.Majority(keepers)+1, keepers)
}

// countFollowing counts those of some keepers whose own logs have made just them the voters. An empty disk only repeats its network file.
func countFollowing(status *pb.NetworkStatus, voters []uint64) (count int) {
	for _, report := range slices.Concat(status.GetKeepers(), status.GetLeaving()) {
		if s := report.GetStatus(); slices.Contains(voters, report.GetKeeper()) && s.GetDiskIndex() > 0 && slices.Equal(s.GetMembers(), voters) {
			count++
		}
	}
	return count
}

// AwaitChange returns once a change to a roster is complete, so that the roster bears all that it can.
func (o Operator) AwaitChange(ctx context.Context, roster *pb.Roster, patience time.Duration) error {
	const pause = 200 * time.Millisecond
	voters := setup.IDs(roster.GetKeepers())
	needed := followersNeeded(len(voters))
	for giveUpAt := time.Now().Add(patience); ; {
		following := countFollowing(o.Client.Survey(ctx, surveyTimeout), voters)
		if following >= needed {
			return nil
		}
		if err := client.Pause(ctx, pause, nil); err != nil {
			return err
		}
		if time.Now().After(giveUpAt) {
			return pb.Refuse(pb.Reason_REASON_UNAVAILABLE,
				"the change is ordered, but after %v only %d of the keepers %v have followed it, and %d must; see `assay status`", patience, following, voters, needed)
		}
	}
}
