//go:build external

package examples_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	goHosts = 3
	// score is odd, so that the tree is not a full one.
	score  = 4*keepertest.Score + 3
	credit = 1_000_000
)

// market is a network with Go hosts, in which the example programs take part.
type market struct {
	*keepertest.Cluster
	t    *testing.T
	busy busyKeepers
	// assay is the program, dir the example host's folder, and key its key in hex.
	assay, dir, key string
}

func TestTheFactsExampleEndsWhenItsOutputFails(t *testing.T) {
	m := newMarket(t)
	m.RunTo(2, pb.Phase_PHASE_WORK)
	reader, writer, err := os.Pipe()
	get(0, errors.Join(err, reader.Close()))
	defer writer.Close()
	facts, said := m.example("facts"), new(strings.Builder)
	facts.Stdout, facts.Stderr = writer, said
	get(0, facts.Start())
	defer time.AfterFunc(time.Minute, func() { _ = facts.Process.Kill() }).Stop() // it only turns a hang into a failure
	if err := facts.Wait(); facts.ProcessState.ExitCode() != 1 || !strings.Contains(said.String(), "EPIPE") {
		t.Errorf("it ended with %v, and said %.300q", err, said)
	}
}

func TestTheExamplesTakePartWhileKeepersAreReplaced(t *testing.T) {
	m := newMarket(t)
	m.creditOnce()
	facts := m.start(m.example("facts", "--last-epoch", "1"))
	laterFacts := m.start(m.example("facts", "--last-epoch", "3"))
	example := m.start(m.example("host", "--dir", m.dir, "--max-score", fmt.Sprint(score), "--last-epoch", "2"))

	m.awaitClaims(1, goHosts+1)
	m.replace(1, 4)
	m.RunTo(1, pb.Phase_PHASE_VALIDATION)
	m.awaitVotes(goHosts + 1)

	m.RunTo(2, pb.Phase_PHASE_WORK)
	m.checkFacts(facts())
	m.replaceOperatorKey()
	m.replace(2, 5)
	m.playWithCheats()

	// No keeper of the network file is left, so the host has to have followed the rosters.
	m.RunTo(3, pb.Phase_PHASE_WORK)
	m.Stop(3)
	m.awaitClaims(3, goHosts)
	e := m.RunTo(3, pb.Phase_PHASE_VALIDATION)
	m.Until("all claims are opened", func() bool { return m.Epoch().GetCounts().GetOpened() == goHosts })
	m.Vote(e, m.Hosts[goHosts]) // its late claim has given it weight
	m.awaitVotes(goHosts)
	m.Until("the example has said goodbye", func() bool {
		watch := &pb.WatchRequest{Host: m.account().GetKey(), Rules: protocol.HostRules}
		return get(m.Client.Watch(t.Context(), watch)).GetStanding().GetLeaving()
	})
	m.RunTo(4, pb.Phase_PHASE_WORK)
	laterFacts()
	want := fmt.Sprintln("left with a balance of", m.checkPay())
	if output := example(); !strings.HasSuffix(output, want) {
		t.Errorf("the host printed %q, want it to end with %q", output, want)
	}
	m.Start(3)
	m.auditReceipts()
}

