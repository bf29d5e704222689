//go:build external && linux

package deploy

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var payoutSeeds = flag.Int("payout-seeds", 1, "how many seeds of payouts to play against a faulty bank")

// faultyBank wraps the bank in testdata. It respells IDs by the script in the file spelling.
// Just before or after its Nth call, it sends its caller the signal that the file signal-N-before or signal-N-after names.
const faultyBank = `#!/bin/bash
set -o pipefail
echo >>calls; call=$(wc -l <calls)
signal() { [[ ! -e signal-$call-$1 ]] || kill -$(<signal-$call-$1) $PPID; }
signal before
%q $1 | sed -E -f spelling || exit
signal after
`

// seededPayer plays a market whose bank knows an ID for just as long as it must.
type seededPayer struct {
	payer
	random *rand.Rand
	earned []csvfile.Amount
	// forgotten has the payments that have left the bank's list, and old the IDs that it took before the last gap.
	forgotten []payment
	old       map[string]bool
	// ahead is how far the keepers' clocks are ahead of the machine's.
	ahead time.Duration
}

func TestNoPaymentGoesTwiceOrIsLostUnsaidWhateverGoesWrong(t *testing.T) {
	for seed := range uint64(*payoutSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &seededPayer{payer: newPayer(t, keepertest.New(t, keepertest.Options{})), random: rand.New(rand.NewPCG(seed, 1)), old: map[string]bool{}}
			s.wrapBank(faultyBank)
			s.wantExit("touch spelling bank.log; mkdir payouts copy", 0, "")
			mishaps := []func(){s.letAMonthPass, s.letAMonthPass, s.copyFolder, s.putCopyBack, s.putCopyBack, s.changeKeys}
			s.playEach(append(slices.Clone(mishaps), s.loseFolder, s.loseFolder))
			s.moveToANewNetwork()
			s.playEach(mishaps)
			s.doAsTold()
			if missing := s.missing(); len(missing) > 0 {
				t.Errorf("these debits are neither sent nor returned in the end: %v", missing)
			}
		})
	}
}

// playEach has a troubled run before each mishap, and a quiet one after it.
func (s *seededPayer) playEach(mishaps []func()) {
	for _, i := range s.random.Perm(len(mishaps)) {
		s.earned = append(s.earned, s.earn(fmt.Sprint("earned-", len(s.earned)), 4, func(int) uint64 { return 1 + s.random.Uint64N(1000) })...)
		s.runInTrouble()
		s.moveTheBankOn()
		mishaps[i]()
		s.settle()
		s.runAndCheck("--reconcile")
		if s.random.IntN(3) == 0 {
			s.doAsTold()
		}
	}
}

func (s *seededPayer) oneOf(choices ...string) string { return choices[s.random.IntN(len(choices))] }

func (s *seededPayer) runInTrouble() {
	someone := fmt.Sprintf("%x", s.earned[s.random.IntN(4)].Key)
	lie := "true"
	if known := s.payments(); len(known) > 0 {
		m := known[s.random.IntN(len(known))]
		lie = fmt.Sprintf("echo %s,%s,%d >lies", m.id, s.oneOf("sent", "pending"), m.amount+s.random.Int64N(2))
	}
	faults := []string{"touch slow", "touch slow", "echo 2 >forgets", "echo 2 >takes", "echo " + someone + " >stuck", "echo " + someone + " >closed", lie}
	spelling := s.oneOf("", `s/^[^,]*/\U&/`, `s/^(.{8})(.{4})(.{4})(.{4})/\1-\2-\3-\4-/`, `s/^[^,]*/ & /`)
	signal := fmt.Sprintf("echo %s >signal-%d-%s", s.oneOf("KILL", "TERM", "INT", "HUP"), 1+s.random.IntN(8+len(s.earned)/4), s.oneOf("before", "after"))
	s.wantExit(fmt.Sprintf("%s; %s; echo '%s' >spelling; %s; : >calls", s.oneOf(faults...), s.oneOf(faults...), spelling, signal), 0, "")
	// A kill by the clock can fall between any two steps.
	s.run([]time.Duration{time.Hour, time.Hour, time.Duration(s.random.Int64N(int64(300 * time.Millisecond)))}[s.random.IntN(3)])
	s.wantExit("flock payouts/bank-lock rm -f slow forgets takes stuck closed lies signal-*", 0, "")
}

