package explorer

import (
	"fmt"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A few escalated claims and a little silence are ordinary. Past these shares, in percent, the page reports them.
const (
	manyEscalated = 10
	muchSilent    = 10
	muchUnbacked  = 5
)

// trouble is one reason why not all is well, with the page that says more.
type trouble struct{ Text, Address string }

// keeperTroubles lists what is wrong with the keepers and the open epoch, as one keeper sees them.
func keeperTroubles(h head) (found []trouble) {
	for _, id := range h.status.GetMembers() {
		if !slices.Contains(h.status.GetLive(), id) {
			found = append(found, trouble{fmt.Sprintf("Keeper %d is down or cut off.", id), "/keepers"})
		}
	}
	if protocol.KeptWaiting(h.open) {
		found = append(found, trouble{Text: "The operator holds the network, so no epoch begins."})
	}
	return found
}

// epochTroubles lists what went wrong in a sealed epoch. A fake that is caught is no trouble.
func epochTroubles(e *pb.Epoch) (found []trouble) {
	n := e.GetCounts()
	report := func(list, format string, args ...any) {
		text := fmt.Sprintf("In epoch %d, ", e.GetNumber()) + fmt.Sprintf(format, args...)
		found = append(found, trouble{text, fmt.Sprintf("/epochs/%d/hosts?show=%s", e.GetNumber(), list)})
	}
	if n.GetClaims() == 0 {
		report("all", "no host made a claim.")
	}
	if escalated := protocol.Escalated(e); share(escalated, n.GetClaims()) > manyEscalated {
		var small string
		if escalated < n.GetUndecided() {
			small = fmt.Sprintf(" Of those, %s are of small classes, where every claim is.", number(n.GetUndecided()-escalated))
		}
		report("escalated", "%s of %s had to be escalated.%s", number(n.GetUndecided()), count(n.GetClaims(), "claim"), small)
	}
	silent, votingOver := n.GetSlots()-n.GetSlotsVoted(), e.GetPhase() > pb.Phase_PHASE_VALIDATION
	if e.GetDutiesExcused() {
		report("silent", "voting was cut into, so duties are excused.")
	} else if votingOver && share(silent, n.GetSlots()) > muchSilent {
		report("silent", "%s of the slots did not vote.", percent(silent, n.GetSlots()))
	}
	if n.GetDisplaced() > 0 {
		report("all", "%s found no place.", count(n.GetDisplaced(), "claim"))
	}
	if unbacked := e.GetStayingWeight() - e.GetBackedWeight(); share(unbacked, e.GetStayingWeight()) > muchUnbacked {
		report("all", "the accepted work backed only %s of the weight.", percent(e.GetBackedWeight(), e.GetStayingWeight()))
	}
	for _, c := range e.GetClasses() {
		if share(c.GetStayingWeight()-c.GetBackedWeight(), c.GetStayingWeight()) > muchUnbacked {
			report("all", "the accepted work backed only %s of the weight of class %s.", percent(c.GetBackedWeight(), c.GetStayingWeight()), c.GetName())
		}
	}
	return found
}