func TestTheExampleHostRunsAModule(t *testing.T) {
	m := newMarket(t)
	m.UseModule(get(os.ReadFile("matmul/matmul.wasm")))
	m.run(m.example("credit", "--operator-key", m.Layout.OperatorKey(), "--id", "first", m.key, fmt.Sprint(credit)))
	cmd := m.example("host", "--dir", m.dir, "--max-score", fmt.Sprint(score))
	get(0, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	// A newcomer's weight grows from the second epoch of a puzzle, and brings duties in the third.
	for epoch := uint64(1); epoch <= 3; epoch++ {
		m.awaitClaims(epoch, goHosts+1)
		m.RunTo(epoch, pb.Phase_PHASE_VALIDATION)
		m.awaitVotes(goHosts + 1)
		m.RunTo(epoch+1, pb.Phase_PHASE_WORK)
	}
	if p := m.record(3, m.key).GetPayout(); p.GetReward() == 0 || p.GetSlotsOwed() == 0 || p.GetSlotsDone() != p.GetSlotsOwed() {
		t.Errorf("the example should be paid for its claim and all its votes: %v", p)
	}
}

func TestTheExampleHostIsPaidFromAPoolInASmallClass(t *testing.T) {
	m := newMarket(t)
	params := m.Epoch().GetParams()
	params.RewardPool, params.SmallBelow = 1_000_000, 100
	get(m.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: m.Operator.Order(&pb.Order{Id: "pool", Epoch: 1, Params: params})}))
	m.run(m.example("credit", "--operator-key", m.Layout.OperatorKey(), "--id", "first", m.key, fmt.Sprint(credit)))
	cmd := m.example("host", "--dir", m.dir, "--max-score", fmt.Sprint(score))
	get(0, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	for epoch := uint64(1); epoch <= 3; epoch++ {
		m.awaitClaims(epoch, goHosts+1)
		m.RunTo(epoch, pb.Phase_PHASE_VALIDATION)
		m.Until("all have opened", func() bool { e := m.Epoch(); return e.GetNumber() > epoch || e.GetCounts().GetOpened() == goHosts+1 })
		m.RunTo(epoch+1, pb.Phase_PHASE_WORK)
	}
	if p := m.record(3, m.key).GetPayout(); p.GetReward() == 0 {
		t.Errorf("the example should be paid: %v", p)
	}
}

func TestTheExampleHostClaimsAgainAfterAnUnfundedRefusal(t *testing.T) {
	m := newMarket(t)
	m.run(m.example("credit", "--operator-key", m.Layout.OperatorKey(), "--id", "first", m.key, fmt.Sprint(credit)))
	m.busy.unfunded.Store(score)
	m.start(m.example("host", "--dir", m.dir, "--max-score", fmt.Sprint(score)))
	m.Until("its whole score is refused", func() bool { return m.busy.unfunded.Load() == 0 })
	m.Until("it has claimed that again", func() bool {
		watch := &pb.WatchRequest{Host: m.account().GetKey(), Rules: protocol.HostRules}
		return get(m.Client.Watch(t.Context(), watch)).GetStanding().GetScore() == score
	})
}

func TestByDefaultTheExampleHostWorksAsFarAsItsFundsGo(t *testing.T) {
	const affordable = 250_003
	m := newMarket(t)
	stake := protocol.Stake(m.Epoch().GetParams(), affordable)
	m.run(m.example("credit", "--operator-key", m.Layout.OperatorKey(), "--id", "first", m.key, fmt.Sprint(stake)))
	m.start(m.example("host", "--dir", m.dir))
	m.Until("all of its funds are staked", func() bool {
		return m.account().GetStaked() == stake && m.Epoch().GetCounts().GetClaims() == goHosts+1
	})
	m.RunTo(1, pb.Phase_PHASE_VALIDATION)
	m.awaitVotes(goHosts + 1)
	if c := m.record(1, m.key).GetClaim(); c.GetScore() < affordable || c.GetVerdict().GetOutcome() != pb.Outcome_OUTCOME_PASSED {
		t.Errorf("its claim has the score %d, and the verdict %v", c.GetScore(), c.GetVerdict())
	}
}

var buildExamples = sync.OnceValues(func() ([]byte, error) {
	if output, err := exec.Command("../verifier/node_modules/.bin/tsc", "-p", ".").CombinedOutput(); err != nil {
		return output, err
	}
	return exec.Command("../verifier/node_modules/.bin/prettier", "--check", ".").CombinedOutput()
})

