//go:build external

package pki

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// keeperAndCAFile serves the request's protocol at url, under the CA in file.
func keeperAndCAFile(t *testing.T) (url, file string) {
	ca, file := must(NewAuthority("test")), filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(file, ca.CertPEM, 0o600); err != nil {
		t.Fatal(err)
	}
	return serve(t, enrol(ca, 1, "127.0.0.1").APIConfig()).URL, file
}

func TestCurlAcceptsAKeeperGivenOnlyTheCAFile(t *testing.T) {
	url, file := keeperAndCAFile(t)
	out, err := exec.Command("curl", "--silent", "--show-error", "--noproxy", "127.0.0.1", "--cacert", file, url).CombinedOutput()
	if err != nil || string(out) != "HTTP/2.0" {
		t.Fatalf("curl said %q, %v", out, err)
	}
}

func TestChromiumAcceptsAKeeperOnlyOnceTheCAIsImported(t *testing.T) {
	url, file := keeperAndCAFile(t)
	home := t.TempDir()
	load := func() string {
		browser := exec.Command("chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
			"--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-proxy-server",
			"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir="+t.TempDir(), "--dump-dom", url)
		if os.Geteuid() == 0 {
			browser.Args = append(browser.Args, "--no-sandbox")
		}
		browser.Env = append(os.Environ(), "HOME="+home)
		return string(must(browser.Output()))
	}
	store := filepath.Join(home, ".pki", "nssdb")
	if err := os.MkdirAll(store, 0o700); err != nil {
		t.Fatal(err)
	}
	must(exec.Command("certutil", "-d", "sql:"+store, "-N", "--empty-password").Output())
	if page := load(); strings.Contains(page, "HTTP/2.0") {
		t.Fatal("the page loaded without the CA")
	}
	must(exec.Command("certutil", "-d", "sql:"+store, "-A", "-t", "C,,", "-n", "assay", "-i", file).Output())
	if page := load(); !strings.Contains(page, "HTTP/2.0") {
		t.Fatalf("got %.500s", page)
	}
}
