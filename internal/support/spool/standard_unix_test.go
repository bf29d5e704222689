//go:build unix

package spool

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

const (
	// crashVariable tells a child process to crash, after it has logged as much as the value says.
	crashVariable = "SPOOL_TEST_CRASH"
	crashMessage  = "a planned crash"
	longLog       = 4 * Capacity
	goCrashCode   = 2
)

func TestMain(m *testing.M) {
	mode := os.Getenv(crashVariable)
	if mode == "" {
		m.Run()
		return
	}
	_, stderr := StandardFiles()
	switch mode {
	case "full":
		for _, err := syscall.Write(syscall.Stderr, []byte{'\n'}); err == nil; {
			_, err = syscall.Write(syscall.Stderr, []byte{'\n'})
		}
	case "long":
		_, _ = stderr.Write(bytes.Repeat([]byte{0}, longLog))
		return
	}
	panic(crashMessage)
}

// runChild returns a child's exit code, and what it wrote to its standard error.
func runChild(t *testing.T, mode string, reader, writer *os.File, read bool) (code int, log []byte) {
	defer reader.Close()
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env, child.Stderr = []string{crashVariable + "=" + mode}, writer
	if err := errors.Join(child.Start(), writer.Close()); err != nil {
		t.Fatal(err)
	}
	if read {
		log, _ = io.ReadAll(reader)
	}
	_ = child.Wait() // the exit code says it all
	return child.ProcessState.ExitCode(), log
}

func socketPair() (reader, writer *os.File, err error) {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	return os.NewFile(uintptr(pair[0]), "reader"), os.NewFile(uintptr(pair[1]), "writer"), err
}

func TestCrashEndsTheProcessWhetherOrNotItsLogIsRead(t *testing.T) {
	for name, open := range map[string]func() (*os.File, *os.File, error){"pipe": os.Pipe, "socket": socketPair} {
		run := func(mode string, read bool) (int, []byte) {
			reader, writer, err := open()
			if err != nil {
				t.Fatal(err)
			}
			return runChild(t, mode, reader, writer, read)
		}
		if code, _ := run("full", false); code != goCrashCode {
			t.Errorf("with a full %s the exit code is %d", name, code)
		}
		if _, log := run("empty", true); !strings.Contains(string(log), crashMessage) {
			t.Errorf("the reader of a %s got %q", name, log)
		}
		if _, log := run("long", true); bytes.Count(log, []byte{0}) != longLog {
			t.Errorf("the reader of a %s got %d of %d bytes of the log", name, len(log), longLog)
		}
	}
}