func newMarket(t *testing.T) *market {
	t.Parallel()
	m := &market{t: t, assay: get(buildtest.Program(t.TempDir())), dir: t.TempDir()}
	if output, err := buildExamples(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	m.key = strings.TrimSpace(m.run(exec.Command(m.assay, "host", "init", "--dir", m.dir)))
	m.busy.hostKey = get(keys.Load(filepath.Join(m.dir, "host.key")))
	m.Cluster = keepertest.New(t, keepertest.Options{Keepers: 3, Hosts: goHosts, Newcomers: 3, Measured: true, Configure: m.busy.configure})

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, h := range m.Hosts[:goHosts] {
		api := get(client.New(m.Network, client.Options{}))
		goHost := host.New(host.Config{
			Network: h.Network, Seals: host.NewSeals(m.Network), Key: h.Key, API: api,
			Plan: func(uint64) host.Plan { return host.Plan{Target: keepertest.Score} },
		})
		running.Go(func() {
			defer api.Close()
			get(0, goHost.Run(t.Context()))
		})
	}
	return m
}

func (m *market) example(name string, args ...string) *exec.Cmd {
	program := []string{"../verifier/dist/examples/" + name + ".js", "--network", m.Layout.Network()}
	return exec.CommandContext(m.t.Context(), "node", append(program, args...)...)
}

// start returns a function that waits for the command to succeed, and gives its standard output.
func (m *market) start(cmd *exec.Cmd) (wait func() string) {
	var output strings.Builder
	cmd.Stdout, cmd.Stderr = &output, m.t.Output()
	get(0, cmd.Start())
	ended := sync.OnceValue(cmd.Wait)
	m.t.Cleanup(func() { _ = ended() })
	return func() string {
		if err := ended(); err != nil {
			m.t.Fatalf("%v: %v\n%s", cmd, err, &output)
		}
		return output.String()
	}
}

func (m *market) run(cmd *exec.Cmd) string { return m.start(cmd)() }

func (m *market) account() *pb.Account {
	return get(m.Client.GetAccount(m.t.Context(), &pb.GetAccountRequest{Host: m.key})).GetAccount()
}

func (m *market) record(epoch uint64, name string) *pb.HostRecord {
	return get(m.Client.GetHost(m.t.Context(), &pb.GetHostRequest{Epoch: epoch, Host: name})).GetHost()
}

// creditOnce sends one credit several times at once, and then others that must fail.
func (m *market) creditOnce() {
	tool := func(keyFile, id, amount string) *exec.Cmd {
		return m.example("credit", "--operator-key", keyFile, "--id", id, m.key, amount)
	}
	operator := m.Layout.OperatorKey()
	var waits []func() string
	for range 3 {
		waits = append(waits, m.start(tool(operator, "invoice-1", fmt.Sprint(credit))))
	}
	outputs := []string{waits[0](), waits[1](), waits[2]()}
	slices.Sort(outputs)
	if !slices.Equal(outputs, []string{"already credited\n", "already credited\n", "credited\n"}) {
		m.t.Errorf("the same credit three times printed %q", outputs)
	}

	damaged := filepath.Join(m.t.TempDir(), "operator.key")
	text := strings.Replace(string(get(os.ReadFile(operator))), "Public key: ", "Public key: 0", 1)
	get(0, os.WriteFile(damaged, []byte(text), 0o600))
	for want, cmd := range map[string]*exec.Cmd{
		"CONFLICT":       tool(operator, "invoice-1", "1"),
		"WRONG_KEY":      tool(filepath.Join(m.dir, "host.key"), "invoice-2", "1"),
		"is damaged":     tool(damaged, "invoice-2", "1"),
		"decimal digits": tool(operator, "invoice-2", "0x10"),
	} {
		if output, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(output), want) {
			m.t.Errorf("%v gave %v and %q, want %q", cmd, err, output, want)
		}
	}
	if balance := m.account().GetBalance(); balance != credit {
		m.t.Fatalf("the balance is %d, want %d", balance, credit)
	}
}

// replace puts a new keeper in the place of one that is then stopped.
func (m *market) replace(leave, join uint64) {
	m.Change(leave, join)
	m.Start(join)
	m.Until("the new keeper votes in place of the old one", func() bool {
		// The client learns the roster from keeper 3, which stays.
		members := m.Status(3).GetMembers()
		return slices.Contains(members, join) && !slices.Contains(members, leave) && m.Status(join).GetHoldsShare()
	})
	m.Stop(leave)
}

