package runner_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kestrelgrid.example/assay/puzzle"
)

// wantCancelled cancels a call that hangs, and wants it to return although what it waits for is still stuck.
func wantCancelled(t *testing.T, call func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(200*time.Millisecond, cancel)
	ended := make(chan error, 1)
	go func() { ended <- call(ctx) }()
	select {
	case err := <-ended:
		if !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("it hangs")
	}
}

func TestARunnerThatCannotBeKilledIsLeftBehind(t *testing.T) {
	r, err := start(t.Context(), os.Args[0], t.TempDir(), "unkillable")
	if err != nil {
		t.Fatal(err)
	}
	wantCancelled(t, func(ctx context.Context) error {
		defer r.Close()
		return r.Work(ctx, puzzle.Job{}, 0, make([]byte, puzzle.OutputSize))
	})
}

func TestARunnerOnAHungDiskHoldsUpNothing(t *testing.T) {
	program := filepath.Join(t.TempDir(), "runner")
	if err := os.WriteFile(program, []byte("#!/bin/sh\nexec sleep 60\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(program)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	// A lease keeps others from opening the file for 45 s.
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skipf("this file system has no leases: %v", err)
	}
	wantCancelled(t, func(ctx context.Context) error {
		_, err := start(ctx, program)
		return err
	})
}
