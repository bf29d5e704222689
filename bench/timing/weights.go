//go:build linux

package main

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
)

const (
	weightsTimed = 100
	// fromBucketTimed is fewer, since the keeper starts again for each.
	fromBucketTimed = 3
)

// proveWeight has the client verify the proof of a host's weight.
func (m *market) proveWeight(h *host, asked string) {
	_, row, err := m.client.ProveWeight(ctx, 1, asked)
	expect(bytes.Equal(must(row, err).GetKey(), h.Public()) && row.GetWeight() > 0, row)
}

func (m *market) listWeights() {
	rows := bytes.Count(m.command("weights", "--epoch", "1", "--csv"), []byte("\n1,"))
	expect(rows == len(m.hosts), rows)
}

// weightProofs times the weights that the settled epoch 1 left.
func (m *market) weightProofs() {
	m.times("ProveWeight, by key", weightsTimed, func(i int) { m.proveWeight(m.pick(i), hex.EncodeToString(m.pick(i).Public())) })
	m.times("ProveWeight, by name", weightsTimed, func(i int) { m.proveWeight(m.pick(i), m.pick(i).name) })
	m.times("ProveWeight, of no weight", weightsTimed, func(i int) {
		_, row, err := m.client.ProveWeight(ctx, 1, hex.EncodeToString(keyFor(fmt.Sprint("nobody-", i)).Seed()))
		expect(must(row, err) == nil, row)
	})
	x := m.explore()
	m.times("explorer, a proof of weight", weightsTimed, func(i int) { x.page("/proof/1/"+m.pick(i).name, `"`+m.pick(i).name+`"`) })
	x.stop()

	one := []string{"weights", "--epoch", "1", "--host", m.heaviest.name, "--proof"}
	m.timeCommand("`weights --host --proof`", m.heaviest.name, one...)
	m.repeat("`weights --csv`", func(int) { m.listWeights() })
	for name, proof := range map[string][]byte{"one weight": m.command(one...), "all weights": m.command("weights", "--proof")} {
		check(os.WriteFile(m.path("weights.json"), proof, 0o600))
		m.note("the proof of "+name, "%d bytes", len(proof))
		m.timeCommand("`verify`, "+name, "Verified", "verify", m.path("weights.json"))
	}
}

// weightProofsFromBucket moves epoch 1 to a bucket. Each proof is the first that the keeper gives after a start.
func (m *market) weightProofsFromBucket() {
	index := filepath.Join(m.layout.Data(1), setup.ArchiveFolder, archive.File{Epoch: 1, Part: archive.Index}.Name())
	m.note("the epoch's index", "%d KB", must(os.Stat(index)).Size()/1e3)
	m.stop()
	m.moveToBucket(1 + keeper.DefaultKeepOpenings)
	for i := range 2 * fromBucketTimed {
		h := m.pick(i)
		row, asked := "ProveWeight, by name, from a bucket", h.name
		if i%2 == 0 {
			row, asked = "ProveWeight, by key, from a bucket", hex.EncodeToString(h.Public())
		}
		m.restart("start beside a bucket")
		m.add(row, func() { m.proveWeight(h, asked) })
	}
	m.once("`weights --csv`, from a bucket", func() { m.listWeights() })
}
