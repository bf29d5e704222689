//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"kestrelgrid.example/assay/committee"
)

// mostKeysMade bounds the folders that `init` is asked to make. Each takes 8 KB of disk.
const mostKeysMade = 100_000

// timeCommand times a command that can be repeated, and whose output must hold want.
func (m *market) timeCommand(row, want string, args ...string) {
	m.repeat(row, func(int) { m.says(want, args...) })
}

func (m *market) offlineCommands() {
	m.writeCSV("weights.csv", "name,weight", func(h *host) string { return fmt.Sprint(h.name, ",", h.weight) })
	if len(m.hosts) <= mostKeysMade {
		m.once("`init`, making hosts' keys", func() { m.init(m.path("keyless"), "weights.csv") })
		made := must(os.ReadDir(m.path("keyless/hosts")))
		expect(len(made) == len(m.hosts), len(made))
	}
	m.timeCommand("`committee`", fmt.Sprintf("of %d hosts hold the %d slots", len(m.hosts), committee.Slots),
		"committee", "--weights", m.path("weights.csv"), "--total", m.totalWeight(), "--seed", "5eed", "--participant", m.heaviest.name)
	m.timeCommand("`odds`", "128", "odds", "--claims", fmt.Sprint(len(m.hosts)))
	m.timeCommand("`version`", "assay", "version")
}

func (m *market) lookupCommands(state string) {
	h := m.pick(1)
	m.timeCommand("`status`, "+state, "leader", "status")
	m.timeCommand("`account`, "+state, fmt.Sprintf("%x", h.Public()), "account", h.name)
	m.timeCommand("`results --host`, "+state, "passed", "results", "--host", h.name)
	m.repeat("`results --epoch`, "+state, func(int) { m.isTable(m.command("results", "--epoch", "1"), 1) })
	m.repeat("`results --epoch --csv`, "+state, func(int) { m.isTable(m.command("results", "--epoch", "1", "--csv"), 1) })
	for _, row := range []struct {
		name string
		*host
	}{{"`explain`, ", h}, {"`explain`, the heaviest host, ", m.heaviest}} {
		duties := len(claimsOf(m.draw().Places(m.seats.Seat(row.row), nil)))
		m.timeCommand(row.name+state, fmt.Sprintf("its vote counted on %d.", duties), "explain", "--epoch", "1", "--host", row.host.name)
	}
	m.spaced("`verdict`, "+state, 5, func(int) { m.says("Verdict: passed", "verdict", "--epoch", "1", "--host", h.name) })
	m.spaced("`watch --once`, "+state, 5, func(int) { m.says("One history of", "watch", "--once") })
}

func (m *market) hostCommands() {
	var key []byte
	m.once("`host init`", func() { key = bytes.TrimSpace(m.command("host", "init", "--dir", m.path("newcomer"))) })
	m.once("`host test --for 1s`", func() {
		m.says(string(key), "host", "test", "--dir", m.path("newcomer"), "--for", "1s", "--max-score", "4096")
	})
}

func (m *market) fileCommands() {
	check(os.WriteFile(m.path("proof"), m.command("verdict", "--epoch", "1", "--host", m.heaviest.name, "--json"), 0o600))
	m.timeCommand("`verdict --verify`", "Verified", "verdict", "--verify", m.path("proof"))
	all := fmt.Sprintf("%d claims: %[1]d passed", len(m.hosts))
	m.timeCommand("`export --without-openings`", "Wrote epoch 1", "export", "--epoch", "1", "--without-openings", "--out", m.path("export"))
	m.timeCommand("`audit --without-openings`", all, "audit", "--without-openings", m.path("export"))
	m.timeCommand("`export`", "Wrote epoch 1", "export", "--epoch", "1", "--out", m.path("export"))
	m.note("size of that export", "%.1f MB", float64(must(os.Stat(m.path("export"))).Size())/1e6)
	m.timeCommand("`audit`", all, "audit", m.path("export"))
	check(os.Remove(m.path("export")))
	m.once("`keeper backup`", func() { m.says("holds 1 settled", "keeper", "backup", m.path("backup"), "--data", m.layout.Data(1)) })
	m.once("`keeper restore`", func() {
		m.says("Restored 1 settled", "keeper", "restore", m.path("backup"), "--data", m.path("restored"))
	})
	check(errors.Join(os.RemoveAll(m.path("backup")), os.RemoveAll(m.path("restored"))))
}

func (m *market) operatorCommands() {
	balance := func() uint64 {
		var account struct {
			Balance uint64 `json:",string"`
		}
		check(json.Unmarshal(m.command("account", m.heaviest.name, "--json"), &account))
		return account.Balance
	}
	m.writeCSV("amounts.csv", "name,amount", func(h *host) string { return h.name + ",5" })
	before := balance()
	m.times("`credit`, one host", 5, func(i int) { m.says("1 credited now", "credit", "--id", fmt.Sprint("one-", i), m.heaviest.name, "1") })
	m.once("`credit --csv`, every host", func() {
		m.says(fmt.Sprint(len(m.hosts), " credited now"), "credit", "--id", "credit", "--csv", m.path("amounts.csv"))
	})
	m.once("`debit --csv`, every host", func() {
		m.says(fmt.Sprint(len(m.hosts), " debited now"), "debit", "--deposit", "--id", "debit", "--csv", m.path("amounts.csv"))
	})
	expect(balance() == before+5, "another balance")
	m.once("`params`, a change", func() { m.says("12m0s", "params", "--work", "12m") })
	m.timeCommand("`params`", "12m0s", "params")
	m.once("`keepers renew`", func() { m.command("keepers", "renew") })
}
