package main

import (
	"os"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestEveryBugFitsTheCode(t *testing.T) {
	testmode.Full(t)
	if _, err := buildtest.Overlay(t.TempDir(), callOldKeepers); err != nil {
		t.Error(err)
	}
	for name, bug := range bugs {
		if _, err := buildtest.Overlay(t.TempDir(), bug...); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestEveryBugHasAPlanThatShowsIt(t *testing.T) {
	script, err := os.ReadFile("../catch")
	if err != nil {
		t.Fatal(err)
	}
	for name := range bugs {
		if name != "slow-samples" && !strings.Contains(string(script), "["+name+"]=") {
			t.Errorf("the script catch does not list %s", name)
		}
	}
}
