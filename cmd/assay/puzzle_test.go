package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/operator/puzzlecheck"
	"kestrelgrid.example/assay/internal/support/testmode"
)

const (
	exampleModule = "../../examples/matmul/matmul.wasm"
	testModules   = "../../puzzle/wasm/wasmtest/modules/"
)

func TestPuzzleCheckPrintsTheSettingsToUse(t *testing.T) {
	testmode.Full(t)
	out, err := outputOf(puzzleCheckCommand(), exampleModule, "--cost", "1", "--network-cores", "100")
	want := regexp.MustCompile(`(?s)checks a bonded sample in \d.*--puzzle ` + exampleModule + ` --cost 1 --min-score [1-9]\d+ --max-claims [1-9]\d+ --fee [1-9]\d+\n`)
	if err != nil || !want.MatchString(out) {
		t.Errorf("got %q, %v", out, err)
	}
}

func TestTheAdviceNamesCheckersAndWindowsThatAreNotTheDefault(t *testing.T) {
	var out strings.Builder
	printSettings(&out, "m.wasm", &puzzlecheck.Settings{Checkers: 7, ValidationMs: 1_080_000}, puzzlecheck.Options{Work: time.Minute})
	if text := out.String(); !strings.Contains(text, "7 such checkers for each") || !strings.HasSuffix(text, " --work 1m0s --validation 18m0s\n") {
		t.Errorf("got %q", text)
	}
}

func TestPuzzleCheckTellsAnUnfitModuleFromBadInput(t *testing.T) {
	out, err := outputOf(puzzleCheckCommand(), testModules+"traps.wasm", "--json")
	var report puzzlecheck.Report
	if err := json.NewDecoder(strings.NewReader(out)).Decode(&report); err != nil {
		t.Fatalf("got %q, %v", out, err)
	}
	if exitCode(err) != exitBadAnswer || !report.Valid || report.Sound || !strings.Contains(report.Problem, "trapped") {
		t.Errorf("got %+v, %v", report, err)
	}
	for _, args := range [][]string{{"missing.wasm"}, {exampleModule, "--runner", "./missing"}, {exampleModule, "--network-cores", "0"}, {exampleModule, "--hosts", "10001"}} {
		if _, err := outputOf(puzzleCheckCommand(), args...); err == nil || exitCode(err) != exitBadInput {
			t.Errorf("%v gives %v", args, err)
		}
	}
}

func TestPuzzleServeAnswersEachRequest(t *testing.T) {
	cmd, job := puzzleServeCommand(), strings.Repeat("0", 64)
	cmd.SetIn(strings.NewReader(job + " 2 0 2\n" + job + " 2 1 1\n"))
	out, err := outputOf(cmd, exampleModule)
	lines := regexp.MustCompile("(?m)^[0-9a-f]{32}$").FindAllString(out, -1)
	if err != nil || len(lines) != 3 || lines[0] == lines[1] || lines[1] != lines[2] {
		t.Errorf("got %q, %v", out, err)
	}
}

func TestPuzzleCheckNamesTheRunnerBeforeItWaitsForIt(t *testing.T) {
	program, err := exec.LookPath("sort") // it reads to the end before it answers
	noError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	said, stderr := io.Pipe()
	cmd := puzzleCheckCommand()
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	cmd.SetOut(io.Discard)
	cmd.SetErr(stderr)
	cmd.SetArgs([]string{exampleModule, "--runner", "sort"})
	go func() { stderr.CloseWithError(cmd.ExecuteContext(ctx)) }()
	line, _ := bufio.NewReader(said).ReadString('\n')
	cancel()
	_, _ = io.Copy(io.Discard, said)
	if !strings.Contains(line, "The runner is "+program+". It has 1m0s") {
		t.Errorf("it says %q", line)
	}
}

func TestAdviceThatRestsOnARunnerAsksForItOnTheKeepers(t *testing.T) {
	var out strings.Builder
	report := puzzlecheck.Report{Runner: new(puzzlecheck.Speedup), Advice: new(puzzlecheck.Settings)}
	if err := printPuzzleReport(&out, "m.wasm", report, puzzlecheck.Options{}); err != nil || !strings.Contains(out.String(), "every keeper to run with this --runner") {
		t.Errorf("got %q, %v", out.String(), err)
	}
}
