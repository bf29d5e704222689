package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func newFlags() *pflag.FlagSet {
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	for _, name := range []string{Flag, "listen", "peer-listen", "log-level"} {
		flags.String(name, "", "")
	}
	flags.String("data", "", "a `folder`")
	flags.Int("cores", 0, "")
	flags.StringSlice("peer", nil, "")
	return flags
}

func applied(t *testing.T, text string, args ...string) (*pflag.FlagSet, string, error) {
	dir, flags, related := t.TempDir(), newFlags(), pflag.NewFlagSet("parent", pflag.ContinueOnError)
	related.String("metrics", "", "")
	t.Setenv("ASSAY_CONFIG", filepath.Join(dir, "c.toml"))
	if os.WriteFile(filepath.Join(dir, "c.toml"), []byte(text), 0o600) != nil || flags.Parse(args) != nil {
		t.Fatal("bad fixture")
	}
	return flags, dir, Apply(flags, related)
}

func TestFlagOutranksEnvironmentWhichOutranksFile(t *testing.T) {
	t.Setenv("ASSAY_LISTEN", "env")
	t.Setenv("ASSAY_PEER_LISTEN", "env")
	flags, dir, err := applied(t, "listen='file'\npeer-listen='file'\nlog-level='file'\ndata='d'\ncores=3\npeer=['a','b']\nmetrics='x'", "--listen=flag")
	var got []any
	for _, name := range []string{"listen", "peer-listen", "log-level", "data", "cores", "peer"} {
		got = append(got, flags.Lookup(name).Value)
	}
	if want := fmt.Sprintf("[flag env file %s 3 [a,b]]", filepath.Join(dir, "d")); err != nil || fmt.Sprint(got) != want {
		t.Errorf("got %v (%v), want %s", got, err, want)
	}
}

func TestAFileSavedOnWindowsIsRead(t *testing.T) {
	for _, text := range []string{"\ufeffcores=3\r\n", "\xff\xfec\x00o\x00r\x00e\x00s\x00=\x003\x00"} {
		if flags, _, err := applied(t, text); err != nil || flags.Lookup("cores").Value.String() != "3" {
			t.Errorf("%q gives %v cores (%v)", text, flags.Lookup("cores").Value, err)
		}
	}
}

func TestBadSettingsAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"lissen='x'": `no setting "lissen"`, "cores='many'": "cores", "cores=1.5": "whole number", "\ncores=": "line 2", "config='x'": "no setting",
	} {
		if _, _, err := applied(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
	t.Setenv("ASSAY_CORES", "many")
	if _, _, err := applied(t, ""); err == nil || !strings.Contains(err.Error(), "ASSAY_CORES") {
		t.Errorf("got %v", err)
	}
}

func FuzzFile(f *testing.F) {
	f.Add([]byte("cores=1\npeer=['a']\ndata='x'"))
	f.Fuzz(func(_ *testing.T, text []byte) { _ = applyFile(newFlags(), nil, text, ".") })
}

func TestNumbersAreDecimalInTheEnvironmentAndTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "c.toml")
	if err := os.WriteFile(path, []byte("from-file = '010'"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("ASSAY_FROM_VARIABLE", "010")
	cmd := new(cobra.Command)
	cmd.Flags().String(Flag, path, "")
	file, variable := cmd.Flags().Int("from-file", 0, ""), cmd.Flags().Uint64("from-variable", 0, "")
	Decimal(cmd)
	if err := Apply(cmd.Flags()); err != nil || *file != 10 || *variable != 10 {
		t.Errorf("010 is %d in the file and %d in the environment (%v)", *file, *variable, err)
	}
}
