//go:build external && linux

package deploy

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/client"
)

func TestTheAuthorityIsReplacedWhileEpochsRun(t *testing.T) {
	t.Parallel()
	program, dir := build(t), t.TempDir()
	assay := func(line string, more ...string) *exec.Cmd {
		command := exec.Command(program, append(strings.Fields(line), more...)...)
		command.Dir = dir
		return command
	}
	run := func(line string, more ...string) string { return runIn(t, dir, nil, assay(line, more...).Args...) }
	file := func(name string) string { return filepath.Join(dir, name) }

	servers := []string{freePair(t), freePair(t), freePair(t), freePair(t)}
	get(0, os.WriteFile(file("hosts.csv"), []byte("name,weight\nalpha,1000\nbravo,1000\ncharlie,100\n"), 0o600))
	run("init --deal --hosts hosts.csv --cost 16 --min-score 100 --work 3s --validation 3s --escalation 1s --period 1s", servers[:3]...)
	runIn(t, dir, nil, "cp", "network.json", "original.json")
	oldAuthority := readText(file("ca.pem"))
	keeper := func(id string) func() { return startProcess(t, assay("keeper --config keeper-"+id+"/keeper.toml")) }
	relay := func() func() { return startProcess(t, assay("relay --keys relay-1")) }
	host := func(name string) func() {
		return startProcess(t, assay("host --network original.json --cores 1 --max-score 1000 --dir hosts/"+name))
	}
	stopFirst, _, stopThird := keeper("1"), keeper("2"), keeper("3")
	run("status --wait 1m")
	run("relays add", servers[3])
	stopRelay := relay()
	_, _, stopCharlie := host("alpha"), host("bravo"), host("charlie")
	c := get(client.Open(file("original.json"), client.Options{Patience: patience}))
	t.Cleanup(c.Close)
	run("release")
	awaitSettlement(t, c)
	run("keeper backup --config keeper-1/keeper.toml backup")

	// The key is lost, and a keeper and a host are down. The command is run twice, as after an interruption.
	get(0, os.Remove(file("ca.key")))
	stopThird()
	stopCharlie()
	for range 2 {
		out, err := assay("keys replace-authority").CombinedOutput()
		if said := string(out); err == nil || !strings.Contains(said, "keepers [1 2]") || !strings.Contains(said, "relays [1]") || !strings.Contains(said, "keeper 3") {
			t.Fatalf("it must renew all but keeper 3, and name that one: %v\n%s", err, out)
		}
	}
	// The keeper that was down serves again with its old certificate, and so makes the quorum while another restarts.
	keeper("3")
	host("charlie")
	run("status --network original.json --wait 1m")
	stopFirst()
	awaitSettlement(t, c)
	keeper("1")
	run("status --network original.json --wait 1m")
	if out := run("keepers renew --network original.json"); !strings.Contains(out, "keepers [1 2 3]") || !strings.Contains(out, "relays [1]") {
		t.Errorf("the renewal says:\n%s", out)
	}
	stopRelay()
	relay()
	awaitSettlement(t, c)
	last := awaitSettlement(t, c)

	authority := readText(file("ca.pem"))
	if get(client.ReadNetwork(file("network.json"))).GetCaPem() != authority {
		t.Error("the network file has another authority than ca.pem")
	}
	wantBrowsersToFollow(t, servers, oldAuthority, authority)

	var epochs []settled
	until(t, "the backup has the last epoch", func() bool {
		run("keeper backup --verify --config keeper-3/keeper.toml backup")
		epochs = readBackup(t, file("backup"))
		return uint64(len(epochs)) >= last
	})
	wantPaidAndNothingBurnt(t, epochs, last)
}

func wantBrowsersToFollow(t *testing.T, servers []string, oldAuthority, authority string) {
	t.Helper()
	for _, address := range servers {
		now, _ := secureNode("", address, []byte(authority)).fetch("/livez")
		before, _ := secureNode("", address, []byte(oldAuthority)).fetch("/livez")
		if now != http.StatusOK || before != 0 {
			t.Errorf("a browser gets %d from %s with the new authority, and %d with the old", now, address, before)
		}
	}
}

// wantPaidAndNothingBurnt expects the host that was down to be paid again by a given epoch.
func wantPaidAndNothingBurnt(t *testing.T, epochs []settled, last uint64) {
	t.Helper()
	for i, e := range epochs {
		paid := func(name string) bool { return e.payouts[name].GetReward() > 0 }
		if burnt := e.after.GetTotals().GetBurnt(); burnt > 0 || !paid("alpha") || !paid("bravo") || uint64(i+1) == last && !paid("charlie") {
			t.Errorf("epoch %d burnt %d, and paid %v", i+1, burnt, e.payouts)
		}
	}
}
