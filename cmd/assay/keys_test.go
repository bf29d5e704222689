package main

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func textOf(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOneShortRowDoesNotBlockAPayoutFileOf4000(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const rows, short = 4000, 1234
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	lines := make([]string, rows)
	for i := range lines {
		lines[i] = fmt.Sprintf("%x,5\n", c.NewHost(fmt.Sprint(i)).Public())
	}
	all, covered := "key,amount\n"+strings.Join(lines, ""), "key,amount\n"+strings.Join(lines[:short-1], "")+strings.Join(lines[short:], "")
	expectOn(t, c, creditCommand(), 0, "3999 credited", "--id", "a", "--csv", fileHolding(t, covered))

	keyFile, receipt := filepath.Join(dir, "payments.key"), filepath.Join(dir, "paid.csv")
	public := strings.TrimSpace(expectOn(t, c, keysCommand(), 0, "", "new", keyFile))
	payout := []string{"--id", "payout", "--csv", fileHolding(t, all), "--payments-key", keyFile}
	expectOn(t, c, debitCommand(), exitBadAnswer, "nor the payments key", payout...)
	expectOn(t, c, keysCommand(), 0, "may debit now", "payments", public)
	expectOn(t, c, keysCommand(), 0, "payments  "+public, "list")
	expectOn(t, c, creditCommand(), exitBadAnswer, "lacks the right", "--id", "b", "host-0", "1", "--operator-key", keyFile)
	expectOn(t, c, debitCommand(), exitBadAnswer, "3999 debited now", payout...)

	// The repeat says the same, though the short row is now covered and the others' accounts are gone.
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "b", "--csv", fileHolding(t, "key,amount\n"+lines[short-1]))
	c.Play()
	expectOn(t, c, debitCommand(), 0, "0 debited now, 3999 already", append(payout, "--receipt", receipt)...)
	expectOn(t, c, debitCommand(), 0, "3999 already", append(payout, "--receipt", receipt)...)
	expectOn(t, c, debitCommand(), exitBadInput, "is not its receipt", "--id", "next", "host-0", "1", "--receipt", receipt)
	if textOf(t, receipt) != covered {
		t.Error("the receipt is not the covered rows")
	}
	expectOn(t, c, keysCommand(), 0, "Only the operator's key", "revoke-payments")
	expectOn(t, c, debitCommand(), exitBadAnswer, "nor the payments key", append(payout, "--id", "after the revocation")...)
}

func TestEarningsAreWrittenOnceAndCanBeDebitedWhileHostsClaim(t *testing.T) {
	t.Parallel()
	c, some := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "some.csv")
	expectOn(t, c, earningsCommand(), exitBadAnswer, "nobody has earnings", "--out", some)
	c.Play()
	c.Seal(c.Hosts...)
	expectOn(t, c, earningsCommand(), 0, "host-3")
	expectOn(t, c, earningsCommand(), 0, `"name": "host-3"`, "--json")
	expectOn(t, c, earningsCommand(), 0, "Accounts in it: 4", "--out", some)
	expectOn(t, c, earningsCommand(), exitBadInput, "exists", "--out", some)
	expectOn(t, c, debitCommand(), 0, "4 debited now", "--id", "some", "--csv", some)
	expectOn(t, c, accountCommand(), 0, "earnings 0,", "host-0")
}

func TestTheOperatorsKeyIsReplacedAndTheOldOneCanDoNothing(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3}), t.Context()
	firstFile, old := textOf(t, c.Layout.Network()), c.AsOperator()
	useFirstFile := func() { noError(t, os.WriteFile(c.Layout.Network(), []byte(firstFile), 0o600)) }
	expectOn(t, c, relaysCommand(), 0, "Relay 1", "add", notARelay(t))
	oldKey := filepath.Join(t.TempDir(), "old.key")
	noError(t, keys.Save(oldKey, old.Signer.Key))

	// The first replacement is cut short after its order, and the command finishes it before it makes its own.
	next, err := keys.Generate(c.Layout.OperatorKey() + keys.NextSuffix)
	noError(t, err)
	_, err = old.HandOver(ctx, signing.AtHand(next))
	noError(t, err)
	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	useFirstFile()
	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	file, err := client.ReadNetwork(c.Layout.Network())
	if list := file.GetRelays(); err != nil || len(file.GetSuccessions()) != 3 || len(list.GetSuccessions()) != 3 || len(list.GetRelays()) != 1 {
		t.Fatalf("the network file is %v (%v)", file, err)
	}
	expectOn(t, c, creditCommand(), exitBadAnswer, "has been replaced", "--id", "a", "host-0", "1", "--operator-key", oldKey)

	useFirstFile()
	expectOn(t, c, keysCommand(), 0, "so far: 3", "list")
	expectOn(t, c, creditCommand(), exitBadAnswer, "has been replaced", "--id", "a", "host-0", "1", "--operator-key", oldKey)
	expectOn(t, c, keysCommand(), exitBadInput, "has been replaced", "replace", "--operator-key", oldKey)
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "a", "host-0", "1")
	// The listed relay does not run, and is the only server that the renewal misses.
	expectOn(t, c, keepersCommand(), exitUnavailable, "Renewed the certificates of keepers [1 2 3].\nrelay 1:", "renew")
	refuseAdminCalls(t, c, old)
	expectOn(t, c, keepersCommand(), 0, "to be [1 2]", "remove", "3")
	c.Stop(3)
	c.Play()

	useFirstFile()
	exports := t.TempDir()
	expectOn(t, c, exportCommand(), 0, "", "--epoch", "1", "--out", filepath.Join(exports, "epoch-1"))
	expectOn(t, c, auditCommand(), 0, "", exports)
}

