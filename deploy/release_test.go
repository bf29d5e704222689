//go:build external

package deploy

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// runIn runs a command in a folder, and returns its standard output.
func runIn(t *testing.T, dir string, env []string, command ...string) string {
	t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), env...), &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", command, err, out, &stderr)
	}
	return string(out)
}

// useOutsideTheCheckout runs the demo and the shell completion of an installed program.
func useOutsideTheCheckout(t *testing.T, program string) {
	t.Helper()
	dir := t.TempDir()
	if out := runIn(t, dir, nil, program, "demo"); !strings.Contains(strings.ToLower(out), "epoch 2") {
		t.Errorf("the demo printed:\n%s", out)
	}
	runIn(t, dir, nil, "bash", "-ec", `source <("$0" completion bash); complete -p assay`, program)
	if out := runIn(t, dir, nil, program, "__complete", "kee"); !strings.HasPrefix(out, "keeper") {
		t.Errorf("kee completes to:\n%s", out)
	}
}

func TestTheReleaseArchivesAreStaticAndRunTheDemo(t *testing.T) {
	out := t.TempDir()
	runIn(t, ".", nil, "./release", "v1.2.3", out)
	runIn(t, out, nil, "sha256sum", "--check", "assay-v1.2.3.sha256")
	for arch, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		name := "assay-v1.2.3-linux-" + arch
		runIn(t, out, nil, "tar", "xzf", name+".tar.gz")
		runIn(t, filepath.Join(out, name), nil, "ls", "LICENSE", "CHANGELOG.md", "examples/host.ts", "deploy/systemd/assay-keeper.service", "deploy/systemd/assay-host.service",
			"deploy/Containerfile", "deploy/compose.yaml", "verifier/package.json", "vectors/protocol.json")
		// The verifier builds from the archive alone, and the examples with it.
		if arch == runtime.GOARCH {
			runIn(t, filepath.Join(out, name), nil, "bash", "-ec", "npm --prefix verifier ci --no-audit --no-fund && npm --prefix verifier run build && verifier/node_modules/.bin/tsc -p examples")
		}
		// Every module that a scenario names is there.
		runIn(t, filepath.Join(out, name, "scenarios"), nil, "bash", "-o", "pipefail", "-c", `grep -ohP '[^"]+\.wasm' *.toml | xargs ls`)
		// So is every page that the manual links to.
		for _, folder := range []string{".", "docs"} {
			runIn(t, filepath.Join(out, name, folder), nil, "bash", "-o", "pipefail", "-c", `grep -ohP '\]\(\K[^)#:]+(?=[)#])' *.md | xargs ls`)
		}
		binary, err := elf.Open(filepath.Join(out, name, "assay"))
		if err != nil {
			t.Fatal(err)
		}
		if binary.Machine != machine || binary.Section(".interp") != nil {
			t.Errorf("%s is not a static program for %v", name, machine)
		}
		binary.Close()
	}
	for platform, program := range map[string]string{"darwin-amd64": "assay", "darwin-arm64": "assay", "windows-amd64": "assay.exe"} {
		name := "assay-v1.2.3-" + platform
		runIn(t, out, nil, "tar", "xzf", name+".tar.gz")
		runIn(t, filepath.Join(out, name), nil, "ls", "docs/hosts-systems.md", "deploy/launchd/assay-host.plist")
		system, arch, _ := strings.Cut(platform, "-")
		built := runIn(t, ".", nil, "go", "version", "-m", filepath.Join(out, name, program))
		if !strings.Contains(built, "GOOS="+system) || !strings.Contains(built, "GOARCH="+arch) {
			t.Errorf("%s holds:\n%s", name, built)
		}
	}
	if journals := get(filepath.Glob(filepath.Join(out, "*", "journal"))); len(journals) > 0 {
		t.Errorf("the journal is in %v", journals)
	}
	program := filepath.Join(out, "assay-v1.2.3-linux-"+runtime.GOARCH, "assay")
	if version := runIn(t, out, nil, program, "version"); !strings.HasPrefix(version, "assay v1.2.3 ") {
		t.Errorf("version: %s", version)
	}
	useOutsideTheCheckout(t, program)
}

func TestAnInstallFromAFreshCloneRunsTheDemo(t *testing.T) {
	project := strings.TrimSpace(runIn(t, ".", nil, "git", "rev-parse", "--show-toplevel"))
	clone, bin := t.TempDir(), t.TempDir()
	runIn(t, clone, nil, "git", "clone", "--quiet", "file://"+project, ".")
	runIn(t, clone, []string{"GOBIN=" + bin, "CGO_ENABLED=0"}, "go", "install", "-trimpath", "./cmd/assay")
	useOutsideTheCheckout(t, filepath.Join(bin, "assay"))
}
