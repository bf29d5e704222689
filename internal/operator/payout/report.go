package payout

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
)

// word is what the bank says of one payment.
type word struct {
	// state is pending, sent or bounced.
	state  state
	amount uint64
	// sendings is how many lines say that it was sent.
	sendings int
	// cameBack is set if any line says that it was returned.
	cameBack bool
}

var reportedStates = map[string]state{"pending": pending, "sent": sent, "returned": bounced}

// idForm matches the plainID of a run's payments, and of the old script's.
var idForm = regexp.MustCompile(`^([0-9a-f]{32}|.+-[0-9a-f]{64})$`)

// plainID undoes what banks and spreadsheets do to an ID: capitals, padding, a leading apostrophe, and a UUID's dashes.
func plainID(id string) string {
	const digits = 32
	id = strings.ToLower(strings.Trim(id, "\ufeff \t'"))
	if bare := strings.ReplaceAll(id, "-", ""); len(bare) == digits {
		return bare
	}
	return id
}

// parseReport lets an ID's last line say how it stands. It refuses a line that it cannot place, since that would pass for no line.
func parseReport(text io.Reader) (map[string]*word, error) {
	words, lines := map[string]*word{}, csv.NewReader(text)
	lines.FieldsPerRecord, lines.ReuseRecord = 3, true
	for {
		cells, err := lines.Read()
		if errors.Is(err, io.EOF) {
			return words, nil
		}
		if err != nil {
			return nil, err
		}
		id, state := plainID(cells[0]), reportedStates[strings.ToLower(strings.TrimSpace(cells[1]))]
		amount, err := strconv.ParseUint(strings.TrimSpace(cells[2]), 10, 64)
		if state == "" || err != nil {
			return nil, fmt.Errorf("%.200q lacks a state of pending, sent or returned, or a whole amount", strings.Join(cells, ","))
		}
		if !idForm.MatchString(id) {
			return nil, fmt.Errorf("%.200q does not begin with a payment's ID", strings.Join(cells, ","))
		}
		if words[id] == nil {
			words[id] = new(word)
		}
		words[id].add(state, amount)
	}
}

func (w *word) add(s state, amount uint64) {
	w.state, w.amount = s, amount
	w.cameBack = w.cameBack || s == bounced
	if s == sent {
		w.sendings++
	}
}
