package upgrade_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/audit"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The fixture "deployed" was stopped in deployedEpoch, before awaitedKeeper had joined.
const deployedEpoch, awaitedKeeper = 5, 7

// beside returns the path of another part of a fixture than its network.
func (s stopped) beside(parts ...string) string {
	return filepath.Join(append([]string{filepath.Dir(string(s.layout))}, parts...)...)
}

// storeOf returns a server that holds a folder's files, each under a prefix.
func storeOf(t *testing.T, folder, prefix string) *buckettest.Server {
	store, files := new(buckettest.Server), os.DirFS(folder)
	check(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			store.Set(prefix+path, get(fs.ReadFile(files, path)))
		}
		return err
	}))
	return store
}

// startDeployed starts the keepers with the backup and the bucket that the release had filled.
func startDeployed(t *testing.T, s stopped) *network {
	// The change that waits was ordered with no deals on the record, so its newcomer needs another keeper's.
	for _, path := range glob(s.layout.Keys(1).Path("handover-*.pem")) {
		check(t, os.WriteFile(s.layout.Keys(awaitedKeeper).Path(filepath.Base(path)), get(os.ReadFile(path)), 0o600))
	}
	store := storeOf(t, s.beside("bucket"), "")
	return startKeepers(t, s.layout, s.atMs, func(c *keeper.Config) {
		own := store.Open(t, "assay/epochs")
		c.Bucket = keeper.BucketConfig{Bucket: own, KeepEpochs: 1, Claim: backup.Claim}
		data := s.layout.Data(get(c.Keys.Identity()).ID())
		c.Backup = &backup.Stream{Folder: s.beside("backup"), Data: data, KeepersBucket: own, Network: c.Network, Genesis: c.Genesis, KeepOpenings: 1}
	})
}

// expectRepeats gives the orders of the fixture's granted keys again, with the operator's key.
func (n *network) expectRepeats() {
	o := operator.Operator{Client: n.client, Signer: n.operator()}
	for id, row := range map[string]csvfile.Amount{"invoice-3": {Name: "bob", Amount: 4000}, "invoice-5": {Name: "carol", Amount: 600}} {
		if done := get(o.Transfer(n.ctx, id, []csvfile.Amount{row}, operator.Credit)); done.Repeated != 1 {
			n.t.Errorf("a repeat of %s gives %+v", id, done)
		}
	}
}

func TestADeployedNetworkOfVersion6ActivatesTheNextRules(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := unpackPhase(t, protocol.Version6, "deployed")
	n := startDeployed(t, s)
	n.startHosts(s.layout.Hosts())
	n.activate()
	const further = deployedEpoch + 1
	n.settle(further)

	n.expectAllAccepted(further)
	n.expectRepeats()
	for _, seen := range s.seen {
		n.expectStillProven(seen)
	}
	for number := uint64(openEpoch); number < deployedEpoch; number++ {
		expectReleasedExport(t, exportBytes(t, n.client.ExportWithoutOpenings(n.ctx, number)), s.beside("seen", epochName(number)))
	}
	options := audit.Options{Network: n.Network, WithoutOpenings: true, Receipts: s.receipts, Proofs: s.seen}
	if last := cleanAudit(t, n.saveExports(further, false), options).Epochs[further-1]; last.Rules != protocol.Version7 {
		t.Errorf("the audit reports %+v", last)
	}
	// A debit is confirmed only once the backup has it.
	o := operator.Operator{Client: n.client, Signer: n.operator()}
	get(o.Transfer(n.ctx, "refund-7", []csvfile.Amount{{Name: "dave", Amount: 9, Deposit: true}}, operator.Debit))
}

func TestTheStreamedBackupOfVersion6FoundsANetworkWithTheOpenEpochsOrders(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := unpackPhase(t, protocol.Version6, "deployed")
	b := get(backup.Open(s.beside("backup")))
	defer b.Close()
	check(t, b.Verify(t.Context()))
	n := startKeepers(t, found(t, get(b.Books(t.Context())).Checkpoint).Layout, s.atMs)
	n.expectRepeats()
	if alice := get(n.client.GetAccount(n.ctx, &pb.GetAccountRequest{Host: "alice"})).GetAccount(); alice.GetPayee().GetAddress() != "alice@bank" {
		t.Errorf("an account is %v", alice)
	}
}
