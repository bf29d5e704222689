package main

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
)

func TestOddsCommandPrintsTheFieldsScriptsRelyOn(t *testing.T) {
	out, err := outputOf(oddsCommand(), "--attacker", "0.49", "--silent", "0.3", "--claims", "10000", "--json")
	var report map[string]any
	if err != nil || json.Unmarshal([]byte(out), &report) != nil {
		t.Fatalf("got %q, %v", out, err)
	}
	second, _ := report["second"].(map[string]any)
	report["second.undecided"] = second["undecided"]
	for field, want := range map[string]float64{
		"capture": 2.5e-5, "capture_any": 0.22, "undecided": 0.213, "fake_undecided": 0.9998,
		"blocked": 1, "second.undecided": 0.053, "padded_accepted": 7.9e-6,
		"padded_accepted_first": 5.77e-6, "keeper_samples": 70, "keeper_samples_second": 10.2,
	} {
		if got, _ := report[field].(float64); math.Abs(got/want-1) > 0.05 {
			t.Errorf("%s is %v, want about %v", field, report[field], want)
		}
	}
}

func TestOddsCommandTakesAnyCommitteeSize(t *testing.T) {
	out, err := outputOf(oddsCommand(), "--attacker", "0.5", "--slots", "3", "--second-slots", "4")
	text := strings.Join(strings.Fields(out), " ")
	if err != nil || !strings.Contains(text, "3 of 3 3 of 4 attacker captures one committee 12.5% 31.25%") {
		t.Errorf("got %q, %v", out, err)
	}
}

func TestOddsCommandFitsTheDefaultSilenceToALargeAttacker(t *testing.T) {
	out, err := outputOf(oddsCommand(), "--attacker", "0.8")
	if err != nil || !strings.Contains(out, "20% is silent") {
		t.Errorf("got %q, %v", out, err)
	}
}

func TestOddsCommandRefusesValuesOutOfRange(t *testing.T) {
	for flag, want := range map[string]string{
		"--attacker=49":             "attacker is 49",
		"--attacker=NaN":            "attacker is NaN",
		"--silent=-0.1":             "silent is -0.1",
		"--silent=0.52":             "more than the whole weight",
		"--work-done=1.1":           "work done is 1.1",
		"--claims=-1":               "claims is -1",
		"--slots=0":                 "slots is 0",
		"--second-slots=2000000000": "second slots is 2000000000",
	} {
		if _, err := outputOf(oddsCommand(), flag); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", flag, err, want)
		}
	}
}
