package main

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// startKeeperFor runs a network of one keeper in which one key has funds and
// all the weight, and returns the path of its network file.
func startKeeperFor(t *testing.T, key []byte, validationMs int64) string {
	api, apiErr := net.Listen("tcp", "127.0.0.1:0")
	peers, peersErr := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(apiErr, peersErr); err != nil {
		t.Fatal(err)
	}
	params := protocol.DefaultParams()
	params.Cost, params.MinScore, params.WorkMs, params.ValidationMs = 4, 256, 3000, validationMs
	params.Fee, params.PeriodMs = protocol.DefaultFee(params), 100
	dealt, err := setup.Deal(t.TempDir(), setup.Plan{
		Name: "test", Keepers: []setup.Addresses{{API: api.Addr().String(), Peer: peers.Addr().String()}},
		Genesis: func(r *pb.Roster) (*pb.Checkpoint, error) {
			return ledger.Genesis(params, r, []*pb.Account{{Key: key, Weight: 256, Balance: 1 << 30}}, 0)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	data, err := disk.OS(dealt.Layout.Data(1))
	if err != nil {
		t.Fatal(err)
	}
	k, err := keeper.Open(keeper.Config{
		Network: dealt.Network, Genesis: dealt.Genesis, Keys: dealt.Layout.Keys(1), Data: data, KeepOpenings: keeper.DefaultKeepOpenings,
	})
	if err != nil {
		t.Fatal(err)
	}
	stopped := make(chan error)
	go func() { stopped <- k.Run(t.Context(), api, peers) }()
	t.Cleanup(func() {
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
	return dealt.Layout.Network()
}

// initHost returns a new host's folder and public key.
func initHost(t *testing.T) (string, []byte) {
	dir := filepath.Join(t.TempDir(), "host")
	out, err := outputOf(hostCommand(), "init", "--dir", dir)
	key, ok := protocol.ParseKey(strings.TrimSpace(out))
	if err != nil || !ok {
		t.Fatalf("got %q, %v", out, err)
	}
	return dir, key[:]
}

// startHost runs `assay host`, and returns a function that reads its log up to a message.
func startHost(t *testing.T, args ...string) func(message string) map[string]any {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	reader, writer, err := os.Pipe() // its buffer holds the log while the test does something else
	if err != nil {
		t.Fatal(err)
	}
	cmd := hostCommand()
	cmd.SetErr(writer)
	cmd.SetArgs(append(args, "--log-format", "json"))
	stopped := make(chan error, 1)
	go func() { stopped <- errors.Join(cmd.ExecuteContext(ctx), writer.Close()) }()
	t.Cleanup(func() {
		cancel()
		_, err := io.Copy(io.Discard, reader)
		if err := errors.Join(err, <-stopped, reader.Close()); err != nil {
			t.Errorf("the host stopped with %v", err)
		}
	})
	lines := bufio.NewScanner(reader)
	return func(message string) map[string]any {
		t.Helper()
		for lines.Scan() {
			var line map[string]any
			if t.Log(lines.Text()); json.Unmarshal(lines.Bytes(), &line) == nil && line["msg"] == message {
				return line
			}
		}
		t.Fatalf("the host never logged %q: %v", message, lines.Err())
		return nil
	}
}

func TestThreeHostCommandsLeadToAnAcceptedClaim(t *testing.T) {
	testmode.Full(t)
	dir, key := initHost(t)
	flags := []string{"--dir", dir, "--network", startKeeperFor(t, key, 20_000), "--cores", "1", "--max-score", "300"}
	awaitLog := startHost(t, append([]string{"--metrics", "127.0.0.1:0"}, flags...)...)
	url := awaitLog("serving metrics")["url"].(string)
	if line := awaitLog("the claim is accepted"); line["score"] != 300.0 {
		t.Errorf("got %v", line)
	}

	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if page, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(page), "\nassay_host_checks_total 1\n") {
		t.Errorf("the metrics are %s, %v", page, err)
	}
	if _, err := outputOf(hostCommand(), flags...); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("a second host in the folder got %v", err)
	}

	var forecast host.Forecast
	out, err := outputOf(hostCommand(), append([]string{"test", "--json", "--for", "200ms"}, flags...)...)
	if err != nil || json.Unmarshal([]byte(out), &forecast) != nil || forecast.Score != 300 || forecast.Bond != protocol.Bond(protocol.DefaultParams(), 300) {
		t.Errorf("the self-test gave %s, %v", out, err)
	}
	if _, err := outputOf(hostCommand(), append(flags, "test", "--for", "10ms", "--max-score", "10")...); exitCode(err) != exitBadAnswer {
		t.Errorf("a self-test below the minimum score gave %v", err)
	}
}

func TestHostLeavesWhetherOrNotItRunsAndJoinsAgain(t *testing.T) {
	testmode.Full(t)
	dir, key := initHost(t)
	flags := []string{"--dir", dir, "--network", startKeeperFor(t, key, 2000), "--cores", "1", "--max-score", "300"}
	want := func(phrase string, args ...string) {
		t.Helper()
		out, err := outputOf(hostCommand(), append(args, flags...)...)
		if err != nil || !strings.Contains(out, phrase) {
			t.Fatalf("%v printed %q, %v, and not %q", args, out, err, phrase)
		}
	}
	want("is free", "leave")
	want("The key leaves when epoch", "leave", "--now")

	awaitLog := startHost(t, flags...)
	awaitLog("leaving: no new claim is made, and the key is free when this epoch settles")
	want("claims again", "join")
	awaitLog("opened the claim")
	want("is free", "leave")
	if receipts, err := filepath.Glob(filepath.Join(dir, "receipts", "*", "epoch-*.jsonl")); len(receipts) == 0 {
		t.Errorf("the host kept no receipts: %v", err)
	}
}

func TestHostKeyIsPrivateAndNeverReplaced(t *testing.T) {
	dir, key := initHost(t)
	path := filepath.Join(dir, "host.key")
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the key file is %v, %v", info, err)
	}
	if again, err := outputOf(hostCommand(), "init", "--dir", dir); err != nil || again != hex.EncodeToString(key)+"\n" {
		t.Errorf("a second init gave %q, %v", again, err)
	}
	if err := os.Chmod(path, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := outputOf(hostCommand(), "--dir", dir); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("a key that others can read gave %v", err)
	}
	if _, err := outputOf(hostCommand(), "--dir", t.TempDir()); err == nil || !strings.Contains(err.Error(), "assay host init") {
		t.Errorf("a missing key gave %v", err)
	}
}

func TestUnavailableNetworkHasItsOwnExitCode(t *testing.T) {
	if code := exitCode(pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no quorum")); code != exitUnavailable {
		t.Errorf("an unavailable network exits with %d", code)
	}
	if code := exitCode(pb.Refuse(pb.Reason_REASON_NOT_FOUND, "no such host")); code != exitBadInput {
		t.Errorf("a refusal exits with %d", code)
	}
}

func TestAHostsSelfTestGoesByTheSettingsThatAreOrdered(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Seal(c.Hosts...)
	expectOn(t, c, paramsCommand(), 0, "", "--bond-fixed", "54321", "--bond-per-unit", "0", "--force")
	dir, _ := initHost(t)
	// Whether this machine keeps up decides the exit code, and is no matter here.
	out, err := outputOf(hostCommand(), "test", "--json", "--for", "10ms", "--dir", dir, "--network", c.Layout.Network())
	var forecast host.Forecast
	if json.NewDecoder(strings.NewReader(out)).Decode(&forecast) != nil || forecast.Bond != 54321 {
		t.Errorf("the self-test gave %s, %v", out, err)
	}
}

func TestAHostsSelfTestConvertsItsWeightToAnOrderedCost(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	cost := c.RunTo(2, pb.Phase_PHASE_WORK).GetParams().GetCost()
	now, err := c.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: "host-0"})
	noError(t, err)
	weight := now.GetAccount().GetWeight()
	expectOn(t, c, paramsCommand(), 0, "", "--cost", fmt.Sprint(4*cost), "--force")
	// At four times the cost, this score is twice the weight. A machine that stalls while it is timed seems too slow for it.
	var forecast host.Forecast
	dir := folderOf(t, c.Hosts[0])
	c.Until("the machine is timed at its full score", func() bool {
		out, _ := outputOf(hostCommand(), "test", "--json", "--for", "10ms", "--max-score", fmt.Sprint(weight/2), "--dir", dir, "--network", c.Layout.Network())
		noError(t, json.NewDecoder(strings.NewReader(out)).Decode(&forecast))
		return forecast.Score == weight/2
	})
	if forecast.FirstReward >= forecast.Reward {
		t.Errorf("a weight of %d at a quarter of the cost is taken for a full one: %+v", weight, forecast)
	}
}
