package hooks

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// TestMain lets the test's binary play the parts of other processes. Each calls a listener of the test's.
func TestMain(m *testing.M) {
	if len(os.Args) < 3 || strings.HasPrefix(os.Args[1], "-") {
		m.Run()
		return
	}
	switch part, address := os.Args[1], os.Args[2]; part {
	case "waits", "leaves":
		job := exec.Command(os.Args[0], "job", address)
		if err := job.Start(); err != nil {
			log.Fatal(err)
		}
		if part == "waits" {
			_ = job.Wait()
		}
	case "fails":
		log.Fatal("no such job")
	case "guard":
		PostAt(os.Args[3])
		fallthrough
	case "job":
		conn, err := net.Dial("tcp", address)
		if err != nil {
			log.Fatal(err)
		}
		_, _ = io.CopyN(conn, conn, 1)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listen(t *testing.T) net.Listener {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestOnWindowsAProgramThatHangsIsKilledWithItsChildren(t *testing.T) {
	listener, result := listen(t), make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { result <- Program([]string{os.Args[0], "waits", listener.Addr().String()})(ctx) }()
	job := must(listener.Accept())
	defer job.Close()
	cancel()
	_ = job.SetDeadline(time.Now().Add(2 * time.Minute))
	if _, err := job.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) || <-result == nil {
		t.Fatalf("the program succeeded, or its child lives: %v", err)
	}
}

func TestOnWindowsAJobThatAProgramStartsOutlivesIt(t *testing.T) {
	listener := listen(t)
	ctx, cancel := context.WithCancel(t.Context())
	must(0, Program([]string{os.Args[0], "leaves", listener.Addr().String()})(ctx))
	cancel()
	job := must(listener.Accept())
	defer job.Close()
	must(job.Write([]byte("x")))
	if _, err := io.ReadFull(job, make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
}

func TestOnWindowsAFailedProgramIsQuoted(t *testing.T) {
	output := newOutput()
	defer output.Close()
	failing := exec.Command(os.Args[0], "fails", "")
	failing.Stderr = output
	if err := withLastWords(failing.Run(), output); err == nil || !strings.Contains(err.Error(), "no such job") {
		t.Fatal(err)
	}
}

func TestOnWindowsGuardsSeeEachOther(t *testing.T) {
	// The post's file stays open, so the folder cannot be removed.
	listener, dir := listen(t), must(os.MkdirTemp("", "guards"))
	post := &lockedPost{file: must(openLocks(dir))}
	post.lock(ownLock)
	post.lock(hostsLock)
	if post.heldByAnother(ownLock) || post.heldByAnother(hostsLock) {
		t.Fatal("a guard sees itself")
	}
	other := exec.Command(os.Args[0], "guard", listener.Addr().String(), dir)
	must(0, other.Start())
	defer must(listener.Accept()).Close()
	await := func(held bool) {
		for post.heldByAnother(ownLock) != held || post.heldByAnother(hostsLock) != held {
			time.Sleep(lookGap)
		}
	}
	await(true)
	must(0, other.Process.Kill())
	_ = other.Wait()
	await(false)
}
