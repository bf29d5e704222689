package main

import (
	"testing"

	"kestrelgrid.example/assay/internal/lab/buildtest"
)

func TestEveryBugFitsTheCode(t *testing.T) {
	if _, err := buildtest.Overlay(t.TempDir(), callOldKeepers); err != nil {
		t.Error(err)
	}
	for name, bug := range bugs {
		if _, err := buildtest.Overlay(t.TempDir(), bug...); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
