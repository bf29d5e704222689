//go:build external

package wasmtest

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestEachModuleIsBuiltFromItsText(t *testing.T) {
	texts, err := filepath.Glob("modules/*.wat")
	if len(texts) == 0 {
		t.Fatal("there is no text", err)
	}
	for _, text := range texts {
		built, err := exec.Command("wat2wasm", text, "-o", "/dev/stdout").Output()
		if err != nil || !bytes.Equal(built, Named(strings.TrimSuffix(filepath.Base(text), ".wat"))) {
			t.Errorf("%s builds another module; run go generate: %v", text, err)
		}
	}
}
