package auditor

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const delay = 72 * time.Hour

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// market is a network with a deposit key, the bank's list and an auditor's folder.
type market struct {
	*keepertest.Cluster
	t         *testing.T
	clerk     signing.Key
	dir, bank string
}

func newMarket(t *testing.T) *market {
	m := &market{Cluster: keepertest.New(t, keepertest.Options{}), t: t, clerk: signing.AtHand(ledgertest.Key("clerk")), dir: t.TempDir()}
	get(0, m.AsOperator().SetPayoutDelay(t.Context(), delay, nil))
	get(0, m.AsOperator().Grant(t.Context(), &pb.Grant{Rights: []pb.Right{pb.Right_RIGHT_DEPOSIT}, Limit: 1000}, m.clerk))
	return m
}

func (m *market) forge(id string, host int, amount uint64) {
	get(m.AsOperator().With(m.clerk).Transfer(m.t.Context(), id, []csvfile.Amount{{Key: m.Hosts[host].Public(), Amount: amount}}, operator.Credit))
}

func (m *market) deposit(id string, host int, amount uint64) {
	m.forge(id, host, amount)
	m.bank += fmt.Sprintf("%s,%x,%d\n", id, m.Hosts[host].Public(), amount)
}

// wantAlerts starts the auditor, lets it catch up, and compares the amounts that are overdue after some time.
func (m *market) wantAlerts(after time.Duration, want ...uint64) {
	m.t.Helper()
	a := get(Open(m.Client, get(disk.OS(m.dir)), slog.New(slog.DiscardHandler)))
	a.Deposits = filepath.Join(m.t.TempDir(), "bank.csv")
	get(0, os.WriteFile(a.Deposits, []byte("id,key,amount\n"+m.bank), 0o600))
	m.Until("the auditor has caught up", func() bool {
		_, err := a.auditNext(m.t.Context())
		return err == nil && a.last.Epoch == m.Epoch().GetNumber()-1
	})
	a.matchDeposits(time.UnixMilli(m.Leader().GetAppliedAt()).Add(after))
	var got []uint64
	for d := range a.overdue {
		got = append(got, d.Amount)
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		m.t.Errorf("credits of %v are overdue, not of %v", got, want)
	}
}

// refound founds a new network from the end of epoch 2, and settles two epochs of it.
func (m *market) refound() {
	var last *pb.Checkpoint
	for item, err := range m.Client.Export(m.t.Context(), 2) {
		if after := get(item, err).GetAfter(); after != nil {
			last = after
		}
	}
	m.Cluster = keepertest.New(m.t, keepertest.Options{From: last})
	m.Play()
	m.Play()
}

func TestFalseCreditsAlertAfterARefoundingWhetherTheAuditorSawThemOrNot(t *testing.T) {
	testmode.Full(t)
	m := newMarket(t)
	m.deposit("seen", 0, 100)
	m.forge("seen and false", 1, 7)
	m.Play()
	m.wantAlerts(0)
	m.forge("unseen and false", 0, 100)
	m.deposit("unseen", 2, 30)
	m.deposit("unseen cover", 3, 40)
	m.forge("under cover", 3, 1)
	m.Play()
	m.refound()
	m.wantAlerts(delay/2, 7, 41, 100)
	m.bank += fmt.Sprintf(",%x,41\n", m.Hosts[3].Public())
	m.wantAlerts(delay/2, 7, 100)
}

func TestAnAlertKeepsAheadOfItsHoldWhenTheDelayChanges(t *testing.T) {
	testmode.Full(t)
	m := newMarket(t)
	m.forge("before it fell", 0, 1)
	get(0, m.AsOperator().SetPayoutDelay(t.Context(), time.Hour, nil))
	m.Play()
	m.wantAlerts(0)
	m.forge("before it rose", 0, 2)
	get(0, m.AsOperator().SetPayoutDelay(t.Context(), delay, nil))
	m.forge("after it rose", 0, 3)
	m.Play()
	m.wantAlerts(time.Hour/2, 1, 2)
}

func TestAnInheritedHoldIsCoveredByMachinesDepositsButNotByAHoldThatHasEnded(t *testing.T) {
	before := seen{Held: map[string][]*pb.Held{"01": {{Amount: 9, WaitMs: 5}}}, PayoutDelayMs: 10}
	credits := before.newCredits(&pb.Checkpoint{PayoutDelayMs: 10, Accounts: []*pb.Account{
		{Key: []byte{1}, Payee: &pb.Payee{Held: []*pb.Held{{Amount: 9, WaitMs: 6}}}},
		{Key: []byte{2}, Owner: []byte{1}},
	}}, 0)
	if len(credits) != 1 {
		t.Fatalf("the new credits are %v", credits)
	}
	for key, covers := range map[string]bool{"02": true, "03": false} {
		if got := credits[0].isInheritedAndPaid(map[string]uint64{"01": 4, key: 5}); got != covers {
			t.Errorf("with a payment for key %s, covered is %v", key, got)
		}
	}
}

