package puzzle

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"regexp"
)

// MaxModuleSize is the size in bytes of the largest WebAssembly module.
const MaxModuleSize = 1 << 20

const modulePrefix = "wasm:"

var moduleKinds = regexp.MustCompile("^" + modulePrefix + "[0-9a-f]{64}$")

// ModuleKind returns the name by which settings choose a WebAssembly module as their puzzle.
func ModuleKind(module []byte) string {
	hash := sha256.Sum256(module)
	return modulePrefix + hex.EncodeToString(hash[:])
}

// IsModule reports whether a kind of puzzle is a module, and not one that is built in.
func IsModule(kind string) bool {
	return len(kind) == len(modulePrefix)+2*sha256.Size && moduleKinds.MatchString(kind)
}

// Failed reports whether a module's output, whole or short, stands for a unit that
// failed. Such a unit gives zeros, which anyone can state without doing any work.
func Failed(output []byte) bool { return binary.BigEndian.Uint32(output[:ShortSize]) == 0 }
