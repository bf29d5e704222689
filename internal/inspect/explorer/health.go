package explorer

import (
	"fmt"
	"maps"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A few escalated claims and a little silence are ordinary. Past these shares, in percent, the page reports them.
const (
	manyEscalated = 10
	muchSilent    = 10
	muchUnbacked  = 5
	// Votes may still come after the midpoint, so only silence that would cost claims their quorum is reported then.
	tooSilentToPass = 100.0 / 3
)

// A change of leader costs a few seconds, and is no trouble. Only an outage explains a long wait for the seed.
const ordinaryOutageMs, slowSeedMs = 5000, 30_000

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

// outageTroubles lists what an epoch's record shows of times in which the keepers did not serve.
func outageTroubles(e *pb.Epoch) (found []trouble) {
	report := func(format string, args ...any) {
		found = append(found, trouble{Text: fmt.Sprintf("In epoch %d, ", e.GetNumber()) + fmt.Sprintf(format, args...)})
	}
	if e.GetAttempt() > 0 {
		report("the work phase began again, after a long outage, an order or an upgrade.")
	}
	if e.GetOutageMs() > ordinaryOutageMs {
		report("no majority of keepers served hosts for a time, which put its windows off by %s.", span(e.GetOutageMs()))
	}
	if waitMs := e.GetSeedAt() - e.GetSealedAt(); waitMs > slowSeedMs {
		report("keepers took %s to sign the seed.", span(waitMs))
	}
	return found
}

// absenceTroubles lists the classes of a sealed epoch in which much weight made no claim. Its summary shows that only once it is settled.
func absenceTroubles(e *pb.Epoch, members []member) (found []trouble) {
	all, absent := map[string]uint64{}, map[string]uint64{}
	for _, m := range members {
		all[m.Class] += m.Weight
		if m.Score == 0 {
			absent[m.Class] += m.Weight
		}
	}
	for _, class := range slices.Sorted(maps.Keys(absent)) {
		if share(absent[class], all[class]) <= muchUnbacked {
			continue
		}
		whose := "the weight"
		if class != protocol.MainClass {
			whose += " of class " + class
		}
		text := fmt.Sprintf("In epoch %d, %s of %s made no claim.", e.GetNumber(), percent(absent[class], all[class]), whose)
		found = append(found, trouble{text, fmt.Sprintf("/epochs/%d/hosts?show=all", e.GetNumber())})
	}
	return found
}

// epochTroubles lists what has gone wrong in an epoch. A fake that is caught is no trouble.
func epochTroubles(e *pb.Epoch) []trouble {
	found := outageTroubles(e)
	if e.GetSeal() == nil {
		return found
	}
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
	switch {
	case e.GetDutiesExcused():
		report("silent", "voting was cut into, so duties are excused.")
	case votingOver && share(silent, n.GetSlots()) > muchSilent:
		report("silent", "%s of the slots did not vote.", percent(silent, n.GetSlots()))
	case e.GetServedUntil() > e.GetMidpoint() && share(silent, n.GetSlots()) > tooSilentToPass:
		report("silent", "%s of the slots have not voted, and over half of their time has passed.", percent(silent, n.GetSlots()))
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
