package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

func (s *shop) expect(line string, code int, text string) {
	s.t.Helper()
	cmd, args := s.parse(line)
	expectOn(s.t, s.c, cmd, code, text, args...)
}

// payingShop has the payers SECRET and NEXT, and its spare in the safe at SAFE. THIEF is a copy of its operator's key.
func payingShop(t *testing.T, setup string) *shop {
	s, dir := newShop(t, nil), t.TempDir()
	for _, file := range strings.Fields("NEXT SAFE THIEF RECOVERY") {
		s.words[file] = filepath.Join(dir, file)
	}
	s.do("keys new NEXT; keys new RECOVERY;" + setup + "; payouts delay 1ms")
	noError(t, os.Rename(s.c.Layout.SpareKey(), s.words["SAFE"]))
	key, err := os.ReadFile(s.c.Layout.OperatorKey())
	noError(t, err)
	noError(t, os.WriteFile(s.words["THIEF"], key, 0o600))
	return s
}

// postUnjudged gives an address as a host of version 7 does.
func postUnjudged(t *testing.T, c *keepertest.Cluster) error {
	keys, err := c.Client.AddressKeys(t.Context())
	noError(t, err)
	h := c.Hosts[0]
	tag, encrypted, err := address.Encrypt("early", address.InForce(keys), h.Public(), h.Public())
	noError(t, err)
	return c.Client.Instruct(t.Context(), h.Signer, &pb.Instruction{Address: &tag, Encrypted: encrypted})
}

func (s *shop) reads(key, text string) bool {
	out, _ := tryOn(s.c, payoutsCommand(), "addresses", "--with", s.words[key])
	return strings.Contains(out, ","+text+"\n")
}

func TestNoKeyThatHasLostItsRightReadsALaterAddress(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const two, rekey = "keys grant SECRET NEXT --may debit --limit 9000", "payouts rekey --with NEXT --spare SAFE"
	run := func(lines string) func(*shop) { return func(s *shop) { s.do(lines) } }
	for name, way := range map[string]struct {
		setup        string
		lose         func(*shop)
		mend, former string
	}{
		"revoked":  {two, run("keys revoke SECRET"), rekey, "SECRET"},
		"narrowed": {two, run("keys grant SECRET --may hold"), rekey, "SECRET"},
		"by draft": {two, func(s *shop) { s.do("draft send " + s.draftOf("keys revoke SECRET")) }, rekey, "SECRET"},
		"ended": {two, func(s *shop) {
			key, err := signing.ReadKey(s.words["SECRET"])
			noError(s.t, err)
			noError(s.t, s.c.AsOperator().Grant(s.t.Context(), &pb.Grant{Rights: []pb.Right{pb.Right_RIGHT_DEBIT}, Limit: 1, Until: 1}, key))
		}, rekey, "SECRET"},
		"as payments key":   {"keys payments PUBLIC", run("keys revoke-payments; keys grant NEXT --may debit --limit 9000"), "payouts rekey --spare SAFE", "SECRET"},
		"replaced operator": {"", run("keys replace; keys grant NEXT --may debit --limit 9000"), "payouts rekey --with SAFE", "THIEF"},
		"its spare":         {two, run("keys replace"), "payouts rekey --with NEXT", "SAFE"},
		"recovered": {
			two + "; keys recovery RECOVERY", run("keys recover RECOVERY"),
			"keys recovery none --countersign RECOVERY; keys grant NEXT --may debit --limit 9000;" + rekey, "SECRET",
		},
		"refounded": {two, func(s *shop) {
			s.c = keepertest.New(s.t, keepertest.Options{From: backupOf(s.t, s.c)})
		}, "keys grant NEXT --may debit --limit 9000;" + rekey, "SECRET"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := payingShop(t, way.setup)
			s.do("owner address before")
			s.c.Play()
			way.lose(s)
			if _, _, err := s.c.Client.EncryptAddress(t.Context(), "golf", "early"); pb.ReasonOf(err) != pb.Reason_REASON_LIMIT {
				t.Errorf("encrypting gives %v", err)
			}
			if err := postUnjudged(t, s.c); !strings.Contains(fmt.Sprint(err), "payouts rekey") {
				t.Errorf("the keepers answer %v", err)
			}
			s.expect("keys list", 0, "HAS NO RIGHT")

			s.do(way.mend + "; host address later; host withdraw 5")
			s.c.Play()
			s.c.Play()
			if s.reads(way.former, "later") || !s.reads("NEXT", "before") {
				t.Errorf("the former reader reads a later address, or the payer no earlier one")
			}
			s.expect("payouts due --payments-key NEXT", 0, "later")
		})
	}
}

func TestKeepersTakeNoAddressOnceAGrantHasRunOut(t *testing.T) {
	t.Parallel()
	s := payingShop(t, "keys grant SECRET --may debit --limit 9 --until 24h")
	noError(t, postUnjudged(t, s.c))
	ended := s.c.Leader().GetNow() + (24 * time.Hour).Milliseconds()
	s.c.Advance(25 * time.Hour)
	s.c.Until("record time has followed the clock", func() bool { return s.c.Leader().GetNow() > ended })
	if err := postUnjudged(t, s.c); !strings.Contains(fmt.Sprint(err), "payouts rekey") {
		t.Errorf("the keepers answer %v", err)
	}
}

