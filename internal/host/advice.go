package host

import (
	"errors"
	"fmt"
	"strings"

	"kestrelgrid.example/assay/internal/consensus/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	adviceReach    = "The host keeps trying. If this lasts, check that it can reach the keepers or their relays, and run `assay status`."
	adviceVersion  = "Check that this program and the network file are the ones that the market's operator publishes."
	adviceWait     = "Nothing to do: the host tries again."
	adviceRefetch  = "Nothing to do: the host fetches the data again, and there is no penalty."
	adviceDisk     = "Free or repair the disk that holds the host's folder."
	adviceFault    = "It was caught before it could cost the bond. Test this machine's memory and cooling."
	adviceDisagree = "The host casts no vote on it. Test this machine's memory, and tell the market's operator."
	adviceSlow     = "give the host more cores with --cores, or lower --max-score: duties grow with weight."
	adviceLate     = "Late votes are paid until the settlement, unless their lateness leaves a claim undecided. If this recurs, " + adviceSlow
	adviceBehind   = "Claims that still need a vote go first, and the pay shrinks by the share left undone. " +
		"To keep up, " + adviceSlow
	adviceTwin = "Two machines with one key earn as one. Stop the other, or give it its own key. " +
		"If you run no other, the key is stolen: have its owner replace it, or leave and move to a new one."
	adviceModule  = "The fault is the module's, and the bond is safe. Tell the market's operator, who can order another puzzle."
	adviceUpgrade = "Install the release that the market's operator names, and start it on the same folder. " +
		"Until then the host neither claims nor votes, and its bond is safe."
	adviceKeepersUpgrade = "Start the keepers' release on this folder at once, and upgrade only after they have. " +
		"This release cannot open a claim with them. An unopened claim earns nothing, and under the first release it loses its bond."
)

var refusalAdvice = map[pb.Reason]string{
	pb.Reason_REASON_UNSPECIFIED:   adviceReach,
	pb.Reason_REASON_MALFORMED:     adviceVersion,
	pb.Reason_REASON_BAD_SIGNATURE: adviceVersion,
	pb.Reason_REASON_BAD_PROOF:     "The outputs changed after they were claimed. Test this machine's memory.",
	pb.Reason_REASON_UNFUNDED: "Ask the market's operator to credit this host's key, or its owner to fund it. " +
		"`assay host test` says how much. The host claims once it has the funds.",
	pb.Reason_REASON_WRONG_KEY: "If this is a new key, the host starts once its owner has run `assay owner replace`. " +
		"If it has been replaced, stop this process.",
	pb.Reason_REASON_TOO_EARLY: adviceWait,
	pb.Reason_REASON_TOO_LATE: "Whatever was accepted earlier stands. " +
		"If this recurs, check the machine's load and its link to the keepers.",
	pb.Reason_REASON_OUTDATED:    adviceUpgrade,
	pb.Reason_REASON_NOT_SEALED:  adviceWait,
	pb.Reason_REASON_DRIFTED:     adviceRefetch,
	pb.Reason_REASON_NOT_FOUND:   "The record lacks what the request names. The host goes on with the next epoch.",
	pb.Reason_REASON_CONFLICT:    "Check that the key runs on one machine only.",
	pb.Reason_REASON_LIMIT:       "Whatever was accepted earlier stands. A claim is tried again at its next raise.",
	pb.Reason_REASON_OVERLOADED:  adviceWait,
	pb.Reason_REASON_UNAVAILABLE: adviceReach,
}

var fateAdvice = map[pb.Fate]string{
	pb.Fate_FATE_LATE:          adviceLate,
	pb.Fate_FATE_DAMAGED_BRIEF: adviceRefetch,
}

// keepersAreOlder reports whether an error shows keepers of an earlier release. Of a failed handshake, the client passes on only the text.
func keepersAreOlder(err error) bool {
	return errors.Is(err, errOlderRules) || strings.Contains(fmt.Sprint(err), pki.ErrUnendorsed.Error())
}

// advise says what the host's operator can do about an error.
func advise(err error) string {
	switch {
	case errors.Is(err, errNewerRules):
		return adviceUpgrade
	case keepersAreOlder(err):
		return adviceKeepersUpgrade
	case errors.Is(err, errDamagedEpoch):
		return adviceVersion
	}
	if advice, ok := refusalAdvice[pb.ReasonOf(err)]; ok {
		return advice
	}
	return adviceVersion
}