func TestTheCreditExampleWorksWithAGrantedKey(t *testing.T) {
	m := newMarket(t)
	file := filepath.Join(t.TempDir(), "deposits.key")
	terms := &pb.Grant{Rights: []pb.Right{pb.Right_RIGHT_DEPOSIT}, Limit: credit}
	get(0, m.AsOperator().Grant(t.Context(), terms, signing.AtHand(get(keys.Generate(file)))))
	m.run(m.example("credit", "--operator-key", file, "--id", "invoice-1", m.key, fmt.Sprint(credit)))
	if balance := m.account().GetBalance(); balance != credit {
		t.Errorf("the balance is %d, want %d", balance, credit)
	}
}

// replaceOperatorKey puts a new key in force, and repeats the first credit with it.
func (m *market) replaceOperatorKey() {
	file := filepath.Join(m.t.TempDir(), "operator.key")
	next := setup.OperatorSigner(get(keys.Generate(file)), m.Network, nil)
	m.Operator = get(m.AsOperator().HandOver(m.t.Context(), signing.AtHand(next.Key))).Signer
	repeat := m.example("credit", "--operator-key", file, "--id", "invoice-1", m.key, fmt.Sprint(credit))
	if output := m.run(repeat); output != "already credited\n" {
		m.t.Errorf("the first credit, repeated with the new key, printed %q", output)
	}
}

// awaitClaims waits for a number of claims in the open epoch, and for the example's whole score if it is to claim.
func (m *market) awaitClaims(epoch uint64, claims uint32) {
	const lastEpoch = 2
	m.Until(fmt.Sprint("all have claimed in epoch ", epoch), func() bool {
		e := m.Epoch()
		staked := epoch > lastEpoch || m.account().GetStaked() == protocol.Stake(e.GetParams(), score)
		return e.GetCounts().GetClaims() == claims && staked
	})
}

// awaitVotes waits until a number of claims have a verdict and the votes of all their slots.
func (m *market) awaitVotes(claims uint32) {
	m.Until("every slot has voted", func() bool {
		counts := m.Epoch().GetCounts()
		return counts.GetPassed()+counts.GetFailed() == claims && counts.GetSlotsVoted() == counts.GetSlots()
	})
}

// playWithCheats plays epoch 2 with two false claims, and a true one that needs a second committee.
func (m *market) playWithCheats() {
	e, late := m.Epoch(), m.Hosts[goHosts]
	cheats := m.Hosts[goHosts+1:]
	var openings []func(*pb.Seal)
	for _, h := range cheats {
		openings = append(openings, m.claimFalsely(e, h))
	}
	get(m.Client.PostClaim(m.t.Context(), late.Claim(e)))
	m.awaitClaims(2, goHosts+4)
	e = m.RunTo(2, pb.Phase_PHASE_VALIDATION)
	for _, open := range openings {
		open(e.GetSeal())
	}
	m.awaitVotes(goHosts + 3)
	for _, h := range cheats {
		claim := m.record(2, h.Name).GetClaim()
		if _, invalid := protocol.CountSlots(claim.GetFirstVotes()); invalid != committee.Slots || !claim.GetRuledFalse() {
			m.t.Errorf("a false claim has the record %v", claim)
		}
	}

	m.RunPast(e.GetMidpoint())
	lateClaim := func() *pb.ClaimRecord { return m.record(2, late.Name).GetClaim() }
	m.busy.claim.Store(&pb.Fact{Epoch: 2, Claim: lateClaim().GetIndex()})
	m.Open(e, late)
	m.RunPast(lateClaim().GetOpenedAt())
	m.Until("a whole second committee upholds the late claim", func() bool {
		valid, _ := protocol.CountSlots(lateClaim().GetSecondVotes())
		return valid == committee.SecondSlots && lateClaim().GetResolution().GetBasis() == pb.Basis_BASIS_SECOND_COMMITTEE
	})
}

