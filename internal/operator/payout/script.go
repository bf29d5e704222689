package payout

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/storage/disk"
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

// TakeOver gives each of the script's payouts in a folder a file of its own, and returns the paths of their lists.
// The files of a payout by hand look the same, so only the operator can say that they are the script's.
func TakeOver(ctx context.Context, dir string) (taken []string, _ error) {
	f := folder(dir)
	lock, err := disk.LockInside(ctx, dir, runLock)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	names, err := f.scriptsPayouts()
	for _, name := range names {
		list := f.path(name + listSuffix)
		if failure := f.takeOver(name); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s cannot be taken over: %w", list, failure))
		} else {
			taken = append(taken, list)
		}
	}
	return taken, err
}

// scriptsPayouts returns the name of each list or receipt that is not taken over. A name with a slash has put some in folders.
func (f folder) scriptsPayouts() (names []string, _ error) {
	err := fs.WalkDir(os.DirFS(string(f)), ".", func(file string, entry fs.DirEntry, err error) error {
		if entry != nil && entry.Name() == "lost+found" {
			return fs.SkipDir
		}
		if err != nil || entry.IsDir() {
			return err
		}
		if name, isList := strings.CutSuffix(file, listSuffix); isList {
			names = append(names, name)
		}
		if name, isReceipt := strings.CutSuffix(file, receiptSuffix); isReceipt && !f.has(name+listSuffix) && !f.has(name+takenSuffix) {
			names = append(names, name)
		}
		return nil
	})
	return names, err
}

func (f folder) has(name string) bool {
	_, err := os.Stat(f.path(name))
	return err == nil
}

func (f folder) takeOver(name string) error {
	p, err := readScripts(f.path(name), name)
	if err != nil {
		return err
	}
	// The command may have been killed between the next two steps.
	earlier, err := f.load(p.heading)
	if errors.Is(err, fs.ErrNotExist) {
		earlier, err = p, f.save(p)
	}
	if err != nil {
		return err
	}
	if !slices.EqualFunc(earlier.payments, p.payments, func(a, b *payment) bool { return a.ID == b.ID && a.Amount == b.Amount }) {
		return fmt.Errorf("%s has other rows under its ID", f.pathOf(p.heading))
	}
	return disk.RenameBeside(f.path(name+listSuffix), filepath.Base(name+takenSuffix))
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

// scriptsCreditID is the ID under which the script of version 6 returned a payment. It left any folders out of the name.
func scriptsCreditID(p *payout, m *payment) string {
	return fmt.Sprintf("%s-%s", path.Base(p.ID), m.Account)
}

// hasNamesake reports whether the script's credits for a payout have the same IDs as those for another.
func hasNamesake(p *payout, all []heading) bool {
	return slices.ContainsFunc(all, func(h heading) bool { return h.Number == 0 && h.ID != p.ID && path.Base(h.ID) == path.Base(p.ID) })
}
