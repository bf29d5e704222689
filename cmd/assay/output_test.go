//go:build unix

package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// unreadPipe returns the writing end of a pipe that is full, or whose reader has gone.
func unreadPipe(t *testing.T, gone bool) *os.File {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	if gone {
		_ = reader.Close()
		return writer
	}
	fd := int(writer.Fd())
	for err = syscall.SetNonblock(fd, true); err == nil; {
		_, err = syscall.Write(fd, []byte("\n"))
	}
	if !errors.Is(err, syscall.EAGAIN) || syscall.SetNonblock(fd, false) != nil {
		t.Fatalf("could not fill the pipe: %v", err)
	}
	return writer
}

// awaitMetric waits until a node's metrics have a line.
func awaitMetric(t *testing.T, c *keepertest.Cluster, base, line string) {
	trust, err := pki.ClientConfig(c.Authority.CertPEM)
	if err != nil {
		t.Fatal(err)
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
	c.Until("the node reports "+line, func() bool {
		response, err := web.Get(base + "/metrics")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return strings.Contains(string(text), "\n"+line+"\n")
	})
}

func TestOnlyServicesOutliveTheReadersOfTheirOutput(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	program, err := buildtest.Program(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for name, gone := range map[string]bool{"the reader stops": false, "the reader goes away": true} {
		t.Run(name, func(t *testing.T) {
			c := keepertest.New(t, keepertest.Options{})
			start := func(args ...string) *exec.Cmd {
				node := exec.CommandContext(t.Context(), program, append(args, "--network", c.Layout.Network())...)
				pipe := unreadPipe(t, gone)
				node.Stdout, node.Stderr = pipe, pipe
				if err := node.Start(); err != nil {
					t.Fatal(err)
				}
				return node
			}
			// This keeper runs on the data folder that founding made, which the cluster does not use.
			api, metrics := reservedAddress(t), reservedAddress(t)
			folders := []string{"keeper", "--keys", c.KeysAsFounded(1), "--data", c.Layout.Data(1)}
			keeper := start(append(folders, "--listen", api, "--peer-listen", reservedAddress(t))...)
			dir, _ := initHost(t)
			host := start("host", "--dir", dir, "--metrics", metrics)
			awaitMetric(t, c, "https://"+api, "assay_keeper_phase 3")
			awaitMetric(t, c, "http://"+metrics, "assay_host_phase 3")

			if err := start(append(folders, "--peer", "nonsense=1")...).Wait(); !hasExitCode(err, exitBadInput) {
				t.Errorf("a keeper with a bad flag ended with %v", err)
			}
			for _, node := range []*exec.Cmd{keeper, host} {
				if err := errors.Join(node.Process.Signal(syscall.SIGTERM), node.Wait()); err != nil {
					t.Errorf("%s ended with %v", node.Args[1], err)
				}
			}
		})
	}
	t.Run("a result ends quietly with its reader", func(t *testing.T) {
		c := keepertest.New(t, keepertest.Options{})
		c.Play()
		results := exec.CommandContext(t.Context(), program, "results", "--epoch", "1", "--network", c.Layout.Network())
		var complaints bytes.Buffer
		results.Stdout, results.Stderr = unreadPipe(t, true), &complaints
		err := results.Run()
		if results.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGPIPE || complaints.Len() > 0 {
			t.Errorf("it ended with %v, and said %q", err, &complaints)
		}
	})
}

func hasExitCode(err error, code int) bool {
	exit, ok := errors.AsType[*exec.ExitError](err)
	return ok && exit.ExitCode() == code
}

func TestACommandWhoseOutputIsLostFails(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	ownerOn(t, c)
	dir, _ := initHost(t)
	consentOf(t, c, dir)
	cmd := hostCommand()
	cmd.SetOut(fullDisk{})
	cmd.SetErr(io.Discard)
	cmd.SetArgs([]string{"consent", "acme", "--dir", dir, "--network", c.Layout.Network()})
	if err := execute(t.Context(), cmd); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a consent that could not be written gives the error %v", err)
	}
	cmd = creditCommand()
	cmd.SetOut(fullDisk{})
	cmd.SetErr(io.Discard)
	cmd.SetArgs([]string{"--id", "a", "host-0", "5", "--network", c.Layout.Network()})
	if err := execute(t.Context(), cmd); err == nil || !strings.Contains(err.Error(), "the command ran") {
		t.Errorf("a credit that was carried out gives the error %v", err)
	}
}

func TestAnInterruptedCommandCallsNoServerDown(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	for cmd, args := range map[*cobra.Command][]string{statusCommand(): nil, relaysCommand(): {"list"}} {
		var out strings.Builder
		cmd.SilenceUsage = true
		cmd.SetOut(&out)
		cmd.SetErr(io.Discard)
		cmd.SetArgs(append(args, "--network", c.Layout.Network()))
		if err := execute(ctx, cmd); exitCode(err) != exitInterrupted || out.Len() > 0 {
			t.Errorf("%s ends with %v, and prints %q", cmd.Name(), err, &out)
		}
	}
}

func TestInitWritesTheAuthoritysCertificateForAllToRead(t *testing.T) {
	t.Parallel()
	layout := keepertest.New(t, keepertest.Options{}).Layout
	network, err := os.Stat(layout.Network())
	noError(t, err)
	certificate, err := os.Stat(layout.Authority())
	noError(t, err)
	if certificate.Mode() != network.Mode() {
		t.Errorf("ca.pem has the mode %v, and the network file %v", certificate.Mode(), network.Mode())
	}
}
