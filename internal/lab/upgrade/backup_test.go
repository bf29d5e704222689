package upgrade_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/audit"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func openReleasedBackup(t *testing.T, format uint32) *backup.Backup {
	b, err := backup.Open(unpackFolder(t, format, "backup"))
	check(t, err)
	t.Cleanup(func() { check(t, b.Close()) })
	return b
}

func TestAReleasedBackupExportsAsBefore(t *testing.T) {
	eachFormat(t, func(t *testing.T, format uint32) {
		b, answers := openReleasedBackup(t, format), unpackFolder(t, format, "answers")
		check(t, b.Verify(t.Context()))
		expectReleasedExport(t, exportBytes(t, b.Export(t.Context(), 1, false)), filepath.Join(answers, "pruned", epochName(1)))
		expectReleasedExport(t, exportBytes(t, b.Export(t.Context(), 2, true)), filepath.Join(answers, "exports", epochName(2)))
	})
}

func TestAReleasedBackupRestoresAKeeper(t *testing.T) {
	testmode.Full(t)
	eachFormat(t, func(t *testing.T, format uint32) {
		s, b := unpackPhase(t, format, "waiting"), openReleasedBackup(t, format)
		check(t, os.RemoveAll(s.layout.Data(2)))
		check(t, b.Restore(t.Context(), s.layout.Data(2), get(client.ReadNetwork(s.layout.Network()))))
		n := startKeepers(t, s.layout, s.atMs)
		// All three have just started, and two disks alone make no quorum until they are vouched for.
		n.vouch(1)
		n.vouch(3)
		n.awaitUpgrade()
		n.expectReleasedAnswers(format)
	})
}

func TestAReleasedBackupFoundsANetwork(t *testing.T) {
	testmode.Full(t)
	eachFormat(t, func(t *testing.T, format uint32) {
		s, answers := unpackPhase(t, format, "waiting"), unpackFolder(t, format, "answers")
		founded := found(t, get(openReleasedBackup(t, format).Books(t.Context())).Checkpoint)
		n := startKeepers(t, founded.Layout, s.atMs)
		for _, path := range glob(answers, "accounts", "*") {
			old := readMessage(path, new(pb.Account))
			got := get(n.client.GetAccount(n.ctx, &pb.GetAccountRequest{Host: old.GetName()})).GetAccount()
			if got.GetBalance()+got.GetBond() != old.GetBalance()+old.GetBond()+old.GetUnpaid() || got.GetWeight() != old.GetWeight() {
				t.Errorf("an account is %v, and was %v", got, old)
			}
		}
		n.startHosts(s.layout.Hosts())
		n.release()
		n.settle(1)
		n.expectAllAccepted(1)
		n.expectStatementsAddUp(1)
		cleanAudit(t, n.saveExports(1, true), audit.Options{Network: n.Network})
	})
}

func TestANetworkFoundedFromAnOldBackupHasTheEarningsOfItsStatements(t *testing.T) {
	testmode.Full(t)
	eachFormat(t, func(t *testing.T, format uint32) {
		s, b := unpackPhase(t, format, "waiting"), openReleasedBackup(t, format)
		books := get(b.Books(t.Context()))
		check(t, books.Unrecalled)
		start := operator.Succeeding(books.Checkpoint)
		got := map[string]int64{}
		for _, a := range start.Accounts {
			if a.GetEarnings() > 0 {
				got[string(a.GetKey())] = int64(a.GetEarnings())
			}
		}
		n := startKeepers(t, s.layout, s.atMs)
		n.awaitUpgrade()
		if want := n.unpaidByStatements(); len(want) == 0 || !maps.Equal(got, want) {
			t.Errorf("the earnings are %x, and the statements show %x", got, want)
		}
	})
}

func TestAnOldBackupKeepsTheUnitsOfItsWeightsAndOnlyRules1HaveTheirFeeRaised(t *testing.T) {
	eachFormat(t, func(t *testing.T, format uint32) {
		b := openReleasedBackup(t, format)
		if origin := get(b.Books(t.Context())).GetTableOrigin(); origin.GetParams().GetCost() != b.Genesis.GetParams().GetCost() {
			t.Errorf("the weights are of {%v}", origin)
		}
		b.Genesis.Params.Fee = 1
		want := b.Genesis.GetParams().GetFee()
		if format == protocol.Version1 {
			want = protocol.DefaultFee(b.Genesis.GetParams())
		}
		cheap := get(backup.OpenOrCreate(t.TempDir(), "", b.Network, b.Genesis))
		defer cheap.Close()
		if fee := get(cheap.Books(t.Context())).GetParams().GetFee(); fee != want {
			t.Errorf("the fee is %d, want %d", fee, want)
		}
	})
}

