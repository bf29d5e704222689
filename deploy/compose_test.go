//go:build external && linux

package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// image is what the Containerfile says.
type image struct {
	entrypoint, health, env []string
	workdir, user           string
	// bin is the folder that stands for the image's /usr/bin.
	bin string
}

// buildImage reads the Containerfile, and runs the command of its build stage.
func buildImage(t *testing.T, version string) (built image) {
	text := readText("Containerfile")
	last := func(pattern string) string {
		all := regexp.MustCompile("(?m)^"+pattern+"$").FindAllStringSubmatch(text, -1)
		return all[len(all)-1][1]
	}
	if goVersion := last(`FROM golang:(\S+) AS build`); !strings.Contains(readText("../go.mod"), "\ngo "+goVersion+"\n") {
		t.Errorf("the image is built with Go %s, and go.mod asks for another", goVersion)
	}
	built = image{env: strings.Fields(last("ENV (.*)")), workdir: last("WORKDIR (.*)"), user: last("USER (.*)"), bin: t.TempDir()}
	get(0, json.Unmarshal([]byte(last("ENTRYPOINT (.*)")), &built.entrypoint))
	get(0, json.Unmarshal([]byte(last("HEALTHCHECK .* CMD (.*)")), &built.health))
	command := strings.ReplaceAll(last("RUN (.*go build.*)"), "/usr/bin", built.bin)
	runIn(t, "..", []string{"VERSION=" + version}, "sh", "-c", command)
	return built
}

// service is one of the compose file's, as Compose reads it.
type service struct {
	Entrypoint, Command []string
	Environment         map[string]string
	User                string
	Volumes             []struct{ Source, Target string }
}

// project plays the compose file with plain processes. Each service gets a folder for
// its file system, with links to its volumes, and its own ports on the loopback address.
type project struct {
	t        *testing.T
	image    image
	services map[string]service
	dir      string
	// addresses has one for each service. Its peer port is the next.
	addresses map[string]netip.AddrPort
}

func newProject(t *testing.T, built image, env ...string) *project {
	var config struct{ Services map[string]service }
	get(0, json.Unmarshal([]byte(runIn(t, ".", env, "docker-compose", "--profile", "tools", "config", "--format", "json")), &config))
	p := &project{t: t, image: built, services: config.Services, dir: t.TempDir(), addresses: map[string]netip.AddrPort{}}
	for name, s := range p.services {
		p.addresses[name] = netip.MustParseAddrPort(freePair(t))
		for _, mount := range s.Volumes {
			volume, target := p.volume(mount.Source), filepath.Join(p.dir, name, mount.Target)
			get(0, errors.Join(os.MkdirAll(volume, 0o700), os.MkdirAll(filepath.Dir(target), 0o700), os.Symlink(volume, target)))
		}
	}
	return p
}

func (p *project) volume(name string) string { return filepath.Join(p.dir, "volumes", name) }

var containerAddress = regexp.MustCompile(`([\w.-]*):(7400|7401|9464)\b`)

// localize turns the paths and addresses that a service sees into this machine's. Compose writes a dollar sign twice.
func (p *project) localize(name, text string) string {
	text = containerAddress.ReplaceAllStringFunc(text, func(found string) string {
		host, port, _ := strings.Cut(found, ":")
		if host == "" || host == "127.0.0.1" {
			host = name
		}
		at, known := p.addresses[host]
		if !known {
			p.t.Fatalf("%s is at no service", found)
		}
		// No service has both a peer port and one for a host's metrics.
		if port != "7400" {
			at = netip.AddrPortFrom(at.Addr(), at.Port()+1)
		}
		return at.String()
	})
	return strings.NewReplacer("$$", "$", "/mnt/", filepath.Join(p.dir, name, "mnt")+"/").Replace(text)
}

// exec returns a command as it would run in a service's container.
func (p *project) exec(name string, argv []string) *exec.Cmd {
	line := slices.Concat([]string{"PATH=" + p.image.bin + ":/usr/bin:/bin"}, p.image.env)
	for key, value := range p.services[name].Environment {
		line = append(line, key+"="+value)
	}
	line = append(line, argv...)
	for i := range line {
		line[i] = p.localize(name, line[i])
	}
	command := exec.Command("env", append([]string{"-i"}, line...)...)
	command.Dir = filepath.Join(p.dir, name, p.image.workdir)
	return command
}

