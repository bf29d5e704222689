package behaviour

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// maxFakeScore bounds the made-up outputs of a crowd to 1 GiB.
	maxFakeScore = 1 << 26
	// fakePosts is how many requests a crowd has in flight.
	fakePosts  = 128
	watchMs    = 20_000
	retryPause = 200 * time.Millisecond
)

// Crowd plays many fakes at the cost of little more than their signatures, as
// an attacker would. They share one watch on the epoch, and one list of made-up outputs.
type Crowd struct {
	api              host.API
	funded, unfunded []Player
	outputs          []byte
}

// NewCrowd prepares fakes that follow the epoch through api.
func NewCrowd(api host.API, fakes []Player) (*Crowd, error) {
	c := &Crowd{api: api}
	for _, p := range fakes {
		if p.Score > maxFakeScore {
			return nil, fmt.Errorf("a fake can claim at most %d units, not %d", maxFakeScore, p.Score)
		}
		for unit := uint64(len(c.outputs)) / puzzle.OutputSize; opens(p) && unit < p.Score; unit++ {
			output := madeUp{}.Unit(puzzle.Job{}, unit)
			c.outputs = append(c.outputs, output[:]...)
		}
		if p.Funded {
			c.funded = append(c.funded, p)
		} else {
			c.unfunded = append(c.unfunded, p)
		}
	}
	return c, nil
}

// step is the stretch of an epoch in which fakes have one thing to do.
type step struct {
	epoch   uint64
	attempt uint32
	phase   pb.Phase
}

// Run plays the fakes until ctx ends.
func (c *Crowd) Run(ctx context.Context) {
	var (
		revision uint64
		current  step
		stop     = func() {}
	)
	defer func() { stop() }()
	for ctx.Err() == nil {
		response, err := c.api.Watch(ctx, &pb.WatchRequest{AfterRevision: revision, WaitMs: watchMs})
		if err != nil {
			_ = client.Pause(ctx, retryPause, err) // its only error is the end of ctx
			continue
		}
		epoch := response.GetEpoch()
		if epoch.GetRevision() < revision {
			continue
		}
		revision = epoch.GetRevision()
		if next := (step{epoch.GetNumber(), epoch.GetAttempt(), min(epoch.GetPhase(), pb.Phase_PHASE_VALIDATION)}); next != current {
			stop()
			current, stop = next, c.start(ctx, next.phase, epoch)
		}
	}
}

// start begins the posts of one step. The function that it returns ends them.
func (c *Crowd) start(ctx context.Context, phase pb.Phase, epoch *pb.Epoch) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	each := func(players []Player, post func(context.Context, Player, *pb.Epoch) error) {
		group.Go(func() error { return postAll(ctx, players, epoch, post) })
	}
	switch phase {
	case pb.Phase_PHASE_WORK:
		each(c.funded, c.claim)
		each(c.unfunded, c.claim)
	case pb.Phase_PHASE_VALIDATION:
		each(c.funded, c.open)
	}
	return func() {
		cancel()
		_ = group.Wait() // its only error is the end of ctx
	}
}

// postAll makes one post for each active fake. Funded ones insist until they have an answer.
func postAll(ctx context.Context, players []Player, epoch *pb.Epoch, post func(context.Context, Player, *pb.Epoch) error) error {
	var group errgroup.Group
	group.SetLimit(fakePosts)
	for _, p := range players {
		if ctx.Err() != nil || !p.Group.Active(epoch.GetNumber()) {
			continue
		}
		group.Go(func() error {
			for err := post(ctx, p, epoch); p.Funded && client.Retryable(err); err = post(ctx, p, epoch) {
				if err := client.Pause(ctx, retryPause, err); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func opens(p Player) bool { return p.Funded && !p.Group.Vanish }

// tree commits to a fake's outputs. Each claim's tree has its own salt, so none can be shared.
func (c *Crowd) tree(p Player, epoch *pb.Epoch) *puzzle.Tree {
	salt := puzzle.NewSalt(p.Signer.Network, epoch.GetNumber(), p.Signer.Public())
	outputs := c.outputs[:p.Score*puzzle.OutputSize]
	if p.Group.Zeros {
		outputs = make([]byte, len(outputs)) // the right ones, if the module fails on every unit
	}
	return protocol.Layout(epoch).NewTree(salt, outputs)
}

func (c *Crowd) claim(ctx context.Context, p Player, epoch *pb.Epoch) error {
	root := p.Signer.Public() // any 32 bytes will do for a claim that is never opened
	if opens(p) {
		root = c.tree(p, epoch).Root()
	}
	claim := &pb.Claim{Epoch: epoch.GetNumber(), Challenge: epoch.GetChallenge(), Score: p.Score, Root: root, Class: p.Class}
	_, err := p.Line.PostClaim(ctx, &pb.PostClaimRequest{Claim: p.Signer.Claim(claim)})
	return err
}

func (c *Crowd) open(ctx context.Context, p Player, epoch *pb.Epoch) error {
	if !opens(p) {
		return nil
	}
	tree := c.tree(p, epoch)
	opening := &pb.Opening{Epoch: epoch.GetNumber(), SealId: epoch.GetSeal().GetId(), Score: p.Score, Root: tree.Root()}
	opening.Outputs, opening.Proof = tree.Open(puzzle.Pick(opening.GetSealId(), p.Signer.Public(), p.Score))
	_, err := p.Line.PostOpening(ctx, &pb.PostOpeningRequest{Opening: p.Signer.Opening(opening)})
	return err
}
