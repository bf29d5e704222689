//go:build external && linux

package deploy

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/weights"
	"kestrelgrid.example/assay/internal/owner"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// byName holds an amount for each host. Its owner's part counts as that of the one host that is adopted.
type byName map[string]int64

const adopted, ownersName = "host-0", "acme"

func (b byName) add(name string, amount int64) {
	if name == ownersName {
		name = adopted
	}
	b[name] += amount
}

func (p payer) holders() []*keepertest.Host {
	return append([]*keepertest.Host{p.NewHost(ownersName)}, p.Hosts...)
}

// earned adds up the rewards less fees on the statements, from an epoch on.
func (p payer) earned(from uint64) byName {
	sums := byName{}
	for _, h := range p.holders() {
		for line, err := range p.Client.Statement(p.t.Context(), h.Name, 0, 0) {
			kind := get(line, err).GetKind()
			if line.GetEpoch() >= from && (kind == pb.LineKind_LINE_KIND_REWARD || kind == pb.LineKind_LINE_KIND_FEE) {
				sums.add(h.Name, line.GetAmount())
			}
		}
	}
	return sums
}

func (p payer) sent() byName {
	sums := byName{}
	for _, h := range p.holders() {
		for _, path := range get(filepath.Glob(filepath.Join(p.dir, "bank", fmt.Sprintf("*-%x", h.Public())))) {
			var key string
			var amount int64
			get(fmt.Sscan(string(get(os.ReadFile(path))), &key, &amount))
			sums.add(h.Name, amount)
		}
	}
	return sums
}

func (p payer) held() byName {
	sums := byName{}
	for _, h := range p.holders() {
		sums.add(h.Name, int64(protocol.Total(get(owner.Account(p.t.Context(), p.Client, h.Name)))))
	}
	return sums
}

func (p payer) finish(name string) {
	if !p.run(name, time.Minute) {
		p.t.Fatalf("the payout %q fails", name)
	}
}

func (p payer) lastCheckpoint() (last *pb.Checkpoint) {
	for item, err := range p.Client.ExportWithoutOpenings(p.t.Context(), p.Epoch().GetNumber()-1) {
		last = get(item, err).GetAfter()
	}
	return last
}

func TestTheRecipePaysExactlyOnceInAnyOrderAndAcrossARefounding(t *testing.T) {
	const ownersDeposit = 1_000_000
	p, ctx := newPayer(t, keepertest.New(t, keepertest.Options{})), t.Context()
	deposit := weights.Amount{Name: ownersName, Key: p.NewHost(ownersName).Public(), Amount: ownersDeposit}
	get(p.AsOperator().Transfer(ctx, "deposit", []weights.Amount{deposit}, operator.Credit))
	deposits := p.held()

	// A later payout overtakes one, and an adoption another.
	p.Play()
	p.writeOnly("overtaken")
	p.Play()
	p.crashUntilDone("early")
	p.finish("overtaken")
	p.Play()
	p.writeOnly("adopted")
	get(0, p.tryAdoption(p.Client))
	p.finish("adopted")

	// The backup has unpaid earnings. It lacks two epochs, a payout, one that was short, and one that has only its file.
	p.Play()
	backup := p.lastCheckpoint()
	p.Play()
	p.writeOnly("short")
	p.crashUntilDone("lost")
	p.finish("short")
	p.Play()
	p.writeOnly("unfinished")
	due, lost := p.earned(1), p.earned(backup.GetEpoch())

	p.Cluster = keepertest.New(t, keepertest.Options{From: backup})
	p.allow()
	before := p.sent()
	for _, name := range []string{"too soon", "unfinished", "lost"} {
		if p.run(fmt.Sprintf("%q", name), time.Minute) || !maps.Equal(p.sent(), before) {
			t.Fatalf("the payout %q went on before the lost rewards were credited", name)
		}
	}
	for name, amount := range lost {
		if name == adopted {
			name = ownersName
		}
		rows := []weights.Amount{{Name: name, Amount: uint64(amount), Earnings: true}}
		get(p.AsOperator().Transfer(ctx, "lost rewards of "+name, rows, operator.Credit))
	}
	p.Play()
	p.crashUntilDone("late")
	for _, name := range []string{"unfinished", "short", "lost", "adopted", "overtaken", "early"} {
		p.finish(name)
	}

	for name, amount := range p.earned(1) {
		due[name] += amount
	}
	if sent := p.sent(); !maps.Equal(sent, due) {
		t.Errorf("the bank sent %v for earnings of %v", sent, due)
	}
	if held := p.held(); !maps.Equal(held, deposits) {
		t.Errorf("the hosts hold %v of deposits of %v", held, deposits)
	}
}
