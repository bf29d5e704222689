package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// faultyKeeper makes mistakes whenever it is in the roster, and is never there alone.
const faultyKeeper = 5

// chaos plays one epoch after another in an order that its seed decides. Hosts
// with an even index are honest, though they may be slow or absent.
type chaos struct {
	*ledgertest.Net
	t   *testing.T
	rng *rand.Rand
	// crowded networks have many hosts, whose commands mostly arrive in a few large entries.
	crowded bool
	// entries is the whole log.
	entries []*pb.Entry
	// moreSteps are taken besides the usual ones.
	moreSteps []func()

	// The rest is about the open epoch.
	// sent holds each command that was made, and delayed those that have yet to arrive.
	sent, delayed []*pb.Command
	// cheated holds, by root, how many of a claim's units are made up.
	cheated map[string]uint64
}

// underEachRules plays a test under every version that a network may still run.
func underEachRules(t *testing.T, test func(t *testing.T, rules uint32)) {
	for rules := uint32(protocol.Version5); rules <= protocol.Version; rules++ {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			t.Parallel()
			test(t, rules)
		})
	}
}

func newChaos(t *testing.T, rules uint32, seed uint64) *chaos {
	c := &chaos{t: t, rng: rand.New(rand.NewPCG(seed, 0)), crowded: seed%10 == 9}
	hosts := uint32(10)
	if c.crowded {
		hosts = 60
	}
	weights := make([]uint64, hosts)
	for i := range weights {
		weights[i] = 1 << c.rng.IntN(8)
	}
	c.Net = ledgertest.New(t, ledgertest.Config{Rules: rules, Weights: weights, Keepers: 1 + c.rng.IntN(5), Tune: func(p *pb.Params) {
		p.WorkMs, p.ValidationMs, p.EscalationMs = 2000, 2000, 2000
		p.EscalationSlots, p.MaxClaims = oneOf[uint32](c, 0, 128, 512), oneOf(c, hosts/2, hosts)
	}})
	c.Unsigned = seed%5 != 4 // signatures take most of the time
	c.OnEntry = func(entry *pb.Entry) { c.entries = append(c.entries, entry) }
	c.Start(fmt.Sprint(seed))
	return c
}

func oneOf[T any](c *chaos, items ...T) T { return items[c.rng.IntN(len(items))] }

func (c *chaos) oneIn(n int) bool { return c.rng.IntN(n) == 0 }

func honest(host int) bool { return host%2 == 0 }

// playEpoch takes random steps, and then leaves the epoch to working keepers and time.
func (c *chaos) playEpoch() ledger.Record {
	number := c.Open().Number()
	open := func() bool { return c.Open().Number() == number }
	c.sent, c.delayed, c.cheated = nil, nil, map[string]uint64{}
	steps := []func(){c.tick, c.tick, c.tick, c.hostStep, c.hostStep, c.hostStep, c.hostStep, c.keeperStep, c.keeperStep, c.deliver, c.trouble}
	steps = append(steps, c.moreSteps...)
	for left := c.rng.IntN(1500); left > 0 && open(); left-- {
		oneOf(c, steps...)()
	}
	c.RunWhile(open)
	return c.Settled
}

// send logs a command now, or holds it up.
func (c *chaos) send(cmd *pb.Command) {
	c.sent = append(c.sent, cmd)
	if c.crowded || c.oneIn(5) {
		c.delayed = append(c.delayed, cmd)
		return
	}
	logAsPreviewed(c.t, c.Net, cmd)
}

// logAsPreviewed applies a command at the time of the last entry, where Preview must foretell the result.
func logAsPreviewed(t *testing.T, n *ledgertest.Net, cmd *pb.Command) {
	t.Helper()
	preview, result := n.Open().PreviewAt(n.Open().Roster().GetKeepers()[0].GetId(), cmd), n.Log(cmd)[0]
	reason := pb.ReasonOf(preview.Err)
	if result.Receipt != nil && (reason == pb.Reason_REASON_DRIFTED || reason == pb.Reason_REASON_LIMIT) {
		return // keepers refuse two kinds of ballot that the log would take
	}
	if preview.Changes != result.Changes || reason != pb.ReasonOf(result.Err) || !preview.Changes && !proto.Equal(preview.Receipt, result.Receipt) {
		t.Fatalf("previewed %+v, applied %+v", preview, result)
	}
}

// deliver logs the delayed commands in any order, in an entry whose stamp may bring about a new phase.
func (c *chaos) deliver() {
	if len(c.sent) > 0 {
		c.delayed = append(c.delayed, oneOf(c, c.sent...))
	}
	c.rng.Shuffle(len(c.delayed), func(i, j int) { c.delayed[i], c.delayed[j] = c.delayed[j], c.delayed[i] })
	c.Now += c.rng.Int64N(20)
	c.Log(c.delayed...)
	c.delayed = nil
}

func (c *chaos) tick() {
	c.GoTo(c.Now + c.rng.Int64N(60))
}

