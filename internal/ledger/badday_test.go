package ledger_test

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"hash"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/headroom"
	"kestrelgrid.example/assay/internal/support/parallel"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

var (
	badDayHosts = flag.Int("bad-day-hosts", 100_000, "the size of BenchmarkBadDay's epoch")
	badDayLog   = flag.String("bad-day-log", "", "a file that keeps BenchmarkBadDay's log, which takes minutes to make, for later runs and other builds")
)

// BenchmarkBadDay does one keeper's part in an epoch in which a quarter of the weight is silent, so that every claim gets its second committee.
// It reports µs a claim for each stage, and logs a digest of all answers and of the record, on which any two builds must agree.
func BenchmarkBadDay(b *testing.B) {
	headroom.UseHugePages()
	path := *badDayLog
	if path == "" {
		path = b.TempDir() + "/log"
	}
	if _, err := os.Stat(path); err != nil {
		writeBadDay(b, path, *badDayHosts)
	}
	for b.Loop() {
		const garbage, bytesAClaim = 128 << 20, 3500
		headroom.Reserve(garbage)
		headroom.Prepare(garbage+bytesAClaim**badDayHosts, time.Now().Add(time.Minute))
		day := replayBadDay(b, path)
		for stage, spent := range day.spent {
			b.ReportMetric(float64(spent.Microseconds())/float64(day.claims), stage+"-µs")
		}
		b.ReportMetric(0, "ns/op")
		b.Logf("%d second votes, digest %x", day.secondVotes, day.digest.Sum(nil))
	}
}

// The digest is that of a91df75c, which counted and settled one vote at a time.
func TestABadDayEndsAsItAlwaysHas(t *testing.T) {
	testmode.Full(t)
	ledgertest.Since(t, protocol.Version7)
	path := t.TempDir() + "/log"
	writeBadDay(t, path, 400)
	equal(t, "the digest", fmt.Sprintf("%x", replayBadDay(t, path).digest.Sum(nil)), "6c64523166216055f78fc70522ae2f96ac0d419a7d0f002ccf8239a9fb00cc56")
}

// commandsAnEntry is about what busy keepers put in one.
const commandsAnEntry = 150

// badDay is what a replay has found.
type badDay struct {
	spent       map[string]time.Duration
	digest      hash.Hash
	claims      int
	secondVotes uint64
}

func (d *badDay) time(stage string, work func()) {
	began := time.Now()
	work()
	d.spent[stage] += time.Since(began)
}

func (d *badDay) note(m proto.Message) {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(m) // it is valid
	d.digest.Write(encoded)
}

func (d *badDay) noteResults(results []ledger.Result) {
	for _, r := range results {
		d.digest.Write(fmt.Append(nil, r.Err, r.Changes))
		d.note(r.Receipt)
	}
}

func (d *badDay) noteRecord(settled *ledger.View) {
	d.note(settled.Summary())
	d.note(settled.After())
	for position := range settled.Hosts() {
		d.note(settled.Host(position))
	}
	for lines := range settled.Booked() {
		for _, line := range lines {
			d.note(line)
		}
	}
	for _, logged := range settled.LoggedBallots() {
		d.note(logged)
	}
}

func replayBadDay(tb testing.TB, path string) *badDay {
	must := func(err error) { accept(tb, ledger.Result{Err: err}) }
	file, err := os.Open(path)
	must(err)
	defer func() { must(file.Close()) }()
	in, options := bufio.NewReader(file), protodelim.UnmarshalOptions{MaxSize: -1}
	network, genesis := new(pb.Network), new(pb.Checkpoint)
	must(errors.Join(options.UnmarshalFrom(in, network), options.UnmarshalFrom(in, genesis)))
	l, err := ledger.New(network, genesis, ledgertest.Combine)
	must(err)
	day := &badDay{spent: map[string]time.Duration{}, digest: sha256.New(), claims: len(genesis.GetAccounts())}
	for {
		entry := new(pb.Entry)
		if err := options.UnmarshalFrom(in, entry); errors.Is(err, io.EOF) {
			return day
		}
		must(day.take(l, entry))
	}
}

// take previews an entry's ballots if it is the first keeper's, applies it, and foresees the reach of the second committees that it calls.
func (d *badDay) take(l *ledger.Ledger, entry *pb.Entry) (err error) {
	view, commands, stage := l.View(), entry.GetBatch().GetCommands(), "first"
	switch {
	case view.Phase() < pb.Phase_PHASE_VALIDATION:
		stage = "seal"
	case view.Summary().GetCounts().GetCalled() > 0:
		stage, d.secondVotes = "second", view.SecondVotes()
	}
	for _, cmd := range commands {
		if cmd.GetBallot() != nil && entry.GetBatch().GetKeeper() == 1 {
			var result ledger.Result
			d.time(stage+"-preview", func() { result = view.PreviewAt(1, cmd) })
			d.noteResults([]ledger.Result{result})
		}
	}
	var read *ledger.Reading
	d.time(stage+"-read", func() { read = view.ReadUnchecked(entry) })
	began := time.Now()
	applied, err := l.ApplyRead(read)
	if applied.Settled != nil {
		d.spent["settlement"] += time.Since(began)
		d.noteRecord(applied.Settled.(*ledger.View))
		return err
	}
	d.spent[stage+"-apply"] += time.Since(began)
	d.noteResults(applied.Results)
	if l.View().Summary().GetCounts().GetCalled() > view.Summary().GetCounts().GetCalled() {
		var reaches []byte
		d.time("reach", func() {
			for _, claim := range commands[0].GetCall().GetClaims() {
				reaches = l.View().SecondReach(claim).Append(reaches)
			}
		})
		d.digest.Write(reaches)
	}
	return err
}

