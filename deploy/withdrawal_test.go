//go:build external && linux

package deploy

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestTheRecipeServesWithdrawalsOnceThroughCrashesAndARefounding(t *testing.T) {
	const withdrawal = 5000
	p, ctx := newPayer(t, keepertest.New(t, keepertest.Options{Keepers: 3})), t.Context()
	instructAll := func(i *pb.Instruction) {
		for _, h := range p.Hosts {
			get(0, p.Client.Instruct(ctx, h.Signer, i))
		}
	}
	get(p.AsOperator().Transfer(ctx, "bystander", []weights.Amount{{Name: ownersName, Key: p.NewHost(ownersName).Public(), Amount: 1}}, operator.Credit))
	deposits := p.held()
	get(0, p.AsOperator().SetPayoutDelay(ctx, time.Second))
	p.Play()
	instructAll(&pb.Instruction{Address: new("home"), Withdrawal: new(uint64(withdrawal))})
	p.Play()

	// From here on a thief's address waits. A payout overtakes another, while the leader is dead.
	get(0, p.AsOperator().SetPayoutDelay(ctx, 72*time.Hour))
	instructAll(&pb.Instruction{Address: new("thief")})
	p.writeOnly("overtaken")
	p.Stop(p.Leader().GetKeeper())
	p.crashUntilDone("first")
	p.finish("overtaken")
	instructAll(&pb.Instruction{Withdrawal: new(uint64(withdrawal))})
	p.writeOnly("unfinished")
	p.Play()
	due := p.earned(1)

	p.Cluster = keepertest.New(t, keepertest.Options{From: p.lastCheckpoint()})
	p.allow()
	for _, name := range []string{"unfinished", "last", "first", "overtaken"} {
		p.finish(name)
	}
	for _, h := range p.Hosts {
		due[h.Name] += 2 * withdrawal
		deposits[h.Name] -= 2 * withdrawal
	}
	if sent, held := p.sent(), p.held(); !maps.Equal(sent, due) || !maps.Equal(held, deposits) {
		t.Errorf("the bank sent %v of %v, and the hosts hold %v of %v", sent, due, held, deposits)
	}
	for _, path := range get(filepath.Glob(filepath.Join(p.dir, "bank", "[^.]*"))) {
		if sent := string(get(os.ReadFile(path))); !strings.HasSuffix(sent, " home\n") {
			t.Errorf("the bank sent %q", sent)
		}
	}
}
