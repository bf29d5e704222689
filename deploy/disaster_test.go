//go:build external && linux

package deploy

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// doomed is a market of five keepers that is about to lose three disks. Keeper 1, which is one of those, feeds the backup.
type doomed struct {
	payer
	backup   *backupDisk
	deposits byName
	// lost is the epoch whose settlement only the keepers have, if there is one.
	lost uint64
	// adopted and rekeyed are set once the owner has been told so. It then does not give that order again.
	adopted, rekeyed bool
}

// stepsOfADisaster each leave the market as the disaster finds it. Two epochs have settled before, and the first is paid.
var stepsOfADisaster = map[string]func(*doomed){
	"payout/has its file": func(d *doomed) { d.writeOnly("second") },
	"payout/is not backed up": func(d *doomed) {
		d.backup.fail()
		d.takeInVain()
	},
	"payout/has no receipt": func(d *doomed) {
		d.payUntilTheBankFails(0)
		d.forgetDebit(2)
	},
	"payout/has its receipt": func(d *doomed) { d.payUntilTheBankFails(0) },
	"payout/is half sent":    func(d *doomed) { d.payUntilTheBankFails(2) },
	"payout/is sent":         func(d *doomed) { d.finish() },

	"adoption/is not backed up": func(d *doomed) {
		d.backup.fail()
		d.adopted = d.tryAdoption(impatient(d.t, d.Cluster, d.Network).Client) == nil
	},
	"adoption/is confirmed": (*doomed).confirmAdoption,
	"adoption/has a new key that is not backed up": func(d *doomed) {
		d.confirmAdoption()
		d.backup.fail()
		d.rekeyed = d.tryNewKey(impatient(d.t, d.Cluster, d.Network).Client) == nil
	},
	"adoption/has a new key, and its owner is paid": func(d *doomed) {
		d.confirmAdoption()
		get(0, d.tryNewKey(d.Client))
		d.rekeyed = true
		d.finish()
	},

	"settlement/waits for the seal": func(d *doomed) {
		for _, h := range d.Hosts {
			get(d.Client.PostClaim(d.t.Context(), h.Claim(d.Epoch())))
		}
		d.finish()
	},
	"settlement/waits for votes": func(d *doomed) {
		e := d.Seal(d.Hosts...)
		d.Open(e, d.Hosts[1:]...)
		d.Vote(e, d.Hosts...)
		d.finish()
	},
	"settlement/is not backed up": func(d *doomed) {
		d.backup.fail()
		d.lost = d.Epoch().GetNumber()
		d.Play()
		d.takeInVain()
	},
	"settlement/is only in the backup's log": func(d *doomed) {
		d.backup.takesNoEpoch.Store(true)
		d.Play()
		d.finish()
	},
	"settlement/is in the backup's archive": func(d *doomed) {
		d.Play()
		d.finish()
		d.awaitCopy(3)
	},
}

func TestEachHostIsPaidOnceAtWhateverStepThreeDisksAreLost(t *testing.T) {
	t.Parallel()
	bin := filepath.Dir(build(t))
	for name, step := range stepsOfADisaster {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDoomed(t, bin)
			step(d)
			due, dueWithoutSurvivors := d.settledPay(0), d.settledPay(d.lost)
			survivors := d.loseThreeDisks()
			d.recover(dueWithoutSurvivors)
			d.recover(due, survivors...)
		})
	}
}

func newDoomed(t *testing.T, bin string) *doomed {
	d := &doomed{backup: newBackupDisk(t)}
	d.payer = newPayerWith(t, bin, keepertest.New(t, keepertest.Options{Keepers: 5, Configure: func(id uint64, config *keeper.Config) {
		onRealDisk(config)
		if id == 1 {
			d.backup.feedFrom(config)
		}
	}}))
	get(0, d.AsOperator().AddBackups(t.Context(), 0, 1))
	deposit := csvfile.Amount{Name: ownersName, Key: d.NewHost(ownersName).Public(), Amount: 1_000_000}
	get(d.AsOperator().Transfer(t.Context(), "deposit", []csvfile.Amount{deposit}, operator.Credit))
	d.deposits = d.held()
	d.Play()
	d.finish()
	d.Play()
	d.awaitCopy(2)
	return d
}

func (d *doomed) awaitCopy(epoch uint64) {
	awaitBackups(d.Cluster, 1)
	d.Until("the backup has the epoch's files", func() bool {
		return bytes.Contains(get(os.ReadFile(filepath.Join(d.backup.folder, "backup.json"))), fmt.Appendf(nil, `"epoch":%d,`, epoch))
	})
}

func (d *doomed) payUntilTheBankFails(payments int) {
	d.wantExit(fmt.Sprintf("echo %d >takes; pay; echo exit $?; rm takes", payments), 0, "exit 4")
}

// takeInVain kills a run a while after the keepers have carried out its debit. By then it has paid any that they confirmed.
func (d *doomed) takeInVain() {
	kill, wait := d.start()
	d.Until("the debit is on the record", func() bool { return get(d.AsOperator().PastDebit(d.t.Context(), "payouts run 2")) != nil })
	defer time.AfterFunc(time.Second, kill).Stop()
	wait()
}

