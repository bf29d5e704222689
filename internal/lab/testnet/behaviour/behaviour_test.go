package behaviour

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

func populate(t *testing.T, groups string) *scenario.Population {
	path := filepath.Join(t.TempDir(), "scenario.toml")
	text := "epochs = 2\nhosts = { count = 20, weights = \"equal\", mean_score = 1000 }\ngroup = [" + groups + "]"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return s.Populate()
}

func first(p *scenario.Population, b scenario.Behaviour) scenario.Host {
	for i := 0; ; i++ {
		if group(p.Host(i)) == b {
			return p.Host(i)
		}
	}
}

func planOf(p *scenario.Population, b scenario.Behaviour, epoch uint64) host.Plan {
	return NewDirector(p).Script(Player{Host: first(p, b)}).Plan(epoch)
}

// checkOf returns a check of all samples of a host's claim.
func checkOf(h scenario.Host, score uint64) host.Check {
	return host.Check{Brief: vote.Brief{Host: protocol.Key(h.Key().Public().(ed25519.PublicKey)), Score: score}, Samples: vote.All()}
}

func sealed(number uint64) *pb.Epoch {
	return &pb.Epoch{
		Number: number, Rules: protocol.HostRules, Params: &pb.Params{Puzzle: puzzle.KindChain, Cost: 1},
		Seal: &pb.Seal{Id: make([]byte, 32)},
	}
}

// seated is a line on which the host has a seat in one epoch.
type seated struct {
	Line
	epoch uint64
}

func (s seated) Watch(context.Context, *pb.WatchRequest) (*pb.WatchResponse, error) {
	return &pb.WatchResponse{Epoch: sealed(s.epoch), Standing: &pb.Standing{Seat: &pb.Seat{Weight: 1}}}, nil
}

func TestHostsAreHonestOutsideTheirEpochs(t *testing.T) {
	for b, keys := range map[scenario.Behaviour]string{
		scenario.Silent: "", scenario.Offline: "", scenario.Lazy: "", scenario.Collude: "", scenario.Rogue: "",
		scenario.Slow: `, check_delay = "1s"`, scenario.Inflate: ", factor = 2.0",
	} {
		p := populate(t, `{ behaviour = "`+string(b)+`", count = 1, epochs = [2]`+keys+" }")
		for epoch, want := range map[uint64]bool{1: true, 2: false} {
			script := NewDirector(p).Script(Player{Host: first(p, b), Line: seated{epoch: epoch}})
			told, _ := script.API.Watch(t.Context(), nil) // this line never fails
			plan, votes := script.Plan(epoch), told.GetStanding().GetSeat() != nil
			if honest := plan.Target == 1000 && votes && plan.Work == nil && plan.Vote == nil; honest != want {
				t.Errorf("%s in epoch %d has plan %+v and is told {%v}", b, epoch, plan, told)
			}
		}
	}
}

func TestColludersVoteWithWhatTheirFriendsOpen(t *testing.T) {
	p := populate(t, `{ behaviour = "collude", count = 2 },
		{ behaviour = "inflate", count = 1, factor = 2.0 }, { behaviour = "fake", count = 1 }`)
	e, inflater, fake := sealed(1), first(p, scenario.Inflate), first(p, scenario.Fake)

	plan := planOf(p, scenario.Inflate, 1)
	honest, _ := puzzle.New(puzzle.KindChain, 1)
	work := make([]byte, plan.Target*puzzle.OutputSize)
	job := puzzle.NewJob(nil, 1, nil, inflater.Key().Public().(ed25519.PublicKey))
	player := Player{Host: fake, Signer: protocol.Signer{Key: fake.Key()}}
	crowd, err := NewCrowd(nil, []Player{player})
	if err := errors.Join(err, puzzle.Work(t.Context(), plan.Work(honest), job, 0, work)); err != nil {
		t.Fatal(err)
	}
	for friend, tree := range map[scenario.Host]*puzzle.Tree{inflater: puzzle.Compact.NewTree(puzzle.Salt{}, work), fake: crowd.tree(player, e)} {
		check := checkOf(friend, tree.Score())
		check.Finding = new(pb.Finding)
		opened, _ := tree.Open(puzzle.Pick(e.GetSeal().GetId(), check.Host[:], check.Score))
		if outputs, err := planOf(p, scenario.Collude, 1).Vote(t.Context(), e, check); err != nil || !bytes.Equal(outputs[:], opened) {
			t.Errorf("on %s: got %x, %v, want %x", friend.Name, outputs, err, opened)
		}
	}
}