func TestAReplacementRenewsTheSpareThatIsAtHand(t *testing.T) {
	t.Parallel()
	s := payingShop(t, "")
	s.words["NEW"] = s.c.Layout.SpareKey()
	noError(t, os.Link(s.words["SAFE"], s.words["NEW"]))
	s.do("keys replace; host address later")
	s.c.Play()
	s.c.Play()
	if s.reads("SAFE", "later") || s.reads("THIEF", "later") || !s.reads("NEW", "later") {
		t.Error("an old key reads a later address, or the new spare does not")
	}
}

func TestADraftedRekeyIsNotSentWithAFormerReader(t *testing.T) {
	t.Parallel()
	s := payingShop(t, "keys grant SECRET NEXT --may debit --limit 9")
	send := "draft send " + s.draftOf("payouts rekey --spare SAFE")
	s.do("keys revoke SECRET")
	s.expect(send+" --force", exitBadAnswer, "has lost its right")
}

func logHas(t *testing.T, c *keepertest.Cluster, epoch uint64, text string) bool {
	for item, err := range c.Client.ExportWithoutOpenings(t.Context(), epoch) {
		noError(t, err)
		for _, command := range item.GetEntry().GetBatch().GetCommands() {
			if strings.Contains(command.String(), text) {
				return true
			}
		}
	}
	return false
}

func TestNoDebitPublishesAnAddress(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := payingShop(t, "keys payments PUBLIC")
	s.do("host address secret@bank; host withdraw 5")
	s.c.Play()
	s.c.Play()
	var due []map[string]any
	noError(t, json.Unmarshal([]byte(s.do("payouts due --json --payments-key SECRET")), &due))
	file := func(field string) string {
		return fileHolding(t, fmt.Sprintf("key,amount,signed_address\n%s,5,%s\n", due[0]["key"], due[0][field]))
	}
	epoch, inClear := s.c.Epoch().GetNumber(), "debit --id x --csv "+file("address")
	s.expect(inClear, exitBadInput, "is no tag")
	s.expect(inClear+" --force", exitBadAnswer, "1 of 1 rows are left out")
	s.expect(inClear, exitBadAnswer, "1 of 1 rows are left out")
	unjudged := &pb.Order{Id: "y", Epoch: epoch, SkipShort: true, Transfers: []*pb.Transfer{{Host: s.c.Hosts[0].Public(), Debit: 1, Address: "secret@bank"}}}
	if _, err := s.c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: s.c.Operator.Order(unjudged)}); !strings.Contains(fmt.Sprint(err), "would publish") {
		t.Errorf("the keepers answer %v", err)
	}
	s.expect("debit --id z --csv "+file(csvfile.AddressColumn), 0, "1 debited now")
	s.c.Play()
	if logHas(t, s.c, epoch, "secret@bank") || !logHas(t, s.c, epoch, "private:") {
		t.Error("the log has the address, or no tag")
	}
}

// withPublicAddresses returns a network in which three hosts are due 5 at addresses from before rules 7, and the rows that pay them.
func withPublicAddresses(t *testing.T) (*keepertest.Cluster, []csvfile.Amount) {
	founding := keepertest.New(t, keepertest.Options{})
	founding.Play()
	books := backupOf(t, founding)
	var rows []csvfile.Amount
	for _, h := range founding.Hosts[:3] {
		rows = append(rows, csvfile.Amount{Key: h.Public(), Amount: 5, Address: h.Name})
		for _, a := range books.GetAccounts() {
			if bytes.Equal(a.GetKey(), h.Public()) {
				a.Payee = &pb.Payee{Address: h.Name, Withdrawal: 5}
			}
		}
	}
	books.PayoutDelayMs, books.Version = 1, protocol.Version7
	c := keepertest.New(t, keepertest.Options{From: books})
	c.TakeAddresses(time.Millisecond)
	return c, rows
}

func TestADebitThatIsRedoneFromItsReceiptPublishesNoAddress(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, rows := withPublicAddresses(t)
	rows[2].Address = "secret@bank"
	redo := func() {
		count, err := c.AsOperator().DebitAsBefore(t.Context(), "lost", rows, operator.DebitDue, operator.Receipt{ID: "lost", Rows: rows[:2]})
		if err != nil || fmt.Sprint(count.Short) != "[3]" {
			t.Errorf("the debit gives %+v, %v", count, err)
		}
	}
	epoch := c.Epoch().GetNumber()
	redo()
	redo()
	noError(t, c.Client.Instruct(t.Context(), c.Hosts[0].Signer, c.AddressOf(c.Hosts[0].Public(), "private")))
	c.Play()
	c.Play()
	redo()
	if logHas(t, c, epoch, "secret@bank") || !logHas(t, c, epoch, "lost") {
		t.Error("the log has the address, or no debit")
	}
}

func TestAPublicAddressThatIsReplacedHoldsUpNoPayout(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, rows := withPublicAddresses(t)
	for _, h := range c.Hosts[:2] {
		noError(t, c.Client.Instruct(t.Context(), h.Signer, c.AddressOf(h.Public(), "private")))
		c.Play()
		c.Play()
		for range 2 {
			count, err := c.AsOperator().Transfer(t.Context(), "planned", rows, operator.DebitDue)
			if err != nil || fmt.Sprint(count.Short) != "[1]" || len(count.Carried) != 2 || count.Carried[0].Address != rows[1].Address {
				t.Errorf("once %s has a private address, the debit gives %+v, %v", h.Name, count, err)
			}
		}
	}
}