func TestAnAuditorSeesEveryHeldCreditWheneverItBegan(t *testing.T) {
	testmode.Full(t)
	m := newMarket(t)
	early, withoutBank := m.dir, t.TempDir()
	m.wantAlerts(0)
	m.forge("false", 0, 7)
	m.deposit("true", 1, 9)
	for range 3 {
		m.Play()
	}
	get(get(Open(m.Client, get(disk.OS(withoutBank)), slog.New(slog.DiscardHandler))).auditNext(t.Context()))
	for _, m.dir = range []string{early, withoutBank, t.TempDir()} {
		m.wantAlerts(delay/2, 7)
	}

	// A new auditor goes no further back than holds last, and one that has begun leaves out nothing.
	m.forge("later", 0, 8)
	get(0, m.AsOperator().SetPayoutDelay(t.Context(), time.Millisecond, nil))
	for range 3 {
		m.Play()
	}
	m.dir = t.TempDir()
	m.wantAlerts(delay)
	m.dir = early
	m.wantAlerts(delay, 7, 8)
}

func TestAFileIsMatchedUnderItsIDAndNoRowTwice(t *testing.T) {
	testmode.Full(t)
	m := newMarket(t)
	get(0, m.AsOperator().Grant(t.Context(), &pb.Grant{Rights: []pb.Right{pb.Right_RIGHT_DEPOSIT}, Limit: 1_000_000}, m.clerk))
	rows := slices.Repeat([]csvfile.Amount{{Key: m.Hosts[0].Public(), Amount: 2}}, protocol.MaxTransfers+1)
	rows = append(rows, csvfile.Amount{Key: m.Hosts[1].Public(), Amount: 5})
	get(m.AsOperator().With(m.clerk).Transfer(t.Context(), "batch", rows, operator.Credit))
	m.bank = strings.Repeat(fmt.Sprintf("batch,%x,2\n", m.Hosts[0].Public()), protocol.MaxTransfers+1)
	m.bank += fmt.Sprintf("Total,,\nbatch,%x,5\n", m.Hosts[1].Public())
	m.deposit("single", 2, 30)
	m.forge("single from row 10001", 2, 30)
	m.forge("batch from row 20001", 1, 5)
	m.Play()
	m.wantAlerts(delay/2, 5, 30)
}

func TestOldDepositsCoverNoInheritedSumForAnAuditorWithNoFolder(t *testing.T) {
	testmode.Full(t)
	m := newMarket(t)
	m.deposit("long ago", 0, 100)
	get(0, m.AsOperator().SetPayoutDelay(t.Context(), time.Millisecond, nil))
	m.Play()
	get(0, m.AsOperator().SetPayoutDelay(t.Context(), delay, nil))
	m.forge("false", 0, 90)
	m.Play()
	m.refound()
	m.wantAlerts(delay/2, 90)
}

func TestNoLagLetsAnEndedHoldHideANewOne(t *testing.T) {
	const delayMs, amount, lookedAt = 10, 9, 1000
	holding := func(waits ...int) *pb.Checkpoint {
		payee := new(pb.Payee)
		for _, wait := range waits {
			if wait > 0 {
				payee.Held = append(payee.Held, &pb.Held{Amount: amount, WaitMs: uint64(wait)})
			}
		}
		return &pb.Checkpoint{Stamp: lookedAt, PayoutDelayMs: delayMs, Accounts: []*pb.Account{{Key: []byte{1}, Payee: payee}}}
	}
	for wait := 1; wait <= delayMs; wait++ {
		before := seenIn(holding(wait))
		for lag := range 2 * delayMs {
			ended := int64(lookedAt + lag)
			if credits := before.newCredits(holding(wait-lag), ended); len(credits) > 0 {
				t.Errorf("a seen hold with a wait of %d alerts after a lag of %d", wait, lag)
			}
			for age := range min(lag+1, delayMs) {
				if credits := before.newCredits(holding(wait-lag, delayMs-age), ended); len(credits) != 1 || credits[0].Amount != amount {
					t.Errorf("with a wait of %d, a lag of %d and a false credit of age %d, the new ones are %v", wait, lag, age, credits)
				}
			}
		}
	}
}

func TestARowOfTheBankConfirmsNoSecondCreditUnderItsID(t *testing.T) {
	m := newMarket(t)
	thief := signing.AtHand(ledgertest.Key("thief"))
	get(0, m.AsOperator().Grant(t.Context(), &pb.Grant{Rights: []pb.Right{pb.Right_RIGHT_DEPOSIT}, Limit: 1000, Role: "other"}, thief))
	m.deposit("invoice", 0, 100)
	m.Play()
	m.wantAlerts(delay / 2)
	rows := []csvfile.Amount{{Key: m.Hosts[0].Public(), Amount: 100}, {Key: m.Hosts[1].Public(), Amount: 1}}
	get(m.AsOperator().With(thief).Transfer(t.Context(), "invoice", rows, operator.Credit))
	m.Play()
	m.wantAlerts(delay/2, 1, 100)
	m.bank += fmt.Sprintf("invoice (order 2),%x,100\n", m.Hosts[0].Public())
	m.wantAlerts(delay/2, 1)
}