func (s *seededPayer) rewriteBank(books []payment) {
	var text strings.Builder
	for _, m := range books {
		fmt.Fprintf(&text, "%s,%s,%d,%s,%s\n", m.id, m.account, m.amount, m.address, m.state)
	}
	get(0, os.WriteFile(s.path("bank.log"), []byte(text.String()), 0o600))
}

// moveTheBankOn sends what is pending, and has some payments come back within their watch.
func (s *seededPayer) moveTheBankOn() {
	books := s.payments()
	for i, m := range books {
		if m.state == "pending" {
			books[i].state = "sent"
		} else if !s.old[m.id] && s.random.IntN(8) == 0 {
			books[i].state = "returned"
		}
	}
	s.rewriteBank(books)
}

// letAMonthPass also leaves the machine's clock that much further behind. The bank keeps only the returns that no run has credited.
func (s *seededPayer) letAMonthPass() {
	s.Advance(overAMonth)
	s.ahead += overAMonth
	s.rewriteBank(slices.DeleteFunc(s.payments(), func(m payment) bool {
		s.old[m.id] = true
		if m.state == "returned" && get(s.Client.GetSettings(s.t.Context(), &pb.GetSettingsRequest{OrderId: m.id})).GetOrder() == nil {
			return false
		}
		s.forgotten = append(s.forgotten, m)
		return true
	}))
}

func (s *seededPayer) copyFolder() { s.wantExit("rm -r copy; cp -r payouts copy", 0, "") }

func (s *seededPayer) putCopyBack() { s.wantExit("rm -r payouts; cp -r copy payouts", 0, "") }

func (s *seededPayer) loseFolder() { s.wantExit("rm -r payouts", 0, "") }

func (s *seededPayer) changeKeys() {
	s.wantExit(fmt.Sprintf(`set -e; rm payments.key bounce.key
		assay keys grant "$(assay keys new payments.key)" --may debit --limit 999999 --role pay-%[1]d
		assay keys grant "$(assay keys new bounce.key)" --may reward --limit 999999 --role bounce-%[1]d`, len(s.earned)), 0, "")
}

func (s *seededPayer) moveToANewNetwork() {
	s.runInTrouble()
	s.settle()
	s.refound()
	s.Advance(s.ahead)
	s.copyFolder()
}

// missing returns, by account, what is debited and neither sent nor returned. It fails if any was paid too much.
func (s *seededPayer) missing() map[string]int64 {
	s.t.Helper()
	sums := s.unaccounted(s.earned)
	for _, m := range s.forgotten {
		if m.state == "sent" {
			sums[m.account] -= m.amount
		}
	}
	for account, sum := range sums {
		if sum < 0 {
			s.t.Fatalf("%s was paid %d too much", account, -sum)
		} else if sum == 0 {
			delete(sums, account)
		}
	}
	return sums
}

var namedPayment = regexp.MustCompile(`(?m)^payment (\w+) of .*`)

// runAndCheck returns the lines in which a run names a payment, each with its ID.
func (s *seededPayer) runAndCheck(flags string) (named [][]string) {
	s.t.Helper()
	code, out := s.exit("pay --metrics-file payouts.prom " + flags)
	s.t.Logf("pay %.80s exits with %d: %.600s", flags, code, out)
	named = namedPayment.FindAllStringSubmatch(out, -1)
	isQuiet := strings.Contains(readText(s.path("payouts.prom")), "\nassay_payouts_problems 0\n")
	if code != 0 && code != 4 || (code == 4) != (len(named) > 0) || code == 4 && isQuiet {
		s.t.Fatalf("the run exits with %d, and its metrics are quiet: %t\n%s", code, isQuiet, out)
	}
	for account, sum := range s.missing() {
		if !slices.ContainsFunc(named, func(line []string) bool { return strings.Contains(line[0], account) }) && !strings.HasSuffix(out, " more\n") {
			s.t.Fatalf("%d of %s is neither sent, returned nor named:\n%s", sum, account, out)
		}
	}
	return named
}

// doAsTold looks each named payment up in all of the bank's books, as an operator would.
func (s *seededPayer) doAsTold() {
	s.t.Helper()
	const tries = 4 // a run names only so many
	flags := ""
	for range tries {
		named := s.runAndCheck(flags)
		if len(named) == 0 {
			return
		}
		flags = ""
		for _, line := range named {
			if slices.ContainsFunc(append(s.payments(), s.forgotten...), func(m payment) bool { return m.id == line[1] }) {
				flags += " --settled " + line[1]
			} else {
				flags += " --send " + line[1]
			}
		}
	}
	s.t.Fatal("the operator's word does not end the doubts")
}
