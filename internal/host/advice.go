package host

import pb "kestrelgrid.example/assay/proto/assay/v1"

const (
	adviceReach   = "The host keeps trying. If this lasts, check that it can reach the keepers, and run `assay status`."
	adviceVersion = "Check that this program and the network file are the ones that the market's operator publishes."
	adviceWait    = "Nothing to do: the host tries again."
	adviceRefetch = "Nothing to do: the host fetches the data again, and there is no penalty."
	adviceSlow    = "Give the host more cores with --cores, or lower --max-score: duties grow with weight."
)

var refusalAdvice = map[pb.Reason]string{
	pb.Reason_REASON_UNSPECIFIED:   adviceReach,
	pb.Reason_REASON_MALFORMED:     adviceVersion,
	pb.Reason_REASON_BAD_SIGNATURE: adviceVersion,
	pb.Reason_REASON_BAD_PROOF:     "The outputs changed after they were claimed. Test this machine's memory.",
	pb.Reason_REASON_UNFUNDED:      "Ask the market's operator to credit this host's key. `assay host test` says how much. The host claims once it has the funds.",
	pb.Reason_REASON_TOO_EARLY:     adviceWait,
	pb.Reason_REASON_TOO_LATE:      "Whatever was accepted earlier stands. If this recurs, check the machine's load and its link to the keepers.",
	pb.Reason_REASON_NOT_SEALED:    adviceWait,
	pb.Reason_REASON_DRIFTED:       adviceRefetch,
	pb.Reason_REASON_NOT_FOUND:     "The record does not have what the request names. The host goes on with the next epoch.",
	pb.Reason_REASON_CONFLICT:      "The record holds a claim that this process did not send. Check that the key runs on one machine only.",
	pb.Reason_REASON_LIMIT:         "Whatever was accepted earlier stands. The limit starts afresh in the next epoch.",
	pb.Reason_REASON_OVERLOADED:    adviceWait,
	pb.Reason_REASON_UNAVAILABLE:   adviceReach,
}

var fateAdvice = map[pb.Fate]string{
	pb.Fate_FATE_NOT_IN_COMMITTEE: adviceVersion,
	pb.Fate_FATE_LATE:             adviceSlow,
	pb.Fate_FATE_NO_SUCH_CLAIM:    adviceVersion,
	pb.Fate_FATE_NO_SUCH_SAMPLE:   adviceVersion,
	pb.Fate_FATE_NOT_CALLED:       "Nothing to do: the claim does not need this vote.",
	pb.Fate_FATE_DAMAGED_BRIEF:    adviceRefetch,
}

// advise says what the host's operator can do about an error.
func advise(err error) string {
	if advice, ok := refusalAdvice[pb.ReasonOf(err)]; ok {
		return advice
	}
	return adviceVersion
}
