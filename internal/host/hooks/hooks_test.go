//go:build unix

package hooks

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const guardArgument = "guard"

// TestMain lets the test's binary be a guard, whose hooks write their names and its process ID to a file.
func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == guardArgument {
		say := func(word string) Hook { return shell(`echo `+word+` $PPID >"$0"`, os.Args[2]) }
		Guard(context.Background(), say("before"), say("after"), PostAt(filepath.Dir(os.Args[2])), os.Stdin, os.Stdout)
		return
	}
	m.Run()
}

func shell(script string, args ...string) Hook {
	return Program(append([]string{"sh", "-c", script}, args...))
}

func makePipe(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func openPipe(t *testing.T, path string, flag int) *bufio.Reader {
	pipe, err := os.OpenFile(path, flag, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = pipe.Close() })
	return bufio.NewReader(pipe)
}

func TestAKilledGuardIsReplacedAndAStoppingHostResumesTheJob(t *testing.T) {
	path := makePipe(t)
	said := openPipe(t, path, os.O_RDWR)
	await := func(want string) (guard int) {
		t.Helper()
		line, _ := said.ReadString('\n')
		word, id, _ := strings.Cut(strings.TrimSpace(line), " ")
		guard, err := strconv.Atoi(id)
		if word != want || err != nil {
			t.Fatalf("a hook said %q, want %q", line, want)
		}
		return guard
	}
	h := &Hooks{Command: []string{os.Args[0], guardArgument, path}, Log: slog.New(slog.DiscardHandler)}
	stop := h.Start(t.Context())
	defer stop()
	await("after")
	<-h.Pause(t.Context())
	if err := syscall.Kill(await("before"), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	await("after")
	await("before")
	stop()
	await("after")
}

func TestAFailedProgramIsQuoted(t *testing.T) {
	err := shell("echo no such job >&2; exit 3")(t.Context())
	if err == nil || !strings.Contains(err.Error(), `exit status 3, and it last said "no such job"`) {
		t.Fatal(err)
	}
}

func TestAProgramThatHangsIsKilledWithItsChildren(t *testing.T) {
	path := makePipe(t)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- shell(`sleep 3600 >"$0" & wait`, path)(ctx) }()
	child := openPipe(t, path, os.O_RDONLY)
	cancel()
	// The pipe ends only with the child.
	if _, err := io.ReadAll(child); err != nil || <-result == nil {
		t.Fatalf("the program succeeded, or its child's pipe failed: %v", err)
	}
}

func TestAJobThatAProgramStartsOutlivesIt(t *testing.T) {
	path := makePipe(t)
	ctx, cancel := context.WithCancel(t.Context())
	err := shell(`(echo noise >&2; echo alive) >"$0" &`, path)(ctx)
	cancel()
	if said, _ := io.ReadAll(openPipe(t, path, os.O_RDONLY)); err != nil || string(said) != "alive\n" {
		t.Fatalf("the job said %q, and the program ended with %v", said, err)
	}
}

func TestAGuardThatHasLeftSeesTheNext(t *testing.T) {
	dir := t.TempDir()
	post := PostAt(dir)
	post.Leave()
	h := &Hooks{Command: []string{os.Args[0], guardArgument, filepath.Join(dir, "said")}, Log: slog.New(slog.DiscardHandler)}
	defer h.Start(t.Context())()
	select {
	case <-post.Taken():
	case <-time.After(time.Minute):
		t.Fatal("it was not seen")
	}
}

// The earlier guard may have been waiting for a pause to land.
func TestAGuardThatRelievesAnotherRepeatsTheResume(t *testing.T) {
	path := makePipe(t)
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(time.Minute, func() { _ = pipe.Close() }).Stop()
	earlier := PostAt(filepath.Dir(path))
	defer earlier.Leave()
	guard := exec.CommandContext(t.Context(), os.Args[0], guardArgument, path)
	if _, err := guard.StdinPipe(); err != nil {
		t.Fatal(err)
	}
	if err := guard.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = guard.Wait(), pipe.Close() })
	said := bufio.NewReader(pipe)
	for range 2 {
		if line, err := said.ReadString('\n'); !strings.HasPrefix(line, "after") {
			t.Fatalf("a hook said %q: %v", line, err)
		}
	}
}

func TestAProgramRunsThoughTheTemporaryFolderHangs(t *testing.T) {
	hung := func() *os.File {
		<-t.Context().Done()
		return nil
	}
	if err := program([]string{"sh", "-c", "exit 3"}, hung)(t.Context()); err == nil || err.Error() != "exit status 3" {
		t.Fatal(err)
	}
}

func TestAGuardThatSaysNothingAfterAPauseCountsAsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := new(Hooks)
		ctx, end := context.WithTimeout(t.Context(), time.Hour)
		defer end()
		h.Pause(ctx)
		time.Sleep(time.Hour + firstPatience)
		early := h.Failing()
		time.Sleep(time.Second)
		overdue := h.Failing()
		h.hear(strings.NewReader(`{"Running": true}`))
		if early || !overdue || h.Failing() {
			t.Errorf("it is failing: in time %v, when overdue %v, and after the guard's word %v", early, overdue, h.Failing())
		}
	})
}
