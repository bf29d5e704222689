package replica

// Hosts' windows run by the log's stamps, and the rules make up only for a gap between
// two of them. So while the keepers can commit but cannot serve, the leader stamps
// nothing, and that time counts as an outage.
//
// No client can keep a pause up. Applying needs no new entry, and all that a keeper lets
// in at once takes it less than behindTicks. Only keepers' own probes decide on proofs.

// pausedStampGapMs is the time between two rounds of stamps while no proof can be stored, so that the
// operator can still give orders. It is longer than any outage's shortest gap, and shorter than a post's life.
const pausedStampGapMs = 10_000

// Why the record pauses.
const (
	pauseUnapplied = "the record pauses, as most keepers have stopped applying its entries"
	pauseNoProofs  = "the record pauses, as openings' proofs cannot be stored on a majority of keepers"
)

type pause struct {
	reason    string // empty while the record runs
	runTick   int64  // when it last ran
	stampedMs int64  // when this node last stamped, by the monotonic clock
}

// tickPause judges by the keepers that do not lag, since the others have sent their hosts away.
func (n *Node) tickPause() {
	var serving []*link
	lagging := false
	for _, id := range n.voters() {
		switch l := n.link(id); {
		case !n.ready(id):
		case l.progress.lagging:
			lagging = true
		default:
			serving = append(serving, l)
		}
	}
	p := &n.pause
	switch {
	case lagging && len(serving) == 0, most(serving, func(l *link) bool { return l.progress.backlogged }):
		p.reason = pauseUnapplied
	case most(serving, func(l *link) bool { return l.progress.noProofs }):
		p.reason = pauseNoProofs
	default:
		p.reason, p.runTick = "", n.ticks
	}
}

func (n *Node) mayStamp() bool {
	if n.pause.reason == pauseNoProofs {
		_, mono := n.cfg.Clock()
		return mono-n.pause.stampedMs >= pausedStampGapMs
	}
	return n.pause.reason == ""
}
