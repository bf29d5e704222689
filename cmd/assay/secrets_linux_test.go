//go:build external

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/setup/keys"
)

func builtProgram(t *testing.T) string {
	t.Helper()
	program, err := buildtest.Program(t.TempDir())
	noError(t, err)
	return program
}

// fileCalls runs the program under strace, and returns its calls of the given kinds.
func fileCalls(t *testing.T, kinds string, args ...string) string {
	t.Helper()
	trace := filepath.Join(t.TempDir(), "trace")
	out, err := exec.Command("strace", append([]string{"-f", "-y", "-o", trace, "-e", "trace=" + kinds, builtProgram(t)}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return textOf(t, trace)
}

func TestAKeyFileThatIsMountedByItselfIsRefusedBeforeTheOrder(t *testing.T) {
	c, mounted := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "operator.key")
	noError(t, os.WriteFile(mounted, nil, 0o600))
	const script = `mount --bind "$1" "$2" && exec "$3" keys replace --operator-key "$2" --network "$4"`
	out, err := exec.Command("unshare", "--mount", "sh", "-c", script, "-", c.Layout.OperatorKey(), mounted, builtProgram(t), c.Layout.Network()).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "mount its folder") {
		t.Errorf("the command says %q (%v)", out, err)
	}
	expectKeyInForce(t, c, c.Layout.OperatorKey())
}

// The run that made the key may have been killed before it synced the folder.
func TestAKeyThatExistsIsMadeDurableBeforeItIsPrinted(t *testing.T) {
	dir := t.TempDir()
	_, err := keys.Generate(filepath.Join(dir, "payments.key"))
	noError(t, err)
	if calls := fileCalls(t, "fsync", "keys", "new", filepath.Join(dir, "payments.key")); !strings.Contains(calls, "<"+dir+">") {
		t.Errorf("the folder is not synced:\n%s", calls)
	}
}

func TestAPublicFileHasItsModeBeforeItIsSynced(t *testing.T) {
	c := keepertest.New(t, keepertest.Options{})
	calls := fileCalls(t, "fsync,fchmod", "keys", "replace-authority", "--network", c.Layout.Network())
	if !regexp.MustCompile(`(?s)fchmod\([^\n]*network\.json[^\n]*0644.*fsync\([^\n]*network\.json`).MatchString(calls) {
		t.Errorf("the network file's mode is not synced:\n%s", calls)
	}
}

// The run that wrote the file may have been killed before it synced the folder, and a payout that is repeated writes no other.
func TestAPayoutsFileIsMadeDurableBeforeItIsDebited(t *testing.T) {
	c := keepertest.New(t, keepertest.Options{})
	file := fileHolding(t, "key,amount\n"+openAccount(t, c, "payee", "payee", "100")+",5\n")
	calls := fileCalls(t, "fsync", "debit", "--id", "week-1", "--csv", file, "--network", c.Layout.Network())
	for _, path := range []string{file, filepath.Dir(file), filepath.Dir(filepath.Dir(file))} {
		if !strings.Contains(calls, "<"+path+">") {
			t.Errorf("%s is not synced:\n%s", path, calls)
		}
	}
}

func TestAKeeperWhoseDiskFailsAsItStartsExitsAsItWouldLater(t *testing.T) {
	dir, program := t.TempDir(), builtProgram(t)
	_, err := outputOf(initCommand(), "--dir", dir, "--hosts", fileHolding(t, "name,weight\na,70000\n"), "--deal", "127.0.0.1:7410")
	noError(t, err)
	for _, fault := range []string{"EIO", "ENOSPC"} {
		start := exec.CommandContext(t.Context(), "strace", "-f", "-o", os.DevNull, "-e", "trace=fsync", "-e", "inject=fsync:error="+fault,
			program, "keeper", "--config", filepath.Join(dir, "keeper-1", "keeper.toml"))
		if out, err := start.CombinedOutput(); start.ProcessState.ExitCode() != exitBadAnswer || !strings.Contains(string(out), "assay: sync") {
			t.Errorf("with %s it says %q (%v)", fault, out, err)
		}
	}
}
