//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"kestrelgrid.example/assay/internal/lab/testnet/process"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
)

// explorer is a running `assay explore`.
type explorer struct {
	process *process.Process
	address string
}

func (m *market) explore() explorer {
	address, reservation, err := run.ReservePort()
	reserved = append(reserved, must(reservation, err))
	x := explorer{address: address, process: must(process.Start(process.Spec{
		Binary: *assay, Log: m.path("explorer.log"), Args: []string{"explore", "--network", m.layout.Network(), "--listen", address},
	}))}
	until(func() bool { _, err := x.get("/keepers"); return err == nil })
	return x
}

func (x explorer) get(path string) ([]byte, error) {
	response, err := http.Get("http://" + x.address + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// page reads a page, which must have some text.
func (x explorer) page(path, want string) {
	body := must(x.get(path))
	expect(bytes.Contains(body, []byte(want)), fmt.Sprintf("no %q in %s: %s", want, path, body))
}

// stop ends the explorer, and returns the peak of its resident memory in MB.
func (x explorer) stop() uint64 {
	x.process.Stop(context.Background())
	return x.process.Usage().PeakRSSBytes / 1e6
}

// explorerPages times the pages of the settled epoch 1. Each address is new, as a repeat of one waits for its next round.
func (m *market) explorerPages() {
	x := m.explore()
	m.once("explorer, the first view of the epoch", func() { x.page("/epochs/1", "/epochs/1/hosts") })
	m.once("explorer, until it has counted the hosts", func() {
		until(func() bool { return bytes.Contains(must(x.get("/epochs/1/hosts")), []byte(m.heaviest.name+"<")) })
	})
	h := m.pick(1)
	for _, page := range []struct{ name, path, want string }{
		{"the epoch", "/epochs/1?", "/epochs/1/hosts"},
		{"a list of hosts", "/epochs/1/hosts?", m.heaviest.name},
		{"a list of hosts by name", "/epochs/1/hosts?q=" + h.name + "&", h.name},
		{"a claim", "/epochs/1/hosts/" + h.name + "?", h.name},
		{"a host's statement", "/hosts/" + h.name + "?", "reward"},
		{"an owner", "/owners/" + ownerName + "?", ownerName + "/0"},
	} {
		m.repeat("explorer, "+page.name, func(i int) { x.page(fmt.Sprint(page.path, "try=", i), page.want) })
	}
	m.note("the explorer's peak resident", "%d MB", x.stop())
}
