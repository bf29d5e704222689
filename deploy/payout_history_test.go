//go:build external && linux

package deploy

import (
	"fmt"
	"maps"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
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

func (p payer) earned(from uint64) byName { return p.earnedBy(p.holders(), from) }

func (p payer) sent() byName { return p.sentTo(p.holders()) }

// earnedBy adds up the rewards less fees on the statements, from an epoch on.
func (p payer) earnedBy(holders []*keepertest.Host, from uint64) byName {
	sums := byName{}
	for _, h := range holders {
		for line, err := range p.Client.Statement(p.t.Context(), h.Name, 0, 0) {
			kind := get(line, err).GetKind()
			if line.GetEpoch() >= from && (kind == pb.LineKind_LINE_KIND_REWARD || kind == pb.LineKind_LINE_KIND_FEE) {
				sums.add(h.Name, line.GetAmount())
			}
		}
	}
	return sums
}

func (p payer) sentTo(holders []*keepertest.Host) byName {
	sums := byName{}
	for _, m := range p.payments() {
		for _, h := range holders {
			if m.state == "sent" && m.account == fmt.Sprintf("%x", h.Public()) {
				sums.add(h.Name, m.amount)
			}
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

// overtaken has a later payout made while a listed one waits outside the folder, and then finishes that.
func (p payer) overtaken(name string) {
	p.wantExit("mv payouts/"+name+".csv .", 0, "")
	p.crashUntilDone()
	p.wantExit("mv "+name+".csv payouts && pay", 0, "Debited 0")
}

func (p payer) lastCheckpoint() (last *pb.Checkpoint) {
	for item, err := range p.Client.ExportWithoutOpenings(p.t.Context(), p.Epoch().GetNumber()-1) {
		last = get(item, err).GetAfter()
	}
	operator.AddNotes(last, protocol.NetworkID(p.Network), nil)
	return last
}

func TestPayoutsAreMadeExactlyOnceInAnyOrderAndAcrossARefounding(t *testing.T) {
	const ownersDeposit = 1_000_000
	p, ctx := newPayer(t, keepertest.New(t, keepertest.Options{})), t.Context()
	deposit := csvfile.Amount{Name: ownersName, Key: p.NewHost(ownersName).Public(), Amount: ownersDeposit}
	get(p.AsOperator().Transfer(ctx, "deposit", []csvfile.Amount{deposit}, operator.Credit))
	deposits := p.held()

	// A later payout overtakes one, and an adoption another.
	p.Play()
	p.writeOnly("overtaken")
	p.Play()
	p.overtaken("overtaken")
	p.Play()
	p.writeOnly("adopted")
	get(0, p.tryAdoption(p.Client))
	p.finish()

	// The backup has unpaid earnings. It lacks two epochs, a payout, one that was short, and one that has only its file.
	p.Play()
	backup := p.lastCheckpoint()
	p.Play()
	p.writeOnly("short")
	p.overtaken("short")
	p.Play()
	p.writeOnly("unfinished")
	due, lost := p.earned(1), p.earned(backup.GetEpoch())

	p.Cluster = keepertest.New(t, keepertest.Options{From: backup})
	p.allow()
	before := p.sent()
	for _, line := range []string{"pay", "pay --reconcile"} {
		p.wantExit(line, 4, "credit the lost rewards")
		if !maps.Equal(p.sent(), before) {
			t.Fatalf("%s went on before the lost rewards were credited", line)
		}
	}
	for name, amount := range lost {
		if name == adopted {
			name = ownersName
		}
		rows := []csvfile.Amount{{Name: name, Amount: uint64(amount), Earnings: true}}
		get(p.AsOperator().Transfer(ctx, "lost rewards of "+name, rows, operator.Credit))
	}
	p.Play()
	p.wantExit("pay", 4, "this network lacks the debit")
	p.functions += `eval "plain_$(declare -f pay)"; pay() { plain_pay --reconcile; }` + "\n"
	p.crashUntilDone()
	p.wantExit("plain_pay", 0, "Debited 0")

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
