package explain

import pb "kestrelgrid.example/assay/proto/assay/v1"

// Lasting is Claim for a record that may be out of date, or hold only a claim's facts. It says nothing that can change.
func Lasting(epoch *pb.Epoch, host *pb.HostRecord) []string {
	c := host.GetClaim()
	if c == nil {
		return Claim(epoch, host, nil, nil)
	}
	var t text
	t.say("Host %s claimed a score of %d in epoch %d, as claim %d.", who(host.GetName(), host.GetKey()), c.GetScore(), epoch.GetNumber(), c.GetIndex())
	if c.GetBond() != 0 {
		t.say("It locked a bond of %d.", c.GetBond())
	}
	if c.GetOpenedAt() != 0 {
		t.opening(epoch, c)
	}
	t.fact(epoch, "Acceptance", c.GetAcceptance())
	t.fact(epoch, "Verdict", c.GetVerdict())
	t.fact(epoch, "Resolution", c.GetResolution())
	return t
}
