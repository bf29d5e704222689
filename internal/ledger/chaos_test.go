package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	chaosHosts = 10
	// faultyKeeper makes mistakes whenever it is in the roster, and is never there alone.
	faultyKeeper = 5
)

// chaos plays one epoch after another in an order that its seed decides. Hosts
// with an even index are honest, though they may be slow or absent.
type chaos struct {
	*ledgertest.Net
	t   *testing.T
	rng *rand.Rand

	// The rest is about the open epoch.
	entries []*pb.Entry
	// sent holds each command that was made, and delayed those that have yet to arrive.
	sent, delayed []*pb.Command
	// cheated holds, by root, how many of a claim's units are made up.
	cheated map[string]uint64
}

func newChaos(t *testing.T, seed uint64) *chaos {
	c := &chaos{t: t, rng: rand.New(rand.NewPCG(seed, 0))}
	weights := make([]uint64, chaosHosts)
	for i := range weights {
		weights[i] = 1 << c.rng.IntN(8)
	}
	c.Net = ledgertest.New(t, ledgertest.Config{Name: fmt.Sprint(seed), Weights: weights, Keepers: 1 + c.rng.IntN(5), Tune: func(p *pb.Params) {
		p.WorkMs, p.ValidationMs, p.EscalationMs = 2000, 2000, 2000
		p.EscalationSlots, p.MaxClaims = oneOf[uint32](c, 0, 128, 512), oneOf[uint32](c, chaosHosts/2, chaosHosts)
	}})
	return c
}

func oneOf[T any](c *chaos, items ...T) T { return items[c.rng.IntN(len(items))] }

func (c *chaos) oneIn(n int) bool { return c.rng.IntN(n) == 0 }

func honest(host int) bool { return host%2 == 0 }

// playEpoch takes random steps, and then leaves the epoch to working keepers and time.
func (c *chaos) playEpoch() *ledger.Epoch {
	e := c.Open()
	c.entries, c.sent, c.delayed, c.cheated = nil, nil, nil, map[string]uint64{}
	c.OnEntry = func(entry *pb.Entry) { c.entries = append(c.entries, entry) }
	steps := []func(){c.tick, c.tick, c.tick, c.hostStep, c.hostStep, c.hostStep, c.hostStep, c.keeperStep, c.deliver, c.trouble}
	for left := c.rng.IntN(1500); left > 0 && c.Open() == e; left-- {
		oneOf(c, steps...)()
	}
	c.RunWhile(func() bool { return c.Open() == e })
	return e
}

// send logs a command now, or holds it up.
func (c *chaos) send(cmd *pb.Command) {
	c.sent = append(c.sent, cmd)
	if c.oneIn(5) {
		c.delayed = append(c.delayed, cmd)
		return
	}
	c.log(cmd)
}

// log applies a command at the time of the last entry, where Preview must foretell the result.
func (c *chaos) log(cmd *pb.Command) {
	preview, result := c.Preview(cmd), c.Log(cmd)[0]
	if preview.Changes != result.Changes || pb.ReasonOf(preview.Err) != pb.ReasonOf(result.Err) {
		c.t.Fatalf("previewed %+v, applied %+v", preview, result)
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
	c.Now += c.rng.Int64N(60)
	c.Log()
}

func (c *chaos) trouble() {
	switch c.rng.IntN(25) {
	case 0:
		c.Now += c.rng.Int64N(1500)
		c.Log()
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
		params := proto.CloneOf(c.NextParams())
		params.Cost, params.ValidationMs = oneOf[uint32](c, 1, 1, 2), oneOf[int64](c, 500, 2000)
		accept(c.t, c.Order(&pb.Order{Id: fmt.Sprint("params-", c.Index()), Params: params, AtOnce: c.oneIn(4)}))
	}
}

// changeRoster orders a roster of those of keepers 1 to 5 that stay.
func changeRoster(n *ledgertest.Net, stays func(*pb.Keeper) bool) ledger.Result {
	r := ledgertest.Roster(n.Roster().GetGeneration()+1, 5)
	r.Keepers = slices.DeleteFunc(r.Keepers, func(k *pb.Keeper) bool { return !stays(k) })
	r.Commits = r.Commits[:protocol.Majority(len(r.Keepers))]
	return n.Order(&pb.Order{Id: fmt.Sprint("roster-", r.GetGeneration()), Roster: r})
}

func (c *chaos) hostStep() {
	i := c.rng.IntN(chaosHosts)
	h := c.Hosts[i]
	standing := c.Standing(h.Public())
	switch phase := c.Open().Phase(); {
	case phase == pb.Phase_PHASE_WORK && standing.GetScore() == 0:
		var missing uint64
		if !honest(i) {
			missing = oneOf[uint64](c, 0, 2, 10, score)
		}
		cmd := h.ClaimCommand(h.Work(score, score-missing))
		c.cheated[string(cmd.GetClaim().GetRoot())] = missing
		c.send(cmd)
	case phase < pb.Phase_PHASE_VALIDATION:
	case standing.GetScore() > 0 && !standing.GetOpened() && c.oneIn(2):
		c.send(h.OpeningCommand())
	default:
		if b := h.Draft(oneOf[uint32](c, first, first, second), c.voter(i)); len(b.GetClaims()) > 0 {
			c.send(h.BallotCommand(b))
		}
	}
}

func (c *chaos) voter(host int) ledgertest.Voter {
	return func(b *protocol.Brief) (uint64, bool) {
		choice, _ := c.Honest(b)
		if !honest(host) {
			choice = oneOf(c, choice, choice, protocol.ChoiceValid, protocol.ChoiceValid, c.rng.Uint64N(puzzle.Samples+8))
		}
		return choice, !c.oneIn(3)
	}
}

// keeperStep has one keeper give its share, or do one task of any age.
func (c *chaos) keeperStep() {
	if share := c.WantedShare(oneOf(c, c.Roster().GetKeepers()...).GetId()); share != nil {
		c.send(&pb.Command{Kind: &pb.Command_Share{Share: share}})
	}
	c.Tasks = slices.DeleteFunc(c.Tasks, func(t ledger.Task) bool { return len(c.Eligible(t)) == 0 })
	if len(c.Tasks) == 0 {
		return
	}
	i := c.rng.IntN(len(c.Tasks))
	task := c.Tasks[i]
	ruling := c.Rerun(task).Run(oneOf(c, c.Eligible(task)...))
	if ruling.GetKeeper() == faultyKeeper {
		c.mistake(ruling)
	}
	cmd := &pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}}
	// A task whose ruling counted is forgotten, so the ledger must hand out any that follows.
	if c.Preview(cmd).Changes {
		c.Tasks = slices.Delete(c.Tasks, i, i+1)
		c.sent = append(c.sent, cmd)
		c.log(cmd)
	}
}

// mistake is any error that the rules claim to survive. A clean spot check or
// re-run of a false claim is not one: that is taken on one keeper's word.
func (c *chaos) mistake(r *pb.Ruling) {
	if r.GetScope() == pb.Scope_SCOPE_SAMPLE {
		r.Wrong = !r.GetWrong()
	} else {
		r.Wrong, r.Sample = true, c.rng.Uint32N(puzzle.SpotSamples)
	}
}
