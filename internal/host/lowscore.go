package host

import (
	"bytes"

	"kestrelgrid.example/assay/protocol"
)

// A score that is below the one before by over one part in fallParts is worth a warning.
const fallParts = 4

// pastScore is a sealed score, with the hash of the settings that it was made under.
type pastScore struct {
	score  uint64
	params []byte
}

// explainLowScore says so if the sealed score is all that the funds covered, or is well below the one before.
func (c *claimant) explainLowScore(v *view) {
	p, account := c.params(), v.standing.GetAccount()
	stakeable := capital(c.params(), account, c.host.config.Restake)
	now := &pastScore{score: v.standing.GetScore(), params: protocol.ParamsHash(p)}
	before := c.host.lastScore.Swap(now)
	switch {
	case now.score >= c.plan.Target:
	case now.score >= protocol.Affordable(p, stakeable):
		c.log.Warn("the funds limit the score", "score", now.score, "funds", stakeable, "earnings_kept_back", funds(account)-stakeable,
			"advice", "The host stopped working at the highest score whose stake it can cover. "+
				"`assay host test` says how much it needs; ask the market's operator or the host's owner for that. "+
				"With --restake it stakes its earnings too.")
	case before != nil && bytes.Equal(before.params, now.params) && now.score < before.score-before.score/fallParts:
		c.log.Warn("the score fell", "score", now.score, "before", before.score, "units", c.work.units(),
			"advice", "If units is as low as the score, the machine did less work: look for other load, or for heat. "+
				"Otherwise its last raise did not reach the keepers in time.")
	}
}
