package host

import (
	"bytes"
	"fmt"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// A score that is below the one before by over one part in fallParts is worth a warning.
	fallParts   = 4
	limitedText = "The funds limited this host's last sealed score to %d.\n"
)

// pastScore is a sealed score, with the hash of the settings that it was made under.
type pastScore struct {
	score  uint64
	params []byte
	// limited is set if the funds covered no more, and the host wanted more.
	limited bool
}

// explainLowScore says so if the sealed score is all that a limit or the funds allowed, or is well below the one before.
func (c *claimant) explainLowScore(v *view) {
	p, account := c.params(), v.standing.GetAccount()
	stakeable := capital(c.params(), account, c.host.config.Restake)
	now := &pastScore{score: v.standing.GetScore(), params: protocol.ParamsHash(p)}
	now.limited = now.score < c.plan.Target && now.score >= protocol.Affordable(p, stakeable)
	before := c.host.lastScore.Swap(now)
	if dir := c.host.config.Dir; dir != nil && (before == nil || before.limited != now.limited || now.limited && before.score != now.score) {
		c.host.limited.submit(c.host.life, func() error { return saveLimited(dir, c.host.config.Network, now) })
	}
	switch {
	case now.score == puzzle.MaxScore:
		c.log.Warn("the score is the highest that the rules allow", "score", now.score,
			"advice", "Ask the market's operator to raise the puzzle's cost.")
	case now.score >= c.plan.Target:
		c.log.Info("the work stopped at --max-score", "limit", c.plan.Target)
	case now.limited:
		c.log.Warn("the funds limit the score", "score", now.score, "funds", stakeable, "earnings_kept_back", funds(account)-stakeable,
			"advice", "The host stopped working at the highest score whose stake it can cover. "+
				"`assay host test` says how much it needs; ask the market's operator or the host's owner for that. "+
				"With --restake it stakes its earnings too.")
	case before != nil && bytes.Equal(before.params, now.params) && now.score < before.score-before.score/fallParts:
		c.log.Warn("the score fell", "score", now.score, "before", before.score, "units", c.outputs.units(),
			"advice", "If units is as low as the score, the machine did less work: look for other load, or for heat. "+
				"Otherwise its last raise did not reach the keepers in time.")
	}
}

func saveLimited(dir disk.FS, network []byte, last *pastScore) error {
	if last.limited {
		return disk.WriteFile(dir, limitedMarker.on(network), fmt.Appendf(nil, limitedText, last.score))
	}
	return limitedMarker.remove(dir, network)
}

// recallLimited takes up what an earlier process knew, unless this one has seen a seal. It may hang with the disk.
func (h *Host) recallLimited() {
	files, err := limitedMarker.find(h.config.Dir, h.config.Network)
	if err != nil {
		return
	}
	last := &pastScore{limited: len(files) > 0}
	if last.limited {
		// A marker whose score cannot be read counts for any target.
		text, _ := disk.ReadFile(h.config.Dir, files[len(files)-1])
		_, _ = fmt.Sscanf(string(text), limitedText, &last.score)
	}
	h.lastScore.CompareAndSwap(nil, last)
}

// shortOfFunds reports whether more funds would let the host claim more.
func (t *epochRun) shortOfFunds(v *view) bool {
	p, config := t.params(), t.host.config
	least := t.prices().leastClaim(*config.MaxLoss)
	if v.leaving || t.target < least {
		return false
	}
	last := t.host.lastScore.Load()
	wantsMore := last != nil && last.limited && last.score < t.target
	return wantsMore || protocol.Affordable(p, capital(p, v.standing.GetAccount(), config.Restake)) < least
}
