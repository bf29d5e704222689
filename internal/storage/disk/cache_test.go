package disk

import (
	"bytes"
	"errors"
	"testing"
)

func TestAReleasedFileKeepsItsContent(t *testing.T) {
	dir := osFolder(t.TempDir())
	file, err := dir.Create("log")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var want []byte
	for i := range 4 {
		from := int64(len(want))
		want = append(want, bytes.Repeat([]byte{byte(i + 1)}, releaseBytes*2/3)...)
		_, err := file.WriteAt(want[from:], from)
		if err := errors.Join(err, file.Sync()); err != nil {
			t.Fatal(err)
		}
		file.Release(from, int64(len(want)))
	}
	file.Reload()
	if got, err := ReadFile(dir, "log"); err != nil || !bytes.Equal(got, want) {
		t.Errorf("it has other content, or: %v", err)
	}
}
