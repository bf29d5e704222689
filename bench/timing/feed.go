//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"
)

const (
	// coldRuns is how often the feed is timed while no keeper has loaded its epoch.
	coldRuns = 3
	// startUp lets keepers finish what they do after a start.
	startUp = 15 * time.Second
)

func (m *market) booksCommands() {
	var feed []byte
	follow := func() { feed = m.command("follow", "--json", "--to", "1") }
	for range coldRuns {
		m.restart("restart before the feed")
		time.Sleep(startUp)
		m.once("`follow`, the first after a start", follow)
	}
	m.times("`follow`, again", coldRuns, func(int) { follow() })
	var items, passed, sum int
	for text := range bytes.Lines(feed) {
		var item struct {
			Outcome string
			Amount  int
		}
		check(json.Unmarshal(text, &item))
		items, sum = items+1, sum+item.Amount
		if item.Outcome == "passed" {
			passed++
		}
	}
	expect(passed == len(m.hosts), passed)
	m.note("size of that feed", "%d items, %.1f MB", items, float64(len(feed))/1e6)
	m.timeCommand("`books`", fmt.Sprintf(`"held": %d`, sum), "books", "--json")
	m.repeat("`accounts --csv`", func(int) {
		rows := bytes.Count(m.command("accounts", "--csv"), []byte(",host-"))
		expect(rows == len(m.hosts), rows)
	})
}