func (d *doomed) confirmAdoption() {
	get(0, d.tryAdoption(d.Client))
	d.adopted = true
}

func (p payer) tryAdoption(c *client.Client) error {
	ctx, acme := p.t.Context(), p.NewHost(ownersName)
	consent := p.Operator.Approve(p.NewHost(adopted).Consent(&pb.Consent{Epoch: p.Epoch().GetNumber(), Owner: acme.Public()}))
	order := get(get(owner.NewDrafter(ctx, c, ownersName)).Adopt(ctx, consent, "", ledgertest.Funds/2))
	_, err := owner.Send(ctx, c, acme.OwnerOrder(order))
	return err
}

const laterKey = "later key"

func (p payer) tryNewKey(c *client.Client) error {
	ctx, next := p.t.Context(), owner.NewKey{Machine: p.NewHost(adopted).Public(), Signer: p.NewHost(laterKey).Public()}
	order := get(get(owner.NewDrafter(ctx, c, ownersName)).ReplaceKey(ctx, adopted, next))
	_, err := owner.Send(ctx, c, p.NewHost(ownersName).OwnerOrder(order))
	return err
}

// settledPay adds up the rewards less fees of all settled epochs but one, and takes off the fee of one adoption.
func (d *doomed) settledPay(except uint64) byName {
	open := d.Epoch()
	sums := byName{adopted: -int64(open.GetParams().GetFee())}
	for epoch := uint64(1); epoch < open.GetNumber(); epoch++ {
		for _, h := range get(d.Client.ListHosts(d.t.Context(), &pb.ListHostsRequest{Epoch: epoch})).GetHosts() {
			if epoch != except {
				sums.add(h.GetName(), int64(h.GetPayout().GetReward()-h.GetPayout().GetFee()))
			}
		}
	}
	return sums
}

// loseThreeDisks stops every keeper, and returns the flags that name the data folders that are left.
func (d *doomed) loseThreeDisks() (flags []string) {
	d.backup.fail()
	for id := uint64(1); id <= 5; id++ {
		d.Stop(id)
		if id <= 3 {
			get(0, os.RemoveAll(d.Layout.Data(id)))
		} else {
			flags = append(flags, "--survivor", d.Layout.Data(id))
		}
	}
	return flags
}

func copyOf(t *testing.T, dir string) string {
	to := filepath.Join(t.TempDir(), "copy")
	runIn(t, ".", nil, "cp", "-a", dir, to)
	return to
}

// recover founds a network with one command, repeats all that was not confirmed, and pays the rest. It works on copies of the market's files.
func (d *doomed) recover(due byName, flags ...string) {
	t, p, program := d.t, d.payer, filepath.Join(d.bin, "assay")
	p.dir = copyOf(t, d.dir)
	layout := setup.Layout(t.TempDir())
	flags = append(flags, "--ended", "2000-01-01T00:00:00Z") // the copy is of the backup as it was left
	runIn(t, ".", nil, append([]string{program, "init", "--force", "--dir", string(layout), "--from-backup", copyOf(t, d.backup.folder), "--deal", freePair(t)}, flags...)...)
	defer startProcess(t, exec.Command(program, "keeper", "--config", filepath.Join(layout.Keeper(1), "keeper.toml")))()
	defer p.moveTo(layout)()
	if len(get(p.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest))).GetPaymentsKey()) > 0 {
		t.Error("the old payments key is in force, though a copy of the backup could lack its revocation")
	}
	p.allow()

	if !d.adopted {
		get(0, p.tryAdoption(p.Client))
	}
	if !d.rekeyed {
		get(0, p.tryNewKey(p.Client))
	}
	if machine := get(owner.Account(t.Context(), p.Client, adopted)); !bytes.Equal(machine.GetSigner(), p.NewHost(laterKey).Public()) {
		t.Errorf("with %v, the machine is %v", flags, machine)
	}
	p.finish()
	p.wantExit("pay", 0, "Debited 0")

	// A host that was paid before its adoption leaves that fee to its owner's deposit.
	sent, held := p.sent(), p.held()
	if fee := int64(p.Epoch().GetParams().GetFee()); !d.adopted && held[adopted] == d.deposits[adopted]-fee {
		sent.add(adopted, -fee)
		held.add(adopted, fee)
	}
	if !maps.Equal(sent, due) || !maps.Equal(held, d.deposits) {
		t.Errorf("with %v, the bank sent %v for earnings of %v, and the hosts hold %v of deposits of %v", flags, sent, due, held, d.deposits)
	}
}

// moveTo has the payer's tools use another network.
func (p payer) moveTo(layout setup.Layout) (moveBack func()) {
	dealt, c, network := p.Dealt, p.Client, get(client.ReadNetwork(layout.Network()))
	p.Dealt = &setup.Dealt{Layout: layout, Network: network, Operator: setup.OperatorSigner(get(keys.Load(layout.OperatorKey())), network, nil)}
	p.Client = get(client.New(network, client.Options{Patience: patience}))
	return func() {
		p.Client.Close()
		p.Dealt, p.Client = dealt, c
	}
}