func TestColludersTreatTheRestAsTold(t *testing.T) {
	for onHonest, want := range map[string]struct {
		checks bool
		err    error
	}{"honest": {true, nil}, "abstain": {true, errAbstain}, "invalid": {false, nil}} {
		p := populate(t, `{ behaviour = "collude", count = 2, on_honest = "`+onHonest+`" },
			{ behaviour = "inflate", count = 1, factor = 2.0, epochs = [1] }`)
		misvote := planOf(p, scenario.Collude, 2).Vote
		for _, b := range []scenario.Behaviour{scenario.Honest, scenario.Inflate} {
			if outputs, err := misvote(t.Context(), sealed(2), checkOf(first(p, b), 1000)); (outputs == nil) != want.checks || !errors.Is(err, want.err) {
				t.Errorf("%s, on %s in epoch 2: got %x, %v", onHonest, b, outputs, err)
			}
		}
		if outputs, err := misvote(t.Context(), sealed(2), checkOf(first(p, scenario.Collude), 1000)); outputs != nil || err != nil {
			t.Errorf("%s, on its own group: got %x, %v", onHonest, outputs, err)
		}
	}
}

func TestLazyHostCopiesTheOneOutputThatItIsShown(t *testing.T) {
	lazy := planOf(populate(t, `{ behaviour = "lazy", count = 1 }`), scenario.Lazy, 1).Vote
	outputs, err := lazy(t.Context(), sealed(1), host.Check{Finding: &pb.Finding{Sample: 9, OpenedOutput: []byte("seen")}})
	if err != nil || string(outputs.At(9)) != "seen" {
		t.Errorf("got %x, %v", outputs, err)
	}
}

func TestEveryPrefixOfAnInflatedClaimIsPaddedAlike(t *testing.T) {
	plan := planOf(populate(t, `{ behaviour = "inflate", count = 1, factor = 1.25 }`), scenario.Inflate, 1)
	honest, err := puzzle.New(puzzle.KindChain, 1)
	if err != nil || plan.Target != 1250 {
		t.Fatalf("target %d, error %v", plan.Target, err)
	}
	work, done := plan.Work(honest), 0.0
	for i := range plan.Target {
		if work.Unit(puzzle.Job{}, i) == honest.Unit(puzzle.Job{}, i) {
			done++
		}
		if math.Abs(done-float64(i+1)/1.25) >= 1 {
			t.Fatalf("%g of the first %d units are real", done, i+1)
		}
	}
}

func TestASlowHostChecksOneClaimAtATime(t *testing.T) {
	p := populate(t, `{ behaviour = "slow", count = 1, check_delay = "50ms" }`)
	synctest.Test(t, func(t *testing.T) {
		misvote, began := planOf(p, scenario.Slow, 1).Vote, time.Now()
		var votes sync.WaitGroup
		for range 4 {
			votes.Go(func() {
				if outputs, err := misvote(context.Background(), nil, host.Check{}); outputs != nil || err != nil {
					t.Errorf("got %x, %v", outputs, err)
				}
			})
		}
		votes.Wait()
		if took := time.Since(began); took != 200*time.Millisecond {
			t.Errorf("four checks took %v of virtual time", took)
		}
	})
}
