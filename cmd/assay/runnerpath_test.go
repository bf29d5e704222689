package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/setup/config"
)

func TestARunnersPathInAConfigFileStartsFromItsFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "my host")
	noError(t, os.Mkdir(dir, 0o700))
	file, program := filepath.Join(dir, "host.toml"), filepath.Join(dir, "runner")
	noError(t, os.WriteFile(program, nil, 0o700))
	for setting, want := range map[string][]string{"./runner --gpu 0": {program, "--gpu", "0"}, "/bin/sh x": {"/bin/sh", "x"}, "sh x": {"sh", "x"}} {
		noError(t, os.WriteFile(file, []byte("runner = '"+setting+"'\n"), 0o600))
		flags := hostCommand().LocalFlags()
		noError(t, flags.Set(config.Flag, file))
		noError(t, config.Apply(flags))
		got := config.Words(flags.Lookup("runner").Value.String())
		if got[0] = filepath.Clean(got[0]); !slices.Equal(got, want) {
			t.Errorf("%q stands for %q, want %q", setting, got, want)
		}
	}
}