// claimFalsely claims work with every output wrong, and returns a function that opens it.
func (m *market) claimFalsely(e *pb.Epoch, h *keepertest.Host) func(*pb.Seal) {
	ctx := m.t.Context()
	outputs := make([]byte, keepertest.Score*puzzle.OutputSize)
	tree := protocol.Layout(e).NewTree(puzzle.NewSalt(h.Network, e.GetNumber(), h.Public()), outputs)
	claim := &pb.Claim{Epoch: e.GetNumber(), Challenge: e.GetChallenge(), Score: tree.Score(), Root: tree.Root()}
	get(m.Client.PostClaim(ctx, &pb.PostClaimRequest{Claim: h.Signer.Claim(claim)}))
	return func(seal *pb.Seal) {
		opening := &pb.Opening{Epoch: e.GetNumber(), SealId: seal.GetId(), Score: tree.Score(), Root: tree.Root()}
		opening.Outputs, opening.Proof = tree.Open(puzzle.Pick(seal.GetId(), h.Public(), tree.Score()))
		get(m.Client.PostOpening(ctx, &pb.PostOpeningRequest{Opening: h.Signer.Opening(opening)}))
	}
}

// checkFacts wants the facts of epoch 1, each once and in order.
func (m *market) checkFacts(output string) {
	var outcomes []pb.Outcome
	for line := range strings.Lines(output) {
		fact := new(pb.Fact)
		get(0, protojson.Unmarshal([]byte(line), fact))
		if fact.GetSeq() != uint64(len(outcomes)) {
			m.t.Errorf("line %d is %v", len(outcomes), fact)
		}
		outcomes = append(outcomes, fact.GetOutcome())
	}
	// A claim has an acceptance only if keepers were quicker than its committee.
	outcomes = slices.DeleteFunc(outcomes, func(o pb.Outcome) bool { return o == pb.Outcome_OUTCOME_ACCEPTED })
	want := append(slices.Repeat([]pb.Outcome{pb.Outcome_OUTCOME_PASSED}, goHosts+1), pb.Outcome_OUTCOME_SETTLED)
	if !slices.Equal(outcomes, want) {
		m.t.Errorf("the stream has %v, want %v", outcomes, want)
	}
}

// checkPay wants two claims passed and paid, every duty done and no bond left. It returns the balance.
func (m *market) checkPay() uint64 {
	want := uint64(credit)
	for epoch := uint64(1); epoch <= 3; epoch++ {
		record := m.record(epoch, m.key)
		payout := record.GetPayout()
		passed := record.GetClaim().GetVerdict().GetOutcome() == pb.Outcome_OUTCOME_PASSED
		served := payout.GetSlotsOwed() > 0 && payout.GetSlotsDone() == payout.GetSlotsOwed()
		last := epoch == 3
		paid := payout.GetEarned() == score*m.Epoch().GetParams().GetRewardPerUnit()
		if passed == last || paid == last || served != (epoch > 1) || payout.GetLeft() != last || len(record.GetRefusedVotes()) > 0 {
			m.t.Errorf("epoch %d has the record %v", epoch, record)
		}
		want += payout.GetReward() - payout.GetFee()
	}
	if a := m.account(); a.GetBalance() != want || a.GetBond()+a.GetWeight() > 0 {
		m.t.Errorf("the account is %v, want only a balance of %d", a, want)
	}
	return want
}

func (m *market) auditReceipts() {
	export, network := filepath.Join(m.t.TempDir(), "epoch-3"), m.Layout.Network()
	receipts := filepath.Join(m.dir, "receipts", fmt.Sprintf("%.8x", m.Operator.Network), "epoch-3.jsonl")
	m.run(exec.Command(m.assay, "export", "--network", network, "--epoch", "3", "--out", export))
	m.t.Log(m.run(exec.Command(m.assay, "audit", export, "--network", network, "--receipt", receipts)))
}