// command returns what a service runs, with other arguments if any are given.
func (p *project) command(name string, args ...string) *exec.Cmd {
	s := p.services[name]
	if s.Entrypoint == nil {
		s.Entrypoint = p.image.entrypoint
	}
	if args == nil {
		args = s.Command
	}
	return p.exec(name, slices.Concat(s.Entrypoint, args))
}

func (p *project) run(name string, args ...string) string {
	p.t.Helper()
	command := p.command(name, args...)
	return runIn(p.t, command.Dir, nil, command.Args...)
}

// health returns the exit code of a service's health check.
func (p *project) health(name string) int {
	check := p.exec(name, p.image.health)
	_ = check.Run() // the exit code tells
	return check.ProcessState.ExitCode()
}

func TestTheComposeFilesCommandsPayItsHost(t *testing.T) {
	t.Parallel()
	const version = "v1.2.3"
	built := buildImage(t, version)
	flags := regexp.MustCompile(`INIT_FLAGS='(.*?)'`).FindStringSubmatch(readText("../docs/deployment.md"))[1]
	p := newProject(t, built, "INIT_FLAGS="+flags)
	nodes := []string{"host", "keeper-1", "keeper-2", "keeper-3", "keeper-4", "keeper-5", "keeper-6", "relay"}
	if len(p.services) != len(nodes)+len([]string{"found", "operator"}) {
		t.Fatalf("the services are %v", p.services)
	}
	// Compose runs it at every start.
	p.run("found")
	p.run("found")
	for _, name := range nodes {
		if user := p.services[name].User + built.user; user != "65532:65532" {
			t.Errorf("%s runs as %s", name, user)
		}
		if _, err := os.Stat(filepath.Join(p.volume(name), "operator.key")); err == nil {
			t.Errorf("%s has the operator's key", name)
		}
		if code := p.health(name); code != 1 {
			t.Errorf("the health check of %s exits with %d before it runs", name, code)
		}
		startProcess(t, p.command(name))
		if name == "host" {
			p.wantRunningAndUnhealthy(name)
		}
	}
	for _, name := range nodes {
		until(t, name+" is healthy", func() bool { return p.health(name) == 0 })
	}
	p.run("operator", "release")
	until(t, "the host is paid", func() bool {
		var account struct{ Earnings string }
		get(0, json.Unmarshal([]byte(p.run("operator", "account", "first", "--json")), &account))
		return strings.Trim(account.Earnings, "0") != ""
	})
	p.run("operator", "credit", "--id", "deposit", "first", "5")
	if status := p.run("operator", "status"); !strings.Contains(status, "fed by keepers") || strings.Contains(status, "not listed") {
		t.Errorf("no backup is listed:\n%s", status)
	}
	if status := p.run("operator", "status"); !strings.Contains(status, `Of 6 keepers, 2 may be down. The loss of site "a" would cut off every host, as it has every relay. One that lies cannot fork the record.`) {
		t.Errorf("the keepers bear too little:\n%s", status)
	}
	for _, place := range []string{"/mnt/backup-a/record", "/mnt/backup-b/record"} {
		p.run("operator", "backups", "reach", "--confirmed", "deposit", place)
	}
	p.wantVersion(version)
}

// wantRunningAndUnhealthy checks a node that has no keeper yet.
func (p *project) wantRunningAndUnhealthy(name string) {
	until(p.t, name+" says that it is not ready", func() bool {
		out, err := p.exec(name, p.image.health).CombinedOutput()
		return err != nil && strings.Contains(string(out), "answers 503")
	})
}

func (p *project) wantVersion(version string) {
	authority := []byte(readText(filepath.Join(p.volume("operator"), "ca.pem")))
	host := &node{url: "http://" + p.localize("host", ":9464"), web: secureNode("", "", authority).web}
	_, hostStatus := host.fetch("/status")
	metric := fmt.Sprintf("_build_info{version=%q} 1", version)
	for what, found := range map[string]bool{
		"assay status":       strings.Count(p.run("operator", "status"), version) == 6,
		"assay relays list":  strings.Contains(p.run("operator", "relays", "list"), version),
		"the host's status":  strings.Contains(hostStatus, version),
		"the host's metrics": strings.Contains(host.metrics(), metric),
		"a keeper's metrics": strings.Contains(secureNode("", p.addresses["keeper-1"].String(), authority).metrics(), metric),
		"a relay's metrics":  strings.Contains(secureNode("", p.addresses["relay"].String(), authority).metrics(), metric),
	} {
		if !found {
			p.t.Errorf("%s lacks the version", what)
		}
	}
}
