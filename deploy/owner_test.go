//go:build external && linux

package deploy

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const ownersCredit, strangersDeposit = 500_000, 100_000

// statementLine is a line of `assay statement --json`.
type statementLine struct {
	Name, Host, Kind, Order string
	Epoch                   uint64
	Amount, Total           int64
}

// checkOwner holds the deployment page to what it says of the owner and its three machines.
func checkOwner(t *testing.T, dir string, epochs []settled) {
	read := func(name string) string { return string(get(os.ReadFile(filepath.Join(dir, name)))) }
	totals, sums, paid := map[string]int64{}, map[string]int64{}, statementLine{}
	for text := range strings.Lines(read("statements.jsonl")) {
		var line statementLine
		get(0, json.Unmarshal([]byte(text), &line))
		totals[line.Name] += line.Amount
		sums[line.Kind] += line.Amount
		if totals[line.Name] != line.Total {
			t.Errorf("%+v does not add up: the lines so far come to %d", line, totals[line.Name])
		}
		if line.Order == "payouts run 1" {
			paid = line
		}
	}
	if fmt.Sprint(totals) != "map[acme:0 acme/m1:0 acme/m2:0 acme/m3:0]" {
		t.Errorf("after leaving they hold %v", totals)
	}
	if sums["burn"]|sums["funding"]|sums["sweep"] != 0 || -sums["debit"] <= ownersCredit {
		t.Errorf("the lines of each kind come to %v", sums)
	}
	if sent, want := read("bank.log"), fmt.Sprintf(",%s,%d,acme@bank.example\n", paid.Host, -paid.Amount); paid.Name != "acme" || strings.Count(sent, want) != 1 {
		t.Errorf("the bank sent %q for the line %+v", sent, paid)
	}
	for _, name := range []string{"acme/m1", "acme/m2", "acme/m3"} {
		checkMachine(t, name, epochs, paid.Epoch)
	}
	if refusal := read("thief.txt"); !strings.Contains(refusal, "signs for this host") {
		t.Errorf("the old key was told %q", refusal)
	}
	if last := epochs[len(epochs)-1].after; len(last.GetRoster().GetSuccessions()) != 1 {
		t.Errorf("the operator's key was not replaced: %v", last.GetRoster())
	}
	var restored struct{ Machines []struct{ Signer string } }
	get(0, json.Unmarshal([]byte(read("acme-after.json")), &restored))
	if len(restored.Machines) != 3 || restored.Machines[1].Signer == "" {
		t.Errorf("in the new network the owner has %+v", restored)
	}
}

// checkMachine fails unless a machine was paid and gained weight in every epoch from before the payout until it left.
func checkMachine(t *testing.T, name string, epochs []settled, paidIn uint64) {
	var last *pb.Payout
	for _, e := range epochs[paidIn-2:] {
		last = e.payouts[name]
		if last.GetLeft() {
			break
		}
		if last.GetReward() == 0 || last.GetNextWeight() <= last.GetWeight() || last.GetSlotsDone() != last.GetSlotsOwed() {
			t.Errorf("in epoch %d, %s has the payout %v", e.summary.GetNumber(), name, last)
		}
	}
	if !last.GetLeft() || last.GetWeight() == 0 {
		t.Errorf("%s did not leave with its weight: %v", name, last)
	}
}

// checkStranger requires that the bank has sent a stranger its pay, and later all else that it held.
func checkStranger(t *testing.T, read func(name string) string) {
	var line statementLine
	var payouts []string
	var sent int64
	for text := range strings.Lines(read("golf.jsonl")) {
		line = statementLine{}
		get(0, json.Unmarshal([]byte(text), &line))
		if line.Kind != "debit" {
			continue
		}
		payouts, sent = append(payouts, line.Order), sent-line.Amount
		if want := fmt.Sprintf(",%s,%d,golf@bank.example\n", line.Host, -line.Amount); !strings.Contains(read("bank.log"), want) {
			t.Errorf("the bank sent %q for the line %+v", read("bank.log"), line)
		}
	}
	if count := strings.Count(read("bank.log"), line.Host); count != len(payouts) {
		t.Errorf("the bank sent the stranger %d payments for the debits %v", count, payouts)
	}
	if fmt.Sprint(payouts) != "[payouts run 1 payouts run 2]" || line.Total != 0 || sent <= strangersDeposit {
		t.Errorf("the payouts %v sent the stranger %d, and it still holds %d", payouts, sent, line.Total)
	}
}
