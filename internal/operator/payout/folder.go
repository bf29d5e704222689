package payout

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/storage/disk"
)

const (
	fileFormat = 3
	fileSuffix = ".payout"
	// caughtUpFile has the last time at which all that could be paid was in some payout.
	caughtUpFile = "caught-up"
	// The files have addresses, so only their owner may read them.
	fileMode = 0o600
)

// folder is the path of one that has a file for each payout: a line of JSON for its heading, and one for each payment.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) pathOf(h heading) string {
	if h.Number == 0 {
		return f.path(fmt.Sprintf("script-%.8x%s", sha256.Sum256([]byte(h.ID)), fileSuffix))
	}
	return f.path(fmt.Sprintf("%08d%s", h.Number, fileSuffix))
}

// headings returns those of all payouts, oldest first.
func (f folder) headings() (all []heading, _ error) {
	entries, err := os.ReadDir(string(f))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), fileSuffix) {
			continue
		}
		p, err := readPayout(f.path(entry.Name()), false)
		if err != nil {
			return nil, err
		}
		if want := f.pathOf(p.heading); want != f.path(entry.Name()) {
			return nil, fmt.Errorf("%s has the payout %q, whose file must be %s", f.path(entry.Name()), p.ID, want)
		}
		all = append(all, p.heading)
	}
	slices.SortFunc(all, func(a, b heading) int { return cmp.Or(cmp.Compare(a.Number, b.Number), a.Made.Compare(b.Made)) })
	return all, nil
}

func (f folder) load(h heading) (*payout, error) { return readPayout(f.pathOf(h), true) }

func readPayout(path string, withPayments bool) (*payout, error) {
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	p, lines := new(payout), json.NewDecoder(file)
	if err := lines.Decode(&p.heading); err != nil {
		return nil, errDamaged(path, err)
	}
	if p.Format < 1 || p.Format > fileFormat {
		return nil, fmt.Errorf("%s has format %d, and this program reads formats 1 to %d", path, p.Format, fileFormat)
	}
	for withPayments && len(p.payments) < p.Rows {
		m := new(payment)
		if err := lines.Decode(m); err != nil {
			return nil, errDamaged(path, err)
		}
		if !slices.Contains([]state{planned, short, debited, pending, sent, bounced, returned}, m.State) || (m.State == planned) == p.Debited {
			return nil, errDamaged(path, fmt.Errorf("payment %s cannot be %q", m.ID, m.State))
		}
		p.payments = append(p.payments, m)
	}
	if p.Format == 1 {
		p.dropGuesses()
	}
	return p, nil
}

// dropGuesses takes out of a payout what version 7 wrote without the word of the record or the bank.
func (p *payout) dropGuesses() {
	p.LastLook = time.Time{} // a machine's wrong clock may have ended the watch
	// Its --reconcile called an old payout sent, and gave both times the same value from the record. Only a return can have moved one since.
	isReadBack := p.Made.Equal(p.Made.Truncate(time.Millisecond)) // a machine's clock is finer
	mayBeGuessed := p.LastNews.Equal(p.Made) || isReadBack && len(p.in(bounced, returned)) > 0
	if p.Number == 0 || !mayBeGuessed {
		return
	}
	for _, m := range p.in(sent) {
		m.State, p.Undated = debited, true
	}
}

// open follows no link that root must not.
func open(path string) (*os.File, error) {
	target, err := disk.Target(path)
	if err != nil {
		return nil, err
	}
	return os.Open(target)
}

// readIfThere returns nil for a file that does not exist.
func readIfThere(path string) ([]byte, error) {
	file, err := open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

var errDamage = errors.New("is damaged")

func errDamaged(path string, err error) error {
	advice := "leave it there and run this once with --reconcile"
	if numberOf(filepath.Base(path)) == 0 {
		advice = "move it away and check its payments by hand"
	}
	return fmt.Errorf("%s %w, so put back a copy of it, or %s: %w", path, errDamage, advice, err)
}

// numberOf returns the number of the payout whose file has a name, or 0.
func numberOf(name string) uint64 {
	digits, isPayout := strings.CutSuffix(name, fileSuffix)
	number, err := strconv.ParseUint(digits, 10, 64)
	if !isPayout || err != nil {
		return 0
	}
	return number
}

// damaged returns the numbers of the payouts whose files are.
func (f folder) damaged() (numbers []uint64, _ error) {
	entries, err := os.ReadDir(string(f))
	for _, entry := range entries {
		number := numberOf(entry.Name())
		if number == 0 {
			continue
		}
		if _, err := f.load(heading{Number: number}); errors.Is(err, errDamage) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// copyAside keeps a copy of a damaged file under a name that no run reads.
func (f folder) copyAside(h heading, now time.Time) (path string, _ error) {
	text, err := readIfThere(f.pathOf(h))
	if err != nil {
		return "", err
	}
	path = fmt.Sprintf("%s.damaged-%d", f.pathOf(h), now.UnixMilli())
	return path, disk.Replace(path, text, fileMode)
}

// save replaces a payout's file, atomically and durably.
func (f folder) save(p *payout) error {
	p.Format, p.Rows = fileFormat, len(p.payments)
	p.Finished = p.Debited && p.Unreadable == "" && !slices.ContainsFunc(p.payments, (*payment).isOpen)
	var text bytes.Buffer
	lines := json.NewEncoder(&text)
	err := lines.Encode(p.heading)
	for _, m := range p.payments {
		err = cmp.Or(err, lines.Encode(m))
	}
	if err != nil {
		return err
	}
	return disk.Replace(f.pathOf(p.heading), text.Bytes(), fileMode)
}

// setAside keeps a payout's file under a name that no run reads.
func (f folder) setAside(h heading) (path string, _ error) {
	name := fmt.Sprintf("%s.planned-%d", filepath.Base(f.pathOf(h)), h.Made.UnixMilli())
	return f.path(name), disk.RenameBeside(f.pathOf(h), name)
}

// dueSince returns the time since which some money has waited that could have been paid.
func (f folder) dueSince() (time.Time, error) {
	since, err := f.caughtUp()
	all, unread := f.headings()
	for _, h := range all {
		if !h.Finished && h.Made.Before(since) {
			since = h.Made
		}
	}
	return since, cmp.Or(err, unread)
}

// caughtUp returns the time in caughtUpFile. A new folder starts with the present.
func (f folder) caughtUp() (at time.Time, _ error) {
	text, err := readIfThere(f.path(caughtUpFile))
	if err == nil && text == nil {
		at = time.Now()
		return at, f.setCaughtUp(at)
	}
	if err == nil {
		err = at.UnmarshalText(bytes.TrimSpace(text))
	}
	if err != nil {
		return at, fmt.Errorf("%s, which is safe to delete: %w", f.path(caughtUpFile), err)
	}
	return at, nil
}

func (f folder) setCaughtUp(at time.Time) error {
	return disk.Replace(f.path(caughtUpFile), []byte(at.UTC().Format(time.RFC3339Nano)+"\n"), fileMode)
}

// ReceiptIn returns what the keepers have confirmed of the payout in a file. That has no ID for any other file, or if the debit is in doubt.
func ReceiptIn(path string) (operator.Receipt, error) {
	if !strings.HasSuffix(path, fileSuffix) {
		return operator.Receipt{}, nil
	}
	p, err := readPayout(path, true)
	if err != nil || !p.Debited || p.GuessedID {
		return operator.Receipt{}, err
	}
	return operator.Receipt{ID: p.ID, Rows: rowsOf(p.taken()), Given: rowsOf(p.payments), Network: p.Network}, nil
}
