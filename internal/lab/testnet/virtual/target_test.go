package virtual_test

import (
	"os"
	"regexp"
	"testing"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// Computing takes no time here, so a few hosts with the cheapest puzzle stand for the file's.
func TestTheTargetsFaultsCostNoPayWithAMinuteOfWork(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	text, err := os.ReadFile("../../../../scenarios/target-minute.toml")
	if err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Parse(regexp.MustCompile(`(?m)^(kind|runner) = .*`).ReplaceAll(text, nil), "")
	if err != nil {
		t.Fatal(err)
	}
	s.Swarms, s.Hosts.Count, s.Puzzle.Cost = 1, 40, 1
	play(t, s)
}
