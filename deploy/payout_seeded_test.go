//go:build external && linux

package deploy

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/csvfile"
)

var payoutSeeds = flag.Int("payout-seeds", 1, "how many seeds of payouts to play against a faulty bank")

// faultyBank wraps the bank in testdata. It respells IDs by the script in the file spelling.
// Just before or after its Nth call, it sends its caller the signal that the file signal-N-before or signal-N-after names.
// If the file lingers exists, a call to send kills its caller, and waits until the file lingering is gone.
const faultyBank = `#!/bin/bash
set -o pipefail
echo >>calls; call=$(wc -l <calls)
signal() { [[ ! -e signal-$call-$1 ]] || kill -$(<signal-$call-$1) $PPID; }
signal before
if [[ $1 == send && -e lingers ]]; then
	mv lingers lingering; kill -KILL $PPID
	while [[ -e lingering ]]; do sleep 0.1; done
fi
%q $1 | sed -E -f spelling || exit
signal after
`

// seededPayer plays a market whose bank knows an ID for just as long as it must.
type seededPayer struct {
	payer
	random *rand.Rand
	earned []csvfile.Amount
	// forgotten has the payments that have left the bank's list, or that the operator has made by hand.
	forgotten []payment
	// inTimer has the answers that the operator has left on the command line, and answers counts all that were given.
	inTimer string
	answers int
	// ahead is how far the keepers' clocks are ahead of the machine's.
	ahead time.Duration
}

func TestNoPaymentGoesTwiceOrIsLostUnsaidWhateverGoesWrong(t *testing.T) {
	for seed := range uint64(*payoutSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &seededPayer{payer: newPayer(t, keepertest.New(t, keepertest.Options{})), random: rand.New(rand.NewPCG(seed, 1))}
			s.wrapBank(faultyBank)
			s.wantExit("touch spelling bank.log; mkdir payouts copy", 0, "")
			mishaps := []func(){s.letAMonthPass, s.letAMonthPass, s.copyFolder, s.putCopyBack, s.putCopyBack, s.changeKeys, s.payByHand}
			s.inTimer = "--send 1-99"
			s.runAndCheck("")
			s.playEach(append(slices.Clone(mishaps), s.loseFolder, s.loseFolder, s.loseAnOldFile, s.replaceFolderDuringACall))
			s.moveToANewNetwork()
			s.loseADebitEverywhere()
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
		s.earnMore()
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

// moveTheBankOn sends what is pending, and has some payments come back.
func (s *seededPayer) moveTheBankOn() {
	books := s.payments()
	for i, m := range books {
		if m.state == "pending" {
			books[i].state = "sent"
		} else if s.random.IntN(8) == 0 {
			books[i].state = "returned"
		}
	}
	s.rewriteBank(books)
}

// letAMonthPass also leaves the machine's clock that much further behind. The bank forgets everything, also returns that no run has seen.
func (s *seededPayer) letAMonthPass() {
	s.Advance(overAMonth)
	s.ahead += overAMonth
	s.forgotten = append(s.forgotten, s.payments()...)
	s.rewriteBank(nil)
}

func (s *seededPayer) earnMore() {
	s.earned = append(s.earned, s.earn(fmt.Sprint("earned-", len(s.earned)), 4, func(int) uint64 { return 1 + s.random.Uint64N(1000) })...)
}

// payByHand settles a payment that the bank has not taken, and then goes back to a copy from before that.
func (s *seededPayer) payByHand() {
	s.settle()
	s.earnMore()
	out := s.wantExit("echo 0 >takes; pay --reconcile; rm takes", 0, "")
	s.copyFolder()
	if unsent := untakenPayment.FindStringSubmatch(out); unsent != nil {
		s.forgotten = append(s.forgotten, payment{id: unsent[1], amount: get(strconv.ParseInt(unsent[2], 10, 64)), account: unsent[3], state: "sent"})
		s.exit("pay --settled " + unsent[1])
	}
	s.putCopyBack()
}

// loseAnOldFile loses one with unsent payments, once it is older than the watch.
func (s *seededPayer) loseAnOldFile() {
	s.settle()
	s.earnMore()
	s.exit("echo 0 >takes; pay --reconcile; rm takes; ls payouts/*.payout | tail -1 >oldest")
	s.letAMonthPass()
	s.settle()
	s.earnMore()
	s.wantExit("pay; rm $(<oldest)", 0, "")
}

// replaceFolderDuringACall leaves a killed run's call to send beside the next run.
func (s *seededPayer) replaceFolderDuringACall() {
	s.settle()
	s.earnMore()
	s.wantExit(`touch lingers; pay --reconcile; mv payouts lost; cp -a lost payouts; pay --bank-timeout 1s
		rm -f lingers lingering; flock lost/bank-lock rm -r lost`, 0, "")
}

// loseADebitEverywhere founds a network from before a payout, and puts back a folder from then.
func (s *seededPayer) loseADebitEverywhere() {
	s.doAsTold()
	s.earnMore()
	s.settle()
	s.copyFolder()
	before := s.lastCheckpoint()
	s.runAndCheck("")
	s.putCopyBack()
	s.Cluster = keepertest.New(s.t, keepertest.Options{From: before})
	s.allow()
	s.Advance(s.ahead)
	s.runAndCheck("--reconcile")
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

var (
	namedPayment   = regexp.MustCompile(`(?m)^payment (\w+) of .*`)
	untakenPayment = regexp.MustCompile(`(?m)^payment (\w+) of ".*", (\d+) to (\w+) is debited, and the bank has not taken it`)
)

// runAndCheck returns the lines in which a run names a payment, each with its ID.
func (s *seededPayer) runAndCheck(flags string) (named [][]string) {
	s.t.Helper()
	if !strings.Contains(flags, "--anew") {
		flags += " " + s.inTimer
	}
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
		s.answers++
		flags = fmt.Sprint("--anew ", s.answers)
		books := append(s.payments(), s.forgotten...)
		for _, line := range named {
			switch at := slices.IndexFunc(books, func(m payment) bool { return m.id == line[1] }); {
			case at < 0:
				flags += " --send " + line[1]
			case books[at].state == "returned":
				flags += " --return-to " + line[1] + "=" + books[at].account
			default:
				flags += " --settled " + line[1]
			}
		}
	}
	s.t.Fatal("the operator's word does not end the doubts")
}
