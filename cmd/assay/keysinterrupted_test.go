package main

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// heldUp interrupts give once its order is signed. The function that it returns delivers the order.
func heldUp(t *testing.T, c *keepertest.Cluster, give func(operator.Operator) error) func() error {
	t.Helper()
	var order *pb.Order
	o := c.AsOperator().With(signing.Key{Public: c.Operator.Public()})
	o.Courier = func(_ context.Context, d *pb.Draft) error {
		signing.Sign(d, c.Operator.Key)
		noError(t, signing.Complete(d))
		order = d.GetPapers()[0].GetOrder()
		return context.Canceled
	}
	if err := give(o); !errors.Is(err, context.Canceled) {
		t.Fatalf("the interrupted command gives %v", err)
	}
	return func() error {
		_, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: order})
		return err
	}
}

// appointAfter returns the answer to an appointment that is signed before that of the wanted key, and arrives after it.
func appointAfter(t *testing.T, c *keepertest.Cluster, wanted string) error {
	t.Helper()
	deliver := heldUp(t, c, func(o operator.Operator) error {
		_, err := o.Appoint(t.Context(), signing.AtHand(ledgertest.Key("unwanted")), time.Hour, signing.Key{})
		return err
	})
	expectOn(t, c, keysCommand(), 0, wanted, "recovery", wanted)
	return deliver()
}

func TestAnAppointmentOfWhatStandsVoidsAnEarlierOne(t *testing.T) {
	t.Parallel()
	c, ownerKey := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "owner.key")
	asOwner := func(args ...string) string {
		return expectOn(t, c, ownerCommand(), 0, "", append(args, "--owner-key", ownerKey)...)
	}
	expectOn(t, c, creditCommand(), 0, "", "--id", "a", "--name", "acme", strings.TrimSpace(asOwner("init")), "100000")
	asOwner("token", ownerKey+".token", "1", "5")
	_, unwanted := newKeyFile(t, c)
	_, inForce := newKeyFile(t, c)
	_, waiting := newKeyFile(t, c)
	if err := appointAfter(t, c, "none"); pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
		t.Errorf("the operator's earlier appointment gives %v", err)
	}
	for _, stands := range []string{"none", inForce, waiting} {
		asOwner("recovery", stands)
		earlier := fileHolding(t, asOwner("sign", fileHolding(t, asOwner("recovery", unwanted, "--draft-for", "acme"))))
		asOwner("recovery", stands)
		expectOn(t, c, ownerCommand(), exitBadInput, "nonce", "send", earlier)
	}
}

func TestSettingThePaymentsKeyVoidsAnEarlierGrantToDebit(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	file, payments := newKeyFile(t, c)
	grant := func(o operator.Operator) error {
		return o.Grant(t.Context(), &pb.Grant{Rights: []pb.Right{pb.Right_RIGHT_DEBIT}, Limit: 100}, signing.AtHand(ledgertest.Key("granted")))
	}
	for _, args := range [][]string{{"revoke-payments"}, {"payments", payments}} {
		deliver := heldUp(t, c, grant)
		expectOn(t, c, keysCommand(), 0, "may debit now", args...)
		if err := deliver(); pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
			t.Errorf("after %v, an earlier grant gives %v", args, err)
		}
	}
	// The payments key outlasts a grant to another key, and not one to itself.
	noError(t, grant(c.AsOperator()))
	expectOn(t, c, debitCommand(), 0, "", "--id", "a", "host-0", "2", "--payments-key", file)
	expectOn(t, c, keysCommand(), 0, "", "grant", payments, "--may", "debit", "--limit", "1")
	expectOn(t, c, debitCommand(), exitBadInput, "may move 1 a day", "--id", "b", "host-0", "2", "--payments-key", file)
}

func TestKeepingTheRecoveryKeyVoidsAnEarlierAppointment(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	_, key := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, key, "recovery", key)
	if err := appointAfter(t, c, key); pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
		t.Errorf("the earlier appointment gives %v", err)
	}
}

func TestKeepingTheKeyVoidsAnEarlierReplacement(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	deliver := heldUp(t, c, func(o operator.Operator) error {
		_, err := o.HandOver(t.Context(), signing.AtHand(ledgertest.Key("unwanted")))
		return err
	})
	expectOn(t, c, keysCommand(), 0, "is now", "replace", "--with", c.Layout.OperatorKey())
	if err := deliver(); pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
		t.Errorf("the earlier replacement gives %v", err)
	}
}

func TestRetiringNoClassVoidsAnEarlierAddition(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, classCommand(), 0, "", "add", "model")
	now, err := c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest))
	noError(t, err)
	deliver := heldUp(t, c, func(o operator.Operator) error {
		o.Class = "gpu"
		return o.AddClass(t.Context(), now.GetNextClasses()[0].GetParams(), nil)
	})
	expectOn(t, c, classCommand(), 0, "There is no class", "retire", "gpu")
	if err := deliver(); pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
		t.Errorf("the earlier addition gives %v", err)
	}
}

func TestARevocationSaysWhichKeyKeepsItsPower(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, keysCommand(), exitBadAnswer, "keeps its power", "revoke", c.Layout.OperatorKey())
	for range 2 { // the second key waits
		_, key := newKeyFile(t, c)
		expectOn(t, c, keysCommand(), 0, "", "grant", key, "--may", "hold")
		expectOn(t, c, keysCommand(), 0, "", "recovery", key)
		if said := expectOn(t, c, keysCommand(), exitBadAnswer, "keeps its power", "revoke", key); strings.Contains(said, "may do nothing") {
			t.Errorf("the revocation says %q", said)
		}
	}
}

func TestAKeptTokenEndsWithItsNetwork(t *testing.T) {
	t.Parallel()
	old, key := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "owner.key")
	token := []string{"token", key + ".token", "1", "5", "--owner-key", key}
	owner := strings.TrimSpace(expectOn(t, old, ownerCommand(), 0, "", "init", "--owner-key", key))
	expectOn(t, old, creditCommand(), 0, "", "--id", "a", "--name", "acme", owner, "100000")
	expectLostAnswer(t, old, ownerCommand(), token...)
	old.Play()
	books := backupOf(t, old)
	endTokens(books)
	expectOn(t, keepertest.New(t, keepertest.Options{From: books}), ownerCommand(), exitBadAnswer, "give a new file", token...)
}
