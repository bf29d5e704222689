// Package upgrade gives tests what each release stored. Its own tests hold
// this build to opening all of it. testdata/README.md describes the fixtures.
package upgrade

import (
	"archive/zip"
	"bytes"
	"embed"
	"fmt"
	"os"
	"testing"
)

//go:embed testdata/*/*.zip
var fixtures embed.FS

// Formats are the released formats, each of which has a folder of fixtures.
var Formats = []uint32{1, 2, 3, 4, 5, 6, 7}

// Unpack writes a fixture into a new folder, which lasts as long as the test.
func Unpack(t testing.TB, format uint32, fixture string) string {
	t.Helper()
	packed, err := fixtures.ReadFile(fmt.Sprintf("testdata/format-%d/%s.zip", format, fixture))
	if err != nil {
		t.Fatal(err)
	}
	files, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := os.CopyFS(dir, files); err != nil {
		t.Fatal(err)
	}
	return dir
}
