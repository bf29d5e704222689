package host

import "kestrelgrid.example/assay/protocol"

// banned reports whether no claim of the host's can count in the epoch. It still votes while it has a seat.
func (v *view) banned() bool { return protocol.BannedIn(v.standing.GetBan(), v.epoch.GetNumber()) }

// noteBan says once in an epoch why the host makes no claim.
func (c *claimant) noteBan(v *view) {
	if !v.banned() || c.warnedOfBan {
		return
	}
	c.warnedOfBan = true
	c.log.Warn("no claim is made", "why", protocol.DescribeBan(c.host.signer.Public(), v.standing.GetBan()),
		"advice", "Its funds stay its own. It claims again once the market's operator lifts the ban, or that ends.")
}
