package buildtest

// NextRelease turns this program into a release with one more version of the rules. That halves
// each fee, as the judge knows too, and hosts must know it.
var NextRelease = []Mutation{
	Rewrite("newest-rules", "Version7", "$0 + 1"),
	Rewrite("host-changes", "[]uint32{HostRules}", "append($0, Version)"),
	Rewrite("fee", "$fee = $due", "$0\nif $recv.rules() == protocol.Version { $fee /= 2 }"),
	Rewrite("judged-fee", "$rec.fee($claim)", "$0 >> ($rec.summary.GetVersion() / protocol.Version)"),
}
