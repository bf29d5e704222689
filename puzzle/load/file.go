package load

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"kestrelgrid.example/assay/puzzle"
)

// IsFile reports whether a user's choice of puzzle is the path of a module, and not the name of a kind.
func IsFile(choice string) bool { return strings.EqualFold(filepath.Ext(choice), ".wasm") }

// ReadFile reads a module, and refuses a file that is empty or too large to be one.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	module, err := io.ReadAll(io.LimitReader(file, puzzle.MaxModuleSize+1))
	switch {
	case err != nil:
		return nil, err
	case len(module) == 0:
		return nil, fmt.Errorf("%s is empty", path)
	case len(module) > puzzle.MaxModuleSize:
		return nil, fmt.Errorf("%s is too large: a module has at most %d bytes, so strip any debug information, and check that it is WebAssembly and not a native program", path, puzzle.MaxModuleSize)
	}
	return module, nil
}
