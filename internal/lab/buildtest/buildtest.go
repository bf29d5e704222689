// Package buildtest builds this module for tests, as it is or with changes to
// its source. Changes are laid over the files, which stay as they are.
package buildtest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Patch replaces the one place where Old stands in a file, named from the module's root.
type Patch struct{ File, Old, New string }

// Program builds the assay program into dir, and returns its path.
func Program(dir string, patches ...Patch) (string, error) {
	overlay, err := Overlay(dir, patches...)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "assay")
	out, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", program, "kestrelgrid.example/assay/cmd/assay").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build the program: %w\n%s", err, out)
	}
	return program, nil
}

// Overlay writes patched files into dir, and returns the value for the go command's -overlay flag.
func Overlay(dir string, patches ...Patch) (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	root, replace := filepath.Dir(strings.TrimSpace(string(module))), map[string]string{}
	for _, p := range patches {
		original, patched := filepath.Join(root, p.File), filepath.Join(dir, strings.ReplaceAll(p.File, "/", "-"))
		if err := p.apply(cmp.Or(replace[original], original), patched); err != nil {
			return "", err
		}
		replace[original] = patched
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, text, 0o600)
}

func (p Patch) apply(from, to string) error {
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if n := strings.Count(string(text), p.Old); n != 1 {
		return fmt.Errorf("%s has %q in %d places; fit the patch to the new code", p.File, p.Old, n)
	}
	return os.WriteFile(to, []byte(strings.Replace(string(text), p.Old, p.New, 1)), 0o600)
}