// refuseAdminCalls fails unless keepers refuse all that a replaced key asks of them outside the log, also by keys that it has made.
// Those have fewer successions than the key in force, as many, and more.
func refuseAdminCalls(t *testing.T, c *keepertest.Cluster, old operator.Operator) {
	t.Helper()
	stolen := []protocol.Signer{old.Signer}
	for i := range 3 {
		heir := setup.OperatorSigner(ledgertest.Key(fmt.Sprint("heir ", i)), c.Network, nil)
		heir.Successions = stolen[i].HandOver(&pb.Roster{Successions: stolen[i].Successions}, heir).GetSuccessions()
		stolen = append(stolen, heir)
	}
	for _, key := range stolen {
		o, ctx := operator.Operator{Client: c.Client, Signer: key}, t.Context()
		next := &pb.Roster{Generation: 2, Keepers: c.Network.GetKeepers()[:2], Successions: key.Successions}
		proposal := key.Sign(protocol.ProposalHash(key.Network, next))
		vouch := key.Sign(protocol.VouchHash(key.Network, 1, c.Answer(1).GetStartId()))
		var refusals [4]error
		_, refusals[0] = o.Renew(ctx, c.Authority)
		_, refusals[1] = c.Client.Reshare(ctx, &pb.ReshareRequest{Roster: next, Signature: proposal})
		_, refusals[2] = c.Client.Prepare(ctx, &pb.PrepareRequest{Handover: &pb.Handover{Roster: next}, Signature: proposal})
		_, refusals[3] = c.Client.At(1).Vouch(ctx, &pb.VouchRequest{Signature: vouch, Successions: key.Successions})
		for call, err := range refusals {
			if reason := pb.ReasonOf(err); reason != pb.Reason_REASON_BAD_SIGNATURE && reason != pb.Reason_REASON_WRONG_KEY {
				t.Errorf("with %d successions, call %d gives %v", len(key.Successions), call, err)
			}
		}
		refuseRelays(t, c, key)
	}
}

// refuseRelays fails unless a keeper keeps its list of relays, whichever generation a key that is not in force signs.
func refuseRelays(t *testing.T, c *keepertest.Cluster, key protocol.Signer) {
	t.Helper()
	offer := func(list *pb.RelayList) (*pb.RelayList, error) {
		answer, err := c.Client.At(1).OfferRelays(t.Context(), &pb.OfferRelaysRequest{Relays: list})
		return answer.GetRelays(), err
	}
	before, err := offer(nil)
	noError(t, err)
	highest := uint64(len(key.Successions))*1_000_000 + 999_999
	// A list that is not later than the keeper's own is ignored.
	_, err = offer(key.Relays(&pb.RelayList{Generation: highest}))
	if later := highest > before.GetGeneration(); later != (pb.ReasonOf(err) == pb.Reason_REASON_WRONG_KEY) {
		t.Errorf("generation %d gives %v", highest, err)
	}
	if _, err := offer(key.Relays(&pb.RelayList{Generation: math.MaxUint64})); pb.ReasonOf(err) != pb.Reason_REASON_MALFORMED {
		t.Errorf("a generation beyond the key's own gives %v", err)
	}
	if after, err := offer(nil); len(after.GetRelays()) != 1 || !proto.Equal(after, before) {
		t.Errorf("the keeper's relays are now {%v} (%v)", after, err)
	}
}

func TestReplacingTheKeyTakesBackWhatAThiefHasFrozen(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3}), t.Context()
	expectOn(t, c, relaysCommand(), 0, "Relay 1", "add", notARelay(t))
	thief, hash := c.AsOperator(), make([]byte, 32)
	if _, err := thief.SetPaymentsKey(ctx, c.NewHost("thief").Public()); err != nil {
		t.Fatal(err)
	}
	_, err := thief.Hold(ctx, math.MaxUint64)
	noError(t, err)
	// Each keeper gets another list, of the highest generation that it takes.
	for keeper := uint64(1); keeper <= 3; keeper++ {
		for _, generation := range []uint64{999_999, math.MaxUint64} {
			own := []*pb.Relay{{Id: generation - keeper, Address: notARelay(t), TokenHash: hash, TlsKeyHash: hash}}
			list := thief.Signer.Relays(&pb.RelayList{Generation: generation, Relays: own})
			_, err := c.Client.At(keeper).OfferRelays(ctx, &pb.OfferRelaysRequest{Relays: list})
			if taken := err == nil; taken != (generation == 999_999) {
				t.Errorf("generation %d gives %v", generation, err)
			}
		}
	}

	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	file, err := client.ReadNetwork(c.Layout.Network())
	noError(t, err)
	expectOn(t, c, relaysCommand(), 0, "No relay is left", "remove", fmt.Sprint(file.GetRelays().GetRelays()[0].GetId()))
	expectOn(t, c, relaysCommand(), 0, "Relay 1000002", "add", notARelay(t))
	expectOn(t, c, keysCommand(), 0, "Only the operator's key", "revoke-payments")
	expectOn(t, c, releaseCommand(), 0, "")
}
