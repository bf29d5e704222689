// Package buildtest builds this module for tests, as it is or with a bug planted in it.
//
// A line that a test changes ends in the comment "guard: NAME". A Mutation finds the line by
// that name and the code on it by its shape, so files, functions and variables may be moved
// and renamed. The changed files are laid over the real ones, which stay as they are.
package buildtest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Program builds the assay program into dir, and returns its path.
func Program(dir string, mutations ...Mutation) (string, error) {
	overlay, err := Overlay(dir, mutations...)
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

// Overlay writes mutated files into dir, and returns the value for the go command's -overlay flag.
func Overlay(dir string, mutations ...Mutation) (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	files, err := mutate(filepath.Dir(strings.TrimSpace(string(module))), mutations)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for original, text := range files {
		replace[original] = filepath.Join(dir, fmt.Sprintf("mutated-%d.go", len(replace)))
		if err := os.WriteFile(replace[original], text, 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, text, 0o600)
}
