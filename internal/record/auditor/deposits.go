package auditor

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A thief with a deposit key makes credits that look like any others. Only the bank knows that no money came.
// So the auditor keeps each credit by a granted key until a file from the bank lists it.

// patienceDivisor is the part of the payout delay within which the bank must list a credit. The rest is left for answering the alert.
const patienceDivisor = 3

var depositColumns = []string{"id", "key", "amount"}

// deposit is all that one order credits to one account.
type deposit struct {
	Order  string `json:"order"`
	Key    string `json:"key"`
	Amount uint64 `json:"amount"`
}

// credit is a deposit on the record, which the bank has not confirmed.
type credit struct {
	deposit
	Signer string    `json:"signer"`
	Due    time.Time `json:"due"`
	// Machines are those of an owner that has inherited a credit, which may have been made to any of them.
	Machines []string `json:"machines,omitempty"`
}

// matching is how far credits have been matched. It outlives a network, as they do.
type matching struct {
	// Unmatched are the credits that the bank has not confirmed.
	Unmatched []credit `json:"unmatched,omitempty"`
	Seen      seen     `json:"seen,omitzero"`
	// Unseen has the IDs of the inherited orders that the auditor never saw.
	Unseen map[string]bool `json:"unseen,omitempty"`
}

// after returns the matching with one more epoch.
func (m matching) after(epoch *signedCredits) matching {
	if len(m.Unmatched) == 0 {
		m.Unseen = nil
	}
	m.Unmatched = slices.Concat(m.Unmatched, epoch.credits)
	if epoch.before.GetEpoch() == 1 {
		m.Unseen = m.Seen.newOrders(epoch.before)
		if len(m.Unseen) > 0 {
			m.Unmatched = append(m.Unmatched, m.Seen.newCredits(epoch.before)...)
		}
	}
	if epoch.after == nil {
		return m
	}
	m.Seen = seenIn(epoch.after)
	// A lower delay cuts the holds that have begun, so their alerts must come sooner too.
	for i, c := range m.Unmatched {
		if c.Due.After(m.Seen.Due) {
			m.Unmatched[i].Due = m.Seen.Due
		}
	}
	return m
}

func dueAfter(stamp int64, payoutDelayMs uint64) time.Time {
	return time.UnixMilli(stamp + int64(payoutDelayMs/patienceDivisor))
}

// signedCredits collects an epoch's credits while it is audited.
type signedCredits struct {
	network       *pb.Network
	before, after *pb.Checkpoint
	// payoutDelayMs is the one in force at the last order.
	payoutDelayMs uint64
	credits       []credit
}

func (s *signedCredits) noteCheckpoint(item *pb.ExportResponse) {
	s.before = cmp.Or(item.GetBefore(), s.before)
	s.after = cmp.Or(item.GetAfter(), s.after)
}

func (s *signedCredits) operatorAt(c *pb.Checkpoint) []byte {
	return protocol.OperatorKey(s.network.GetOperatorKey(), c.GetRoster().GetSuccessions())
}

func (s *signedCredits) noteOrder(o *pb.Order, stamp int64, short []uint32) {
	s.payoutDelayMs = cmp.Or(o.GetPayoutDelayMs(), s.payoutDelayMs, s.before.GetPayoutDelayMs())
	signer := protocol.SigningKey(s.network.GetOperatorKey(), o.GetSigner())
	if bytes.Equal(signer, s.operatorAt(s.before)) || bytes.Equal(signer, s.operatorAt(s.after)) {
		return
	}
	amounts := map[string]uint64{}
	for row, t := range o.GetTransfers() {
		if _, leftOut := slices.BinarySearch(short, uint32(row)); t.GetCredit() > 0 && !leftOut {
			key := hex.EncodeToString(t.GetHost())
			amounts[key] += min(t.GetCredit(), ^amounts[key])
		}
	}
	due := dueAfter(stamp, s.payoutDelayMs)
	for key, amount := range amounts {
		s.credits = append(s.credits, credit{deposit: deposit{o.GetId(), key, amount}, Signer: hex.EncodeToString(signer), Due: due})
	}
}

// matchDeposits drops the credits that the bank's file lists, and reports those that are overdue. A file that cannot be read lists none.
func (a *Auditor) matchDeposits(now time.Time) {
	if a.Deposits == "" || len(a.last.Unmatched) == 0 {
		return
	}
	confirmed, err := readDeposits(a.Deposits)
	if err != nil {
		a.log.Warn("cannot read the bank's deposits", "reason", err)
	}
	paid := paidUnder(a.last.Unseen, confirmed)
	a.last.Unmatched = slices.DeleteFunc(a.last.Unmatched, func(c credit) bool { return confirmed[c.deposit] || c.isInheritedAndPaid(paid) })
	overdue := map[deposit]bool{}
	for _, c := range a.last.Unmatched {
		if now.Before(c.Due) {
			continue
		}
		overdue[c.deposit] = true
		if !a.overdue[c.deposit] {
			a.log.Error("the bank has not confirmed a credit", "order", c.Order, "key", c.Key, "amount", c.Amount, "signer", c.Signer)
		}
	}
	a.overdue = overdue
	a.metrics.unmatched.Set(float64(len(overdue)))
}

// CheckDeposits reports what is wrong with a file of deposits.
func CheckDeposits(path string) error {
	_, err := readDeposits(path)
	return err
}

// readDeposits returns the rows before any error.
func readDeposits(path string) (map[deposit]bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, deposits := csv.NewReader(file), map[deposit]bool{}
	if header, err := rows.Read(); err != nil || !slices.Equal(header, depositColumns) {
		return nil, fmt.Errorf("%s must start with the line %s", path, strings.Join(depositColumns, ","))
	}
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return deposits, nil
		}
		if err != nil {
			return deposits, fmt.Errorf("%s: %w", path, err)
		}
		key, isKey := protocol.ParseKey(protocol.CanonicalHost(row[1]))
		amount, err := strconv.ParseUint(row[2], 10, 64)
		if !isKey || err != nil {
			return deposits, fmt.Errorf("%s: deposit %q needs a public key and a whole amount", path, row[0])
		}
		deposits[deposit{row[0], hex.EncodeToString(key[:]), amount}] = true
	}
}
