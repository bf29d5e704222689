package main

import (
	"encoding/json"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/history/historytest"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
)

func TestCheckCommandPrintsTheReportOfARunFolder(t *testing.T) {
	dir := t.TempDir()
	historytest.Save(t, scenario.Folder(dir).History(), historytest.Files(t))
	text, err := outputOf(checkCommand(), dir, "--json")
	var r report.Report
	if err != nil || json.Unmarshal([]byte(text), &r) != nil || len(r.Epochs) != historytest.Epochs {
		t.Errorf("got %v and %s", err, text)
	}
}

func TestCheckCommandExitCodes(t *testing.T) {
	for want, files := range map[int][]history.File{exitBadAnswer: historytest.Files(t)[:1], exitBadInput: nil} {
		dir := t.TempDir()
		historytest.Save(t, dir, files)
		text, err := outputOf(checkCommand(), dir)
		if err == nil || exitCode(err) != want || strings.Contains(text, "too little was observed") != (want == exitBadAnswer) {
			t.Errorf("%d files: want exit code %d, got %v and %s", len(files), want, err, text)
		}
	}
}