// writeBadDay writes the network, the genesis and the log. A few hosts are fakes, back fakes, guess, repeat themselves, or are late.
func writeBadDay(tb testing.TB, path string, hosts int) {
	const keepers, rare = 4, 200
	must := func(err error) { accept(tb, ledger.Result{Err: err}) }
	file, err := os.Create(path)
	must(err)
	out := bufio.NewWriter(file)
	write := func(m proto.Message) {
		_, err := protodelim.MarshalTo(out, m)
		must(err)
	}
	random, weights := rand.New(rand.NewPCG(1, 1)), make([]uint64, hosts)
	for i := range weights {
		weights[i] = 1 + uint64(1000*math.Exp(1.5*random.NormFloat64()))
	}
	n := ledgertest.New(tb, ledgertest.Config{Weights: weights, Keepers: keepers, Rules: min(ledgertest.Rules(), protocol.Version7)})
	n.Stalled, n.Unsigned = true, true
	write(n.Network)
	write(n.Genesis)
	n.OnEntry = func(entry *pb.Entry) { write(entry) }
	n.Start(n.Network.GetName())
	log := func(parts ...[]*pb.Command) {
		all := slices.Concat(parts...)
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		for commands := range slices.Chunk(all, commandsAnEntry) {
			n.LogAs(1+random.Uint64N(keepers), commands...)
		}
	}
	each := func(commandsOf func(i int, h *ledgertest.Host) []*pb.Command) []*pb.Command {
		byHost := make([][]*pb.Command, hosts)
		parallel.Runs(hosts, 1, func(i, _ int) { byHost[i] = commandsOf(i, n.Hosts[i]) })
		return slices.Concat(byHost...)
	}
	log(each(func(i int, h *ledgertest.Host) []*pb.Command {
		done := uint64(256)
		if i%rare == 1 {
			done = 250
		}
		return []*pb.Command{h.ClaimCommand(h.Work(256, done))}
	}))
	n.Seal()
	for claim := range uint32(hosts) {
		n.Right(claim) // from now on any goroutine may ask
	}
	ballots := func(round uint32, late bool) []*pb.Command {
		return each(func(i int, h *ledgertest.Host) (commands []*pb.Command) {
			voter, copies := ledgertest.Voter(n.Honest), 1
			switch {
			case i%4 == 0, late != (i%rare == 2):
				return nil
			case i%rare == 3:
				voter = ledgertest.Guessing
			case i%rare == 5 && round == protocol.SecondRound:
				voter = n.Colluding
			case i%rare == 6:
				copies = 2
			}
			for votes := range slices.Chunk(h.Votes(round, voter), protocol.MaxVotes) {
				commands = append(commands, h.BallotCommand(h.BallotOf(round, votes...)))
			}
			return slices.Repeat(commands, copies)
		})
	}
	log(each(func(i int, h *ledgertest.Host) []*pb.Command {
		if i%rare == 7 {
			return nil
		}
		return []*pb.Command{h.OpeningCommand()}
	}))
	log(ballots(protocol.FirstRound, false))
	ruleOnce(n, vote.Spot())
	claims := make([]uint32, hosts)
	for i := range claims {
		claims[i] = uint32(i)
	}
	n.Call(claims...)
	lateBallots := ballots(protocol.FirstRound, true)
	log(ballots(protocol.SecondRound, false))
	ruleOnce(n, vote.All())
	n.Rule()
	n.RunTo(n.Open().Summary().GetDeadline() + 1)
	log(lateBallots)
	n.Settle()
	must(errors.Join(out.Flush(), file.Close()))
}

// ruleOnce has each keeper rule on those of some samples that are wanted of it, in entries of the usual size.
func ruleOnce(n *ledgertest.Net, samples vote.Samples) {
	claims, keepers := len(n.Hosts), n.Open().Roster().GetKeepers()
	for first := 0; first < claims; first += commandsAnEntry {
		for place, k := range keepers {
			var commands []*pb.Command
			for claim := uint32(first); int(claim) < min(first+commandsAnEntry, claims); claim++ {
				if own := n.Open().Cover(claim, k.GetId()).Wanted.Within(samples).Within(vote.Stripe(claim, place, len(keepers))); !own.Empty() {
					commands = append(commands, n.Ruling(claim, k.GetId(), own))
				}
			}
			n.LogAs(k.GetId(), commands...)
		}
	}
}