func (c *chaos) trouble() {
	switch c.rng.IntN(25) {
	case 0:
		c.Outage(c.rng.Int64N(1500))
	case 1, 2:
		ids := c.rng.Perm(faultyKeeper)[:1+c.rng.IntN(faultyKeeper)]
		if len(ids) > 1 || ids[0]+1 != faultyKeeper {
			accept(c.t, changeRoster(c.Net, func(k *pb.Keeper) bool { return slices.Contains(ids, int(k.GetId())-1) }))
		}
	case 3:
		if h := oneOf(c, c.Hosts...); c.oneIn(3) {
			c.send(&pb.Command{Kind: &pb.Command_Goodbye{Goodbye: h.Goodbye(&pb.Goodbye{Epoch: c.Open().Number()})}})
		}
	case 4:
		params := proto.CloneOf(c.Open().NextParams())
		params.Cost, params.ValidationMs = oneOf[uint32](c, 1, 1, 2), oneOf[int64](c, 500, 2000)
		accept(c.t, c.Order(&pb.Order{Id: fmt.Sprint("params-", c.Open().Index()), Params: params, AtOnce: c.oneIn(4)}))
	}
}

func (c *chaos) hostStep() {
	for range len(c.Hosts) / 10 {
		c.act(c.rng.IntN(len(c.Hosts)))
	}
}

func (c *chaos) act(host int) {
	h := c.Hosts[host]
	standing := c.Open().Standing(h.Public())
	switch phase := c.Open().Phase(); {
	case phase == pb.Phase_PHASE_WORK && standing.GetScore() == 0:
		var missing uint64
		if !honest(host) {
			missing = oneOf[uint64](c, 0, 2, 10, score)
		}
		cmd := h.ClaimCommand(h.Work(score, score-missing))
		c.cheated[string(cmd.GetClaim().GetRoot())] = missing
		c.send(cmd)
	case phase < pb.Phase_PHASE_VALIDATION:
	case standing.GetScore() > 0 && !standing.GetOpened() && c.oneIn(2):
		c.send(h.OpeningCommand())
	default:
		round := oneOf[uint32](c, first, first, second)
		if votes := c.votes(host, round); len(votes) > 0 {
			c.send(h.BallotCommand(h.BallotOf(round, votes[:min(len(votes), protocol.MaxVotes)]...)))
		}
	}
}

// votes returns some of the votes that a host can cast. A dishonest one also colludes, guesses, and votes on slots that are not open to it.
func (c *chaos) votes(host int, round uint32) []vote.Vote {
	h, voter := c.Hosts[host], ledgertest.Voter(c.Honest)
	if !honest(host) {
		voter = oneOf(c, voter, c.Colluding, c.Colluding, ledgertest.Guessing)
	}
	if honest(host) || c.Round(round) == nil || !c.oneIn(4) {
		// Single votes show whether a claim is reviewed at the very one that decides it.
		votes := h.Votes(round, func(b vote.Brief) (*vote.Outputs, bool) {
			outputs, votes := voter(b)
			return outputs, votes && !c.oneIn(3)
		})
		return votes[:min(len(votes), oneOf(c, 1, math.MaxInt, math.MaxInt))]
	}
	var votes []vote.Vote
	for claim := range min(c.Open().Summary().GetSeal().GetClaims()+1, 12) {
		place := committee.Place{Claim: claim, Slot: uint16(c.rng.IntN(c.Round(round).Size()))}
		votes = append(votes, h.VoteOn(round, place, oneOf(c, nil, guessed)))
	}
	return votes
}

// keeperStep has one keeper give its share, rule on some samples of a claim, or call one.
func (c *chaos) keeperStep() {
	e := c.Open()
	keeper, claims := oneOf(c, e.Roster().GetKeepers()...).GetId(), e.Summary().GetSeal().GetClaims()
	if share := e.WantedShare(keeper); share != nil {
		c.send(&pb.Command{Kind: &pb.Command_Share{Share: share}})
	}
	if claims == 0 {
		return
	}
	claim := c.rng.Uint32N(claims)
	cover := e.Cover(claim, keeper)
	switch {
	case cover.OpenedAt == 0:
	case c.oneIn(6):
		c.send(&pb.Command{Kind: &pb.Command_Call{Call: &pb.Call{Epoch: e.Number(), Keeper: keeper, Claims: []uint32{claim, c.rng.Uint32N(claims + 1)}}}})
	case keeper == faultyKeeper:
		c.send(c.mistake(claim, cover))
	default:
		from := c.rng.IntN(puzzle.Samples)
		samples := oneOf(c, vote.Spot(), vote.Spot(), cover.Awaited, cover.Uncovered.Without(span(from, from+2)), span(from, from+40))
		c.send(c.Ruling(claim, keeper, samples))
	}
}

// mistake is any error that the rules claim to survive. A clean ruling on a wrong
// sample of its own stripe is not one: that is taken on its word.
func (c *chaos) mistake(claim uint32, cover court.Cover) *pb.Command {
	r := &pb.Ruling{Epoch: c.Open().Number(), Claim: claim, Keeper: faultyKeeper, Clean: cover.Awaited.Append(nil)}
	if cover.Awaited.Empty() {
		r.Wrong, r.Sample = true, c.rng.Uint32N(puzzle.Samples)
	}
	return &pb.Command{Kind: &pb.Command_Ruling{Ruling: r}}
}
