//go:build external && linux

package deploy

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

// prefix is how the names of the node's own metrics begin.
func (n *node) prefix() string { return strings.ReplaceAll(n.job, "-", "_") + "_" }

// spawn runs a node as a process whose log nobody reads, and returns once it has dropped a line.
func (n *network) spawn(as *node, program string, args ...string) (stop func()) {
	reader, writer, err := os.Pipe()
	get(0, err)
	get(0, reader.Close())
	defer writer.Close()
	process := exec.CommandContext(n.t.Context(), program, args...)
	process.Stderr = writer
	get(0, process.Start())
	n.Until("the process has dropped a line", func() bool { return as.value(as.prefix()+"log_dropped_lines_total") > 0 })
	return func() {
		get(0, process.Process.Kill())
		_ = process.Wait() // it reports the kill
	}
}

func TestProcessesThatKeepRestartingOrDropTheirLogAlert(t *testing.T) {
	t.Parallel()
	program := build(t)
	n := newNetwork(t, keepertest.Options{})
	file, hostDir, address := n.Layout.Network(), filepath.Join(t.TempDir(), "host"), freePair(t)
	runIn(t, ".", nil, program, "host", "init", "--dir", hostDir)
	runIn(t, string(n.Layout), nil, program, "relays", "add", "--network", file, address)
	for _, c := range []struct {
		node  *node
		args  []string
		alert string
	}{
		{
			&node{job: "assay-host", url: "http://" + address, web: &http.Client{Transport: new(http.Transport)}},
			[]string{"host", "--dir", hostDir, "--metrics", address},
			"AssayNodeRestarting",
		},
		{
			secureNode("assay-relay", address, n.Authority.CertPEM),
			[]string{"relay", "--keys", string(n.Layout.Relay(1))},
			"AssayNodeRestarting",
		},
		{
			secureNode("assay-keeper", address, n.Authority.CertPEM),
			[]string{"keeper", "--keys", n.KeysAsFounded(1), "--data", n.Layout.Data(1), "--listen", address, "--peer-listen", freePair(t)},
			"AssayKeeperRestarting",
		},
	} {
		p := &prometheus{t: t, nodes: &[]*node{c.node}, start: time.Now()}
		for start := range 5 {
			stop := n.spawn(c.node, program, append(c.args, "--network", file)...)
			if c.node.job != "assay-host" {
				n.await(c.node, c.node.prefix()+"ready", 1)
			}
			p.scrape(1)
			stop()
			if start == 0 {
				p.wantFiring("AssayLogDropped")
			}
		}
		p.wantFiring("AssayLogDropped", c.alert)
	}
}
