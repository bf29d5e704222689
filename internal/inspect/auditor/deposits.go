package auditor

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A thief with a deposit key makes credits that look like any others. Only the bank knows that no money came.
// So the auditor keeps each credit by a granted key until a file from the bank lists it.

// patienceDivisor is the part of the payout delay within which the bank must list a credit. The rest is left for answering the alert.
const patienceDivisor = 3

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
	// InFile is set if the order is a part of a file. It has the file's ID, and all that the parts so far credit to the account.
	InFile deposit `json:"in_file,omitzero"`
}

// openFile is a file of credits whose last part is still to come.
type openFile struct {
	ID   string `json:"id"`
	Rows int    `json:"rows"`
	// Credited is by key, in hex.
	Credited map[string]uint64 `json:"credited"`
}

// matching is how far credits have been matched. It outlives a network, as they do.
type matching struct {
	// Unmatched are the credits that the bank has not confirmed.
	Unmatched []credit `json:"unmatched,omitempty"`
	Seen      seen     `json:"seen,omitzero"`
	// Unseen has the IDs of the inherited orders that the auditor never saw.
	Unseen map[string]bool `json:"unseen,omitempty"`
	// Files are by the ID of their next part. Any other order with such an ID is matched by itself, or a thief could use a row twice.
	Files map[string]openFile `json:"files,omitempty"`
}

// after returns the matching with one more epoch.
func (m matching) after(epoch *signedCredits) matching {
	if len(m.Unmatched) == 0 {
		m.Unseen = nil
	}
	m.Unmatched = slices.Concat(m.Unmatched, epoch.credits)
	m.Files = epoch.files
	if epoch.before.GetEpoch() == 1 {
		m.Unseen = m.Seen.newOrders(epoch.before)
		if len(m.Unseen) > 0 {
			m.Unmatched = append(m.Unmatched, m.Seen.newCredits(epoch.before, cmp.Or(epoch.after.GetStamp(), math.MaxInt64))...)
		}
		// An auditor that never saw the earlier network cannot tell recent orders from old ones, whose deposits could cover a false sum.
		if m.Seen.Due.IsZero() {
			m.Unseen = nil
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
	files         map[string]openFile
	names         orderNames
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
	amounts := map[string]uint64{}
	for row, t := range o.GetTransfers() {
		if _, leftOut := slices.BinarySearch(short, uint32(row)); t.GetCredit() > 0 && !leftOut {
			key := hex.EncodeToString(t.GetHost())
			amounts[key] += min(t.GetCredit(), ^amounts[key])
		}
	}
	if s.names == nil {
		_, s.names = namesIn(s.before)
	}
	name := s.names.next(o.GetId())
	file := s.notePart(o, name, amounts)
	signer := protocol.SigningKey(s.network.GetOperatorKey(), o.GetSigner())
	if bytes.Equal(signer, s.operatorAt(s.before)) || bytes.Equal(signer, s.operatorAt(s.after)) {
		return
	}
	for key, amount := range amounts {
		c := credit{deposit: deposit{name, key, amount}, Signer: hex.EncodeToString(signer), Due: dueAfter(stamp, s.payoutDelayMs)}
		if file.ID != "" {
			c.InFile = deposit{file.ID, key, file.Credited[key]}
		}
		s.credits = append(s.credits, c)
	}
}

// notePart returns the file of which an order is a part, if any, with the order's amounts added.
func (s *signedCredits) notePart(o *pb.Order, name string, amounts map[string]uint64) openFile {
	before, continues := s.files[name]
	if len(amounts) == 0 || !continues && !csvfile.HasLaterPart(o) {
		return openFile{}
	}
	file := openFile{cmp.Or(before.ID, name), before.Rows + protocol.MaxTransfers, maps.Clone(amounts)}
	for key, amount := range before.Credited {
		file.Credited[key] += min(amount, ^file.Credited[key])
	}
	delete(s.files, name)
	if csvfile.HasLaterPart(o) {
		s.files[csvfile.PartID(file.ID, file.Rows)] = file
	}
	return file
}

// matchDeposits drops the credits that the bank's file lists, and reports those that are overdue. A file that cannot be read lists none.
func (a *Auditor) matchDeposits(now time.Time) {
	if a.Deposits == "" || len(a.last.Unmatched) == 0 {
		return
	}
	confirmed := a.readBank()
	paid := paidUnder(a.last.Unseen, confirmed.rows)
	a.last.Unmatched = slices.DeleteFunc(a.last.Unmatched, func(c credit) bool { return confirmed.lists(c) || c.isInheritedAndPaid(paid) })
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
