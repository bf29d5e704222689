//go:build external && linux

package deploy

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// postgres is a server of the test's own, on loopback.
type postgres struct {
	t              *testing.T
	bin, dir, port string
	// as is its user if the test is root, whom it refuses to run as.
	as     *syscall.Credential
	server *exec.Cmd
}

func newPostgres(t *testing.T) *postgres {
	p := &postgres{t: t, dir: get(os.MkdirTemp("", "postgres")), bin: filepath.Dir(get(filepath.EvalSymlinks(get(exec.LookPath("postgres")))))}
	t.Cleanup(func() { get(0, os.RemoveAll(p.dir)) })
	if os.Geteuid() == 0 {
		owner := get(user.Lookup("postgres"))
		uid, gid := get(strconv.Atoi(owner.Uid)), get(strconv.Atoi(owner.Gid))
		p.as = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
		get(0, os.Chown(p.dir, uid, gid))
	}
	if out, err := p.command("initdb", "--auth=trust", "--username=books", "--encoding=SQL_ASCII", "--locale=C", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, out)
	}
	// Outgoing connections come from 127.0.0.1, so none takes this port while the server is down.
	free := get(net.Listen("tcp", postgresHost+":0"))
	p.port = fmt.Sprint(free.Addr().(*net.TCPAddr).Port)
	get(0, free.Close())
	p.start()
	t.Cleanup(p.crash)
	return p
}

const postgresHost = "127.0.54.32"

func (p *postgres) command(name string, args ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(p.bin, name), append([]string{"-D", p.dir}, args...)...)
	command.Dir, command.SysProcAttr = p.dir, &syscall.SysProcAttr{Credential: p.as}
	return command
}

func (p *postgres) url() string {
	return "postgresql://books@" + net.JoinHostPort(postgresHost, p.port) + "/postgres"
}

// start lets commits return before they are durable, so that a crash also loses some that the loader has seen.
func (p *postgres) start() {
	p.server = p.command("postgres", "-h", postgresHost, "-p", p.port, "-k", p.dir, "-c", "synchronous_commit=off", "-c", "fsync=off")
	p.server.Stderr = p.t.Output()
	get(0, p.server.Start())
	until(p.t, "PostgreSQL answers", func() bool { return p.query("select 1") == "1" })
}

// crash ends all of its processes at once, with no checkpoint.
func (p *postgres) crash() {
	get(0, p.server.Process.Signal(syscall.SIGQUIT))
	_ = p.server.Wait() // any end will do
}

// query returns the rows, or the error.
func (p *postgres) query(sql string) string {
	out, _ := exec.Command(filepath.Join(p.bin, "psql"), "-XAtc", sql, p.url()).CombinedOutput()
	return strings.TrimSpace(string(out))
}

// loader is one run of the example.
type loader struct {
	*exec.Cmd
	t *testing.T
}

// end kills what is left of it.
func (l loader) end() {
	if l.ProcessState == nil {
		_ = syscall.Kill(-l.Process.Pid, syscall.SIGKILL) // it may have ended
		_ = l.Wait()
	}
}

// killFollower kills only the `assay follow` that it has started. The loader must then fail by itself.
func (l loader) killFollower() {
	children := readText(fmt.Sprintf("/proc/%d/task/%[1]d/children", l.Process.Pid))
	get(0, syscall.Kill(get(strconv.Atoi(strings.TrimSpace(children))), syscall.SIGKILL))
	if l.Wait() == nil {
		l.t.Error("the loader took a broken feed for a whole one")
	}
}

