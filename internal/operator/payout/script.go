package payout

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Up to version 6 the manual had a shell script for payouts, which kept these files for a payout NAME.
// It debited under the ID NAME, and sent each row under NAME-KEY.
const (
	listSuffix    = ".csv"     // the rows that were due
	receiptSuffix = ".paid"    // those that the debit took
	idSuffix      = ".paid.id" // the debit's ID
	marksSuffix   = ".sent"    // the key of each row that was sent or returned
	// takenSuffix is what listSuffix becomes, so that the script can no longer pay the payout.
	takenSuffix = ".csv.taken-over"
)

// takeOver gives each of the script's payouts a file of its own. A name with a slash has put some in folders.
func (r *run) takeOver() error {
	return fs.WalkDir(os.DirFS(r.Dir), ".", func(file string, entry fs.DirEntry, err error) error {
		if entry != nil && entry.Name() == "lost+found" {
			return fs.SkipDir
		}
		if err != nil || entry.IsDir() {
			return err
		}
		if name, isList := strings.CutSuffix(file, listSuffix); isList {
			return r.takeOverOne(name)
		}
		if name, isReceipt := strings.CutSuffix(file, receiptSuffix); isReceipt && !r.has(name+listSuffix) && !r.has(name+takenSuffix) {
			r.unfinished("%s cannot be checked without %s", r.folder.path(file), name+listSuffix)
		}
		return nil
	})
}

func (r *run) has(name string) bool {
	_, err := os.Stat(r.folder.path(name))
	return err == nil
}

func (r *run) takeOverOne(name string) error {
	list := r.folder.path(name + listSuffix)
	p, err := readScripts(r.folder.path(name), name)
	if err != nil {
		r.unfinished("%s cannot be taken over: %w", list, err)
		return nil
	}
	// A run may have been killed between the next two steps.
	switch earlier, err := r.folder.load(p.heading); {
	case errors.Is(err, fs.ErrNotExist):
		if err := r.folder.save(p); err != nil {
			return err
		}
	case err != nil:
		return err
	case !slices.EqualFunc(earlier.payments, p.payments, func(a, b *payment) bool { return a.ID == b.ID && a.Amount == b.Amount }):
		r.unfinished("%s cannot be taken over, as %s has other rows under its ID", list, r.folder.pathOf(p.heading))
		return nil
	}
	r.Notes = append(r.Notes, fmt.Sprintf("Took over %s.", list))
	return disk.RenameBeside(list, filepath.Base(name+takenSuffix))
}

// readScripts reads the files whose paths begin with stem.
func readScripts(stem, name string) (*payout, error) {
	rows, _, err := csvfile.ReadAmountsFile(stem+listSuffix, true, csvfile.Totals{})
	if err != nil {
		return nil, err
	}
	list, err := os.Stat(stem + listSuffix)
	if err != nil {
		return nil, err
	}
	id, err := readIfThere(stem + idSuffix)
	if err != nil {
		return nil, err
	}
	p := &payout{heading: heading{ID: cmp.Or(strings.TrimRight(string(id), "\r\n"), name), GuessedID: id == nil, Made: list.ModTime()}}
	for _, row := range rows {
		if row.Key == nil || row.Amount == 0 || !row.Earnings && row.Address == "" {
			return nil, errors.New("it is no file of `assay payouts due`, so move it out of the folder")
		}
		p.payments = append(p.payments, &payment{
			ID: fmt.Sprintf("%s-%x", p.ID, row.Key), Account: key(row.Key), Amount: row.Amount, Signed: row.Address, State: planned,
		})
	}
	return p, cmp.Or(protocol.CheckName(p.ID), readProgress(p, stem))
}

// readProgress notes which rows the script has debited, and which it has sent.
func readProgress(p *payout, stem string) error {
	receipt, err := readIfThere(stem + receiptSuffix)
	if err != nil || receipt == nil {
		p.GuessedID = false // the run will give the debit under this ID
		return err
	}
	paid, isReceipt := csvfile.ParseReceipt(receipt)
	marks, err := readIfThere(stem + marksSuffix)
	if err != nil {
		return err
	}
	if file, err := os.Stat(stem + marksSuffix); err == nil {
		p.LastNews = file.ModTime()
	}
	marked := map[string]bool{}
	for line := range strings.Lines(string(marks)) {
		marked[strings.TrimSpace(line)] = true
	}
	for _, m := range p.payments {
		m.State = short
		if len(paid) == 0 || !bytes.Equal(paid[0].Key, m.Account[:]) || paid[0].Amount != m.Amount {
			continue
		}
		m.State, paid = debited, paid[1:]
		if marked[m.Account.String()] {
			m.State = sent
		}
	}
	if !isReceipt || len(paid) > 0 {
		return fmt.Errorf("%s is not its receipt", stem+receiptSuffix)
	}
	p.Debited = true
	return nil
}

// readIfThere returns nil for a file that does not exist.
func readIfThere(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return text, err
}

// scriptsCredit returns the ID under which the script would have returned a payment, if the record has that credit.
// The script left any folders out of the name, so the credit may be another payout's. It then also returns errWhoseCredit.
func (r *run) scriptsCredit(ctx context.Context, p *payout, m *payment) (id string, _ error) {
	id = fmt.Sprintf("%s-%s", path.Base(p.ID), m.Account)
	now, err := r.Payer.Client.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: id})
	if err != nil || now.GetOrder() == nil {
		return "", err
	}
	all, err := r.folder.headings()
	isNamesake := func(h heading) bool { return h.Number == 0 && h.ID != p.ID && path.Base(h.ID) == path.Base(p.ID) }
	if slices.ContainsFunc(all, isNamesake) {
		return id, errWhoseCredit
	}
	return id, err
}

var errWhoseCredit = errors.New("may be that of another payout whose name ends alike")

// scriptReturned reports whether the script's mark on a payment is known to stand for a return.
func (r *run) scriptReturned(ctx context.Context, p *payout, m *payment) bool {
	if r.keepersAway {
		return false
	}
	id, err := r.scriptsCredit(ctx, p, m)
	if client.Retryable(err) {
		r.stop(err)
	}
	return id != "" && err == nil
}

// creditID returns the ID of the credit that returns a payment.
func (r *run) creditID(ctx context.Context, p *payout, m *payment) (string, error) {
	if p.Number > 0 {
		return m.ID, nil
	}
	id, err := r.scriptsCredit(ctx, p, m)
	if !errors.Is(err, errWhoseCredit) {
		return cmp.Or(id, m.ID), err
	}
	switch chosen, hasChosen := r.ReturnTo[m.ID]; {
	case chosen != "" || m.ReturnedTo != "":
		return fmt.Sprintf("return %x", sha256.Sum256([]byte(m.ID))), nil // m.ID itself may be the script's
	case hasChosen || m.State == returned:
		return id, nil
	}
	return "", fmt.Errorf("the script's credit %q %w: give --return-to %[3]s= if it is this payment's, or else --return-to %[3]s=%s", id, err, m.ID, m.Account)
}
