package bucket

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestASecretInAFileIsReadWholeAndMayChange(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s3")
	save := func(secret string) {
		if err := os.WriteFile(path, []byte("# keeper 1\n[default]\naws_secret_access_key = "+secret+"\naws_access_key_id = a#b\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	save("first")
	keys, err := findKeys(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, secret := range []string{"Winter#2027", "#Winter", "a;b", `ends\`, "a=b:c/+", "%(aws_access_key_id)s"} {
		for _, rest := range []string{"", "\r", " # renewed in May"} {
			save(secret + rest)
			found, err := keys.GetWithContext(nil)
			if err != nil || found.SecretAccessKey != secret || found.AccessKeyID != "a#b" {
				t.Errorf("%q is read as %q of %q (%v)", secret+rest, found.SecretAccessKey, found.AccessKeyID, err)
			}
		}
	}
	save("two\nlines-of-secret")
	if _, err := keys.GetWithContext(nil); err == nil || strings.Contains(err.Error(), "lines-of-secret") {
		t.Errorf("a damaged file gives %v", err)
	}
}
