package deploy

import (
	"net/http/httptest"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestNoChangeThatARefoundingKeepsSucceedsBeforeTheBackupHasIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const fee = 100
	c, volume := withLostMounts(t, 3, 3)
	ctx, leaked := t.Context(), signing.AtHand(ledgertest.Key("leaked"))
	get(0, c.AsOperator().Grant(ctx, &pb.Grant{Rights: []pb.Right{pb.Right_RIGHT_DEBIT}, Limit: 100}, leaked))
	for what, give := range map[string]func(operator.Operator) error{
		"a revocation": func(o operator.Operator) error { return o.Grant(ctx, new(pb.Grant), leaked) },
		"a class": func(o operator.Operator) error {
			o.Class = "gpu"
			return o.AddClass(ctx, c.Epoch().GetParams(), nil)
		},
		"a lease": func(o operator.Operator) error {
			_, err := o.Lease(ctx, "job", []string{"host-0"}, 48)
			return err
		},
		"a fee": func(o operator.Operator) error {
			_, err := o.ChangeParams(ctx, func(p *pb.Params) ([]byte, error) { p.Fee = fee; return nil, nil })
			return err
		},
	} {
		volume.fail()
		wantWithheld(t, what, give(impatient(t, c, c.Network)))
		volume.down.Store(false)
		awaitBackups(c, 1)
	}
	for id := range uint64(3) {
		c.Stop(id + 1)
	}
	books := get(booksOf(t, volume))
	isLeased := slices.ContainsFunc(books.GetAccounts(), func(a *pb.Account) bool { return a.GetAbsence().GetLeasedUntil() > 0 })
	if len(books.GetGrants()) > 0 || len(books.GetClasses()) != 1 || !isLeased || books.GetParams().GetFee() != fee {
		t.Errorf("the backup has the books %v", books.Checkpoint)
	}
}

func TestADebitWaitsForAMovedBackupThoughAnotherHasTakenItsPlace(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	inBucket := func(store *buckettest.Server) *backupDisk {
		server := httptest.NewServer(store)
		t.Cleanup(server.Close)
		return &backupDisk{folder: get(buckettest.Place(t.TempDir(), server.URL, "assay"))}
	}
	oldStore, newStore := new(buckettest.Server), new(buckettest.Server)
	oldPlace, newPlace := inBucket(oldStore), inBucket(newStore)
	places := map[uint64]*backupDisk{1: oldPlace, 2: oldPlace, 3: oldPlace, 4: oldPlace}
	c := keepertest.New(t, keepertest.Options{Keepers: 4, Configure: func(id uint64, config *keeper.Config) { places[id].feedFrom(config) }})
	moved := listBackup(t, c)

	stopAll := func() {
		for id := range places {
			c.Stop(id)
		}
	}
	stopAll()
	for _, path := range oldStore.Paths() {
		newStore.Set(path, oldStore.Get(path))
		oldStore.Set(path, nil)
	}
	for id := range places {
		places[id] = newPlace
		c.Start(id)
	}
	for id := range places {
		c.Until("it feeds the moved backup", func() bool { return c.Status(id).GetFedBackup() == moved })
	}
	for _, id := range []uint64{3, 4} {
		c.Stop(id)
		places[id] = oldPlace
		c.Start(id)
	}
	c.Until("two keepers feed each backup", func() bool {
		second := c.Status(3).GetFedBackup()
		return c.Status(1).GetFedBackup() == moved && second != 0 && second == c.Status(4).GetFedBackup()
	})
	get(0, debit(t, c.AsOperator(), "confirmed"))

	newPlace.fail()
	wantWithheld(t, "a debit", debit(t, impatient(t, c, c.Network), "withheld"))
	stopAll()
	if !hasOrder(get(booksOf(t, newPlace)), "confirmed") {
		t.Error("the moved backup lacks a confirmed debit")
	}
}