func TestThePostgreSQLCopyEqualsTheBooksAfterKillsAtAnyPoint(t *testing.T) {
	t.Parallel()
	const rounds, rowsARound, keepers = 6, 2000, 3
	program, db := build(t), newPostgres(t)
	c := keepertest.New(t, keepertest.Options{Keepers: keepers})
	// The loader keeps the first network file, though a keeper is replaced.
	network := filepath.Join(t.TempDir(), "network.json")
	get(0, os.WriteFile(network, []byte(readText(c.Layout.Network())), 0o600))
	load := func(flags ...string) loader {
		l := loader{exec.Command("../examples/postgres/load.py", append([]string{db.url(), "--network", network}, flags...)...), t}
		l.Env, l.Stderr = append(os.Environ(), "PATH="+filepath.Dir(program)), t.Output()
		l.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		get(0, l.Start())
		t.Cleanup(l.end)
		return l
	}
	stored := func() int {
		count, _ := strconv.Atoi(db.query("select count(*) from feed")) // at first there is no table
		return count
	}
	for round := range rounds {
		order := &pb.Order{Id: fmt.Sprint(`pay\out "`+"\u2028", round), Epoch: c.Epoch().GetNumber()}
		for range rowsARound {
			order.Transfers = append(order.Transfers, &pb.Transfer{Host: c.Hosts[rand.N(len(c.Hosts))].Public(), Credit: 1 << 44, Debit: 1 + rand.Uint64N(999)})
		}
		get(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(order)}))
		c.Play()
		before, running, down := stored(), load(), uint64(round/2+1)
		c.Stop(down)
		c.Until("the loader stores more", func() bool { return stored() > before })
		switch round % 3 {
		case 1:
			running.killFollower()
		case 2:
			db.crash()
			db.start()
		}
		running.end()
		t.Logf("round %d left %d items", round, stored())
		c.Start(down)
		c.Leader()
	}
	last := load("--to", fmt.Sprint(rounds+1))
	c.Change(1, keepers+1)
	c.Start(keepers + 1)
	c.Until("the keeper has left", func() bool { return c.Status(1).GetRemoved() && len(c.Status(keepers+1).GetMembers()) == keepers })
	c.Stop(1)
	c.Play()
	defer time.AfterFunc(patience, func() { _ = last.Process.Kill() }).Stop()
	get(0, last.Wait())

	totals := get(c.Client.Books(t.Context(), 0)).GetTotals()
	var accounts []string
	for _, a := range get(c.Client.Accounts(t.Context(), &pb.ListAccountsRequest{All: true})) {
		accounts = append(accounts, fmt.Sprintf("%x|%d", a.GetKey(), protocol.Total(a)))
	}
	for query, want := range map[string]any{
		"select sum(amount) from lines where kind in ('opening', 'credit')": totals.GetCredited(),
		"select -sum(amount) from lines where kind = 'debit'":               totals.GetDebited(),
		"select count(*) from lines where kind = 'debit'":                   rounds * rowsARound,
		"select sum(amount) from lines where kind = 'reward'":               totals.GetRewarded(),
		"select -sum(amount) from lines where kind = 'fee'":                 totals.GetFees(),
		"select item->>'held' from feed order by cursor desc limit 1":       protocol.AllHeld(totals),
		"select count(*) from feed where item->>'type' = 'outcome'":         c.Epoch().GetFirstFact(),
		`select * from accounts order by host collate "C"`:                  strings.Join(accounts, "\n"),
	} {
		if got := db.query(query); got != fmt.Sprint(want) {
			t.Errorf("%s gives %s, and the books have %v", query, got, want)
		}
	}
}

func TestThePostgreSQLCopyHasTrueTotalsFromALaterEpochOn(t *testing.T) {
	t.Parallel()
	program, db := build(t), newPostgres(t)
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	c.Play()
	load := exec.Command("../examples/postgres/load.py", db.url(), "--network", c.Layout.Network(), "--from", "2", "--to", "2")
	load.Env, load.Stderr = append(os.Environ(), "PATH="+filepath.Dir(program)), t.Output()
	get(0, load.Run())
	held := protocol.AllHeld(get(c.Client.Books(t.Context(), 2)).GetTotals())
	if got := db.query("select sum(total) from accounts"); got != fmt.Sprint(held) {
		t.Errorf("the accounts hold %s, and the books have %d", got, held)
	}
}
