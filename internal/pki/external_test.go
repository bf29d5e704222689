//go:build external

package pki

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestCurlAcceptsAKeeperGivenOnlyTheCAFile(t *testing.T) {
	ca, file := must(NewAuthority("test")), filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(file, ca.CertPEM, 0o600); err != nil {
		t.Fatal(err)
	}
	server := serve(t, enrol(ca, 1, "127.0.0.1").APIConfig())
	out, err := exec.Command("curl", "--silent", "--show-error", "--noproxy", "127.0.0.1", "--cacert", file, server.URL).CombinedOutput()
	if err != nil || string(out) != "HTTP/2.0" {
		t.Fatalf("curl said %q, %v", out, err)
	}
}