// The backup lacks an adoption, whose fee rules 3 took from the deposit, and a payout after it.
func TestASurvivorOfAnEarlierReleaseBringsItsPayoutAndAdoption(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, format := range []uint32{protocol.Version3, protocol.Version4} {
		s, b := unpackPhase(t, format, "market"), openReleasedBackup(t, format)
		check(t, b.Salvage(t.Context(), s.layout.Data(2), 1))
		successor := startKeepers(t, found(t, get(b.Books(t.Context())).Checkpoint).Layout, s.atMs)
		old := startKeepers(t, s.layout, s.atMs)
		old.awaitUpgrade()
		kinds := map[pb.LineKind]bool{}
		for _, a := range get(b.Books(t.Context())).GetAccounts() {
			who := &pb.GetAccountRequest{Host: hex.EncodeToString(a.GetKey())}
			var total int64
			for line, err := range old.client.Statement(old.ctx, who.GetHost(), 0, 0) {
				check(t, err)
				if line.GetEpoch() < openEpoch || !line.GetAtSettlement() {
					total += line.GetAmount()
				}
				kinds[line.GetKind()] = kinds[line.GetKind()] || line.GetEpoch() == openEpoch && !line.GetAtSettlement()
				ask := &pb.GetSettingsRequest{OrderId: line.GetOrder()}
				was, is := get(old.client.GetSettings(old.ctx, ask)).GetOrder(), get(successor.client.GetSettings(old.ctx, ask)).GetOrder()
				if !bytes.Equal(was.GetContentHash(), is.GetContentHash()) || !slices.Equal(was.GetShort(), is.GetShort()) {
					t.Errorf("format %d: the order %v has become %v", format, was, is)
				}
			}
			was, is := get(old.client.GetAccount(old.ctx, who)).GetAccount(), get(successor.client.GetAccount(old.ctx, who)).GetAccount()
			if int64(protocol.Total(is)) != total || is.GetStaked() > 0 || !bytes.Equal(is.GetOwner(), was.GetOwner()) || is.GetNonce() != was.GetNonce() {
				t.Errorf("format %d: an account is %v, and was %v with %d before the settlement", format, is, was, total)
			}
		}
		if !kinds[pb.LineKind_LINE_KIND_DEBIT] || !kinds[pb.LineKind_LINE_KIND_FEE] {
			t.Errorf("format %d: the open epoch had only %v", format, kinds)
		}
	}
}

func TestAReleasedBackupGoesOnUnderTheNewRules(t *testing.T) {
	testmode.Full(t)
	eachFormat(t, func(t *testing.T, format uint32) {
		s, b := unpackPhase(t, format, "validation"), openReleasedBackup(t, format)
		n := startKeepers(t, s.layout, s.atMs)
		n.startHosts(s.layout.Hosts())
		n.settle(openEpoch)
		n.await("the backup has the upgraded epoch", func(*pb.GetStatusResponse) bool {
			check(t, b.Update(n.ctx, s.layout.Data(1), 1))
			return b.Epoch == openEpoch
		})
		check(t, b.Verify(t.Context()))
		if string(exportBytes(t, b.Export(t.Context(), openEpoch, true))) != string(exportBytes(t, n.client.Export(n.ctx, openEpoch))) {
			t.Error("the backup's export differs from the keepers'")
		}
	})
}

// Version 5 could give two backups one ID. The changelog has the steps that part them.
func TestTwoReleasedBackupsWithOneIDOpenWholeAndCanBeParted(t *testing.T) {
	t.Parallel()
	const shared = "190247230\n"
	ctx, data := t.Context(), unpackPhase(t, protocol.Version5, "waiting").layout.Data(1)
	sound := openReleasedBackup(t, protocol.Version5)
	expectWhole := func(folder string) {
		b := get(backup.Open(folder))
		defer b.Close()
		check(t, b.Verify(ctx))
		if got, want := get(b.Books(ctx)), get(sound.Books(ctx)); !slices.EqualFunc(got.GetAccounts(), want.GetAccounts(), func(a, b *pb.Account) bool { return proto.Equal(a, b) }) {
			t.Errorf("the accounts are %v", got.GetAccounts())
		}
	}
	for _, parts := range []bool{false, true} {
		folder := unpackFolder(t, protocol.Version5, "backup")
		id := filepath.Join(folder, "entries", "id")
		check(t, os.WriteFile(id, []byte(shared), 0o600))
		expectWhole(folder)
		if parts {
			check(t, os.Remove(id))
		}
		s := &backup.Stream{Folder: folder, Data: data, Network: sound.Network, Genesis: sound.Genesis}
		check(t, s.CopyEpochs(ctx, func(context.Context) ([]*pb.Backup, error) { return []*pb.Backup{{Id: 190247230}}, nil }))
		if now := string(get(os.ReadFile(id))); (now != shared) != parts {
			t.Errorf("a keeper leaves the ID %q", now)
		}
		expectWhole(folder)
	}
}

// found makes a network of one keeper from another's last state, as `assay init --from-backup` does.
func found(t *testing.T, last *pb.Checkpoint) *setup.Dealt {
	return deal(t, func(roster *pb.Roster) (*pb.Checkpoint, error) {
		return operator.Succeeding(last).Genesis(roster, t.TempDir())
	})
}

func deal(t *testing.T, genesis func(*pb.Roster) (*pb.Checkpoint, error)) *setup.Dealt {
	dealt, err := setup.Deal(t.TempDir(), setup.Plan{
		Name: "successor", Keepers: []setup.Addresses{{API: "keeper.example:7400", Peer: "keeper.example:7401"}}, Genesis: genesis,
	})
	check(t, err)
	return dealt
}
