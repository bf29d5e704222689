//go:build external && linux

package deploy

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/support/parallel"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

func TestPayOutlastsTheReplacementAndLossOfThePayersKey(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.functions += `market=$(dirname "$ASSAY_NETWORK")
replace() { rm payments.key && assay keys payments "$(assay keys new payments.key)"; }
`
	giveAddresses := func(hosts ...*keepertest.Host) {
		for _, h := range hosts {
			get(0, p.Client.Instruct(t.Context(), h.Signer, p.AddressOf(h.Public(), h.Name)))
		}
		p.Play()
	}
	p.wantExit("assay payouts delay 1ms", 0, "Made ")
	p.wantExit("cp payments.key first.key && replace", 0, "address key 2")
	p.wantExit("assay payouts due --payments-key first.key", 2, "cannot read hosts' addresses")
	p.wantExit("! assay keys grant $(assay keys new clerk.key) --may hold 2>&1 | grep -i 'address' && mv $market/spare.key safe.key", 0, "")
	p.Play()
	giveAddresses(p.Hosts[:3]...)
	// The last host copies another's address, which so holds up nobody else.
	copied := get(p.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: "host-0"})).GetAccount().GetPayee()
	get(0, p.Client.Instruct(t.Context(), p.Hosts[3].Signer, &pb.Instruction{Address: new(copied.GetAddress()), Encrypted: copied.GetEncrypted()}))
	p.Play()
	p.wantExit("pay", 0, "addresses that this key can read. Accounts: 1.")

	// The key leaks, and is replaced with its own help. The leaked one reads no later address.
	p.wantExit("cp payments.key leaked.key && replace", 0, "Now run `assay payouts rekey`")
	p.wantExit("pay", 2, "assay payouts rekey")
	p.wantExit("assay payouts rekey --with leaked.key", 2, "is not the spare key in force")
	p.wantExit("assay payouts rekey --with leaked.key --spare $(assay keys new safe.key)", 0, "address key 3")
	giveAddresses(p.Hosts[3])
	p.wantExit("assay payouts due --payments-key leaked.key", 2, "cannot read hosts' addresses")
	p.wantExit("assay payouts due --payments-key payments.key | grep -c ' host-.$'", 0, "4")
	p.wantExit("assay payouts addresses --with safe.key", 0, ","+copied.GetAddress()+",host-0\n")
	p.wantExit("pay", 0, "(payments: 4). Returned")

	// The network is founded again, and the key is lost.
	p.Play()
	due := p.earnedBy(p.Hosts, 1)
	p.refound()
	p.wantExit("replace && assay payouts rekey", 2, "if all are lost, give --lost")
	p.wantExit("assay payouts rekey --spare safe.key && pay", 0, "(payments: 4). Returned")

	// Every key is lost. The funds wait for their hosts.
	p.Play()
	p.wantExit("replace && assay payouts rekey --lost && pay", 0, "Accounts: 4.\nDebited 0")
	giveAddresses(p.Hosts...)
	p.finish()
	for name, amount := range p.earnedBy(p.Hosts, 1) {
		due[name] += amount
	}
	if sent := p.sentTo(p.Hosts); !maps.Equal(sent, due) {
		t.Errorf("the bank sent %v for earnings of %v", sent, due)
	}
	for _, m := range p.payments() {
		if fmt.Sprintf("%x", p.NewHost(m.address).Public()) != m.account {
			t.Errorf("the bank has %+v", m)
		}
	}
}

func TestNoAddressIsInAnExportAKeepersFolderOrABackup(t *testing.T) {
	t.Parallel()
	const secret, name = "DE89370400440532013000", "a-name-that-is-public"
	backup := newBackupDisk(t)
	p := newPayer(t, keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) {
		onRealDisk(config)
		backup.feedFrom(config)
	}}))
	p.wantExit(`set -e; assay payouts delay 1ms
		assay credit --id a --name `+name+` "$(assay host init --dir golf)" 500
		assay credit --id b --name acme "$(assay owner init)" 500000
		assay host address --dir golf `+secret+`; assay host withdraw --dir golf 5
		assay owner address --draft-for acme `+secret+` >draft.json
		assay owner sign draft.json >signed.json; assay owner send signed.json; assay owner withdraw 5`, 0, `go to "`+secret)
	p.Play()
	p.Play()
	p.wantExit("pay && assay owner show", 0, "address  "+secret)
	p.wantExit("grep -c "+secret+" bank.log", 0, "2")
	p.Play()
	p.wantExit("! { cat draft.json; assay owner show acme; assay account "+name+"; assay payouts due; assay orders; } | grep "+secret, 0, "")

	var public []byte
	for epoch := uint64(1); epoch < p.Epoch().GetNumber(); epoch++ {
		for item, err := range p.Client.ExportWithoutOpenings(t.Context(), epoch) {
			public = append(public, get(proto.Marshal(get(item, err)))...)
		}
	}
	p.Stop(1)
	for _, dir := range []string{p.Layout.Data(1), backup.folder} {
		get(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				public = append(public, get(os.ReadFile(path))...)
			}
			return err
		}))
	}
	if bytes.Contains(public, []byte(secret)) || !bytes.Contains(public, []byte(name)) {
		t.Error("the record shows the address, or the search is blind")
	}
}

func TestAHundredThousandEncryptedAddressesArePaid(t *testing.T) {
	const accounts = 10 * protocol.MaxTransfers
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.TakeAddresses(time.Hour)
	p.settle()
	books := p.lastCheckpoint()
	earned, added := make([]csvfile.Amount, accounts), make([]*pb.Account, accounts)
	parallel.Runs(accounts, 1000, func(from, to int) {
		for i := from; i < to; i++ {
			key := protocol.Signer{Key: protocol.DeriveKey(fmt.Append(nil, "payee", i), false)}.Public()
			tag, encrypted, err := address.Encrypt(fmt.Sprint("payee-", i), books.GetAddressKeys()[0], key, key)
			added[i] = &pb.Account{Key: key, Balance: 7, Earnings: 7, Payee: &pb.Payee{Address: get(tag, err), Encrypted: encrypted}}
			earned[i] = csvfile.Amount{Key: key, Amount: 7}
		}
	})
	books.Accounts = append(books.Accounts, added...)
	p.Cluster = keepertest.New(t, keepertest.Options{From: books, Keepers: 3})
	p.allow()
	t.Log(p.wantExit("time pay", 0, "Sent 700000 (payments: 100000)"))
	t.Log(p.wantExit("time pay", 0, "Sent 0"))
	p.wantAllPaid(earned)
}
