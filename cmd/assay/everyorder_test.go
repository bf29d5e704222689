package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

// An orderKind is a command that signs one message. Words in capitals stand for a shop's files and keys.
type orderKind struct {
	// The command is refused until unlock has run, if that is set. Later overtakes it.
	before, unlock, command, later string
	// instruction is what a host's command signs.
	instruction *pb.Instruction
	// network starts one that suits the command, if a lone keeper does not.
	network func(*testing.T) *keepertest.Cluster
}

var orderKinds = []orderKind{
	{command: "credit --id x golf 5", later: "debit --id y golf 5 --deposit"},
	{command: "credit --id x golf 5 --earnings --force", later: "debit --id y golf 5 --earnings"},
	{command: "debit --id x golf 150000 --deposit", unlock: "credit --id u golf 900000", later: "credit --id y golf 5"},
	{command: "debit --id x --csv ROWS", later: "credit --id y golf 5"},
	{command: "lease --id x host-0 --epochs 9", later: "lease --id y host-0 --epochs 2"},
	{command: "ban golf --reason fraud --until 2100-01-01", later: "unban golf"},
	{command: "ban acme --reason fraud", later: "ban acme --reason sanctions"},
	{command: "unban golf", before: "ban golf --reason fraud", later: "ban golf --reason again"},
	{command: "params --fee 9 --at-once", later: "params --fee 8 --at-once"},
	{command: "class add gpu", later: "class retire gpu"},
	{command: "class retire gpu", before: "class add gpu", later: "class add gpu"},
	{command: "hold", later: "release"},
	{command: "release", before: "hold", later: "hold"},
	{command: "payouts delay 1h", later: "payouts delay 2h"},
	{command: "payouts freeze golf", before: "payouts delay 1h", later: "payouts thaw golf"},
	{command: "payouts thaw golf", before: "payouts delay 1h; payouts freeze golf", later: "payouts freeze golf"},
	{command: "keys grant PUBLIC --may hold", later: "keys revoke PUBLIC"},
	{command: "keys revoke PUBLIC", before: "keys grant PUBLIC --may hold", later: "keys grant PUBLIC --may hold"},
	{command: "keys payments PUBLIC", later: "keys revoke PUBLIC"},
	{command: "keys revoke-payments", before: "keys grant PUBLIC --may debit --limit 5", later: "keys payments PUBLIC"},
	{command: "keys recovery PUBLIC", later: "keys recovery none --countersign SECRET"},
	{command: "owner revoke TOKENKEY", before: "owner token TOKEN 2 5", later: "owner fund m1 7"},
	{command: "owner add CONSENT 150000 --name m2", unlock: "credit --id u acme 900000", later: "owner fund m2 7"},
	{command: "owner fund m1 150000", unlock: "credit --id u acme 900000", later: "owner fund m1 7"},
	{command: "owner replace m1 NEWKEY", later: "owner fund m1 7"},
	{command: "owner apply CHANGES", later: "owner fund m1 7"},
	{command: "owner address home", before: "payouts rekey", unlock: "payouts delay 1h", later: "owner address away"},
	{command: "owner withdraw 5", before: "payouts delay 1h", later: "owner withdraw 0"},
	{command: "owner recovery PUBLIC", later: "owner recovery none --countersign SECRET"},
	{command: "host address home", before: "payouts delay 1h", later: "host address --cancel", instruction: &pb.Instruction{Address: new("home")}},
	{command: "host withdraw 5", before: "payouts delay 1h", later: "host withdraw 0", instruction: &pb.Instruction{Withdrawal: new(uint64(5))}},
	{command: "host close", before: "payouts delay 1h", later: "credit --id y golf 5", instruction: &pb.Instruction{Close: true}},
	{command: "host join --token TOKEN --name m2 --dir FRESH", before: "owner token TOKEN 2 150000", unlock: "credit --id u acme 900000", later: "owner fund m2 7"},
	{command: "class add gpu --puzzle MODULE --cost 1 --min-score 256", later: "class retire gpu"},
}

// steeringKinds govern one network's keepers, and so do not pass to one that is founded from its backup.
var steeringKinds = []orderKind{
	{command: "upgrade activate --epoch 9", later: "upgrade cancel", network: underRules5},
	// Nothing overtakes a cancellation, or one keeper could force an upgrade by dating it early.
	{command: "upgrade cancel", before: "upgrade activate --epoch 9", network: underRules5},
	{command: "backups close", later: "backups open"},
	{command: "backups open", before: "backups close", later: "backups close"},
	{command: "backups forget --force BACKUP", later: "backups add BACKUP", network: withBackup},
	{command: "backups add", before: "backups forget --force BACKUP; " + awaitFeeding, later: "backups forget --force BACKUP", network: withBackup},
	{command: "reset-peak", later: "reset-peak"},
	// A list that another keeps out is refused in TestAListThatWasRefusedIsNeverLoaded.
	{command: "go-live --hosts OLD --force", later: "go-live --cancel", network: inShadow},
	{command: "go-live --cancel", before: "go-live --hosts OTHER --force", later: "go-live --hosts OLD --force", network: inShadow},
	{command: "keepers remove 3", later: "status --wait 2m; keepers remove 2; status --wait 2m", network: withThreeKeepers},
	{command: "keys replace --with SECRET", later: "keys replace --with STRANGER --operator-key SECRET"},
	{command: "keepers add INVITATION", later: "status --wait 2m; keepers remove 4; status --wait 2m", network: withThreeKeepers},
	{command: "keepers replace 3 INVITATION", later: "status --wait 2m; keepers remove 4; status --wait 2m", network: withThreeKeepers},
}

// otherFields are those that no kind has to set: they go with any message, or their commands take several steps and have tests of their own.
var otherFields = strings.Fields(`Order.signature Order.signer Order.prepared Order.list_hash Order.leave_out Order.already_paid Order.replaces_params
	Order.recall OwnerOrder.signer Instruction.follows`)

// awaitFeeding is a step that waits until a keeper has said that it feeds its backup.
const awaitFeeding = "await feeding"

func withThreeKeepers(t *testing.T) *keepertest.Cluster {
	return keepertest.New(t, keepertest.Options{Keepers: 3})
}

func withBackup(t *testing.T) *keepertest.Cluster {
	c, _ := withListedBackup(t)
	return c
}

func underRules5(t *testing.T) *keepertest.Cluster { return readyForRules6(t, 1) }

func readyForRules6(t *testing.T, keepers int) *keepertest.Cluster {
	founding := keepertest.New(t, keepertest.Options{})
	founding.Play()
	books := backupOf(t, founding)
	books.Version = protocol.Version5
	c := keepertest.New(t, keepertest.Options{From: books, Keepers: keepers})
	c.Until("its keepers are ready", func() bool {
		r, err := operator.SurveyReadiness(t.Context(), c.Client, statusTimeout)
		return err == nil && r.Obstacle() == nil && len(r.Risks()) == 0
	})
	return c
}

func TestEveryKindOfOrderCountsOnceOrNever(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var covered sync.Map
	for i, kind := range slices.Concat(orderKinds, steeringKinds) {
		t.Run(kind.command, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, uint64(i)))
			for _, stalledFirst := range []bool{true, false} {
				if kind.network == nil {
					newShop(t, &covered).play(kind, stalledFirst, random)
				} else {
					shopOn(t, kind.network(t), &covered).play(kind, stalledFirst, random)
				}
			}
		})
	}
	t.Cleanup(func() {
		for _, message := range []proto.Message{new(pb.Order), new(pb.OwnerOrder), new(pb.Instruction)} {
			for fields, i := message.ProtoReflect().Descriptor().Fields(), 0; i < fields.Len(); i++ {
				name := fields.Get(i).FullName()
				if _, set := covered.Load(name); !set && !slices.Contains(otherFields, strings.TrimPrefix(string(name), "assay.v1.")) {
					t.Errorf("no kind of order sets %s", name)
				}
			}
		}
	})
}

// Each try makes a secret of its own, so a token is not among orderKinds: its file ties a repeat to the first try.
func TestATokenIsMadeOnceOrNever(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const command = "owner token TOKEN 2 5"
	expect := func(s *shop, code int) {
		cmd, args := s.parse(command)
		s.changesNothing("a repeat", func() { expectOn(t, s.c, cmd, code, "", args...) })
	}
	for _, stalled := range []bool{true, false} {
		s := newShop(t, new(sync.Map))
		s.changesNothing("a stranger's try", func() { s.refuseStranger(command) })
		tries := []func() error{s.stall(orderKind{command: "owner token " + filepath.Join(t.TempDir(), "overtaken") + " 2 5"})}
		if cmd, args := s.parse(command); stalled {
			arrive := s.stall(orderKind{command: command})
			expect(s, exitBadAnswer)
			noError(t, arrive())
			tries = append(tries, arrive)
		} else {
			expectLostAnswer(t, s.c, cmd, args...)
		}
		for _, step := range []struct {
			later string
			code  int
		}{{"", 0}, {"host join --token TOKEN --name m2 --dir FRESH", 0}, {"owner revoke TOKENKEY", exitBadAnswer}} {
			s.do(step.later)
			expect(s, step.code)
			for _, arrive := range tries {
				s.changesNothing("an earlier try", func() { _ = arrive() })
			}
		}
	}
}

func TestRevokingAnEndedTokenBesideAnotherIsNeitherDoneNorRefused(t *testing.T) {
	t.Parallel()
	s := newShop(t, new(sync.Map))
	s.do("owner token TOKEN 2 5; owner token STRANGER 2 5; owner revoke TOKENKEY")
	cmd, args := s.parse("owner revoke TOKENKEY")
	expectOn(t, s.c, cmd, exitBadAnswer, "no token with the key", args...)
}

// A shop is a network with the host golf, and the owner acme with its machine m1.
type shop struct {
	t       *testing.T
	c       *keepertest.Cluster
	words   map[string]string
	covered *sync.Map
	// draftsAreSent is set once a command has left its order to `assay draft send`.
	draftsAreSent bool
}

func newShop(t *testing.T, covered *sync.Map) *shop {
	return shopOn(t, keepertest.New(t, keepertest.Options{}), covered)
}

func shopOn(t *testing.T, c *keepertest.Cluster, covered *sync.Map) *shop {
	s, dir := &shop{t: t, c: c, words: map[string]string{}, covered: covered}, t.TempDir()
	for _, file := range strings.Fields("SECRET OWNER GOLF M1 FRESH SPARE TOKEN STRANGER") {
		s.words[file] = filepath.Join(dir, file)
	}
	s.words["ROWS"], s.words["CHANGES"] = fileHolding(t, "name,amount\ngolf,5\n"), fileHolding(t, "machine,allowance\nm1,9\n")
	s.words["MODULE"] = puzzleFlags(t, wasmtest.Mix())[1]
	for _, b := range c.Leader().GetBackups() {
		s.words["BACKUP"] = fmt.Sprint(b.GetId())
	}
	s.words["PUBLIC"] = s.do("keys new SECRET")
	if c.Epoch().GetParams().GetShadow() {
		s.words["OLD"], s.words["OTHER"] = fileHolding(t, "name,weight,balance\nhost-0,1,5\n"), fileHolding(t, "name,weight,balance\nhost-0,1,6\n")
		return s
	}
	s.do(fmt.Sprintf("credit --id a --name golf %s 100000; credit --id b --name acme %s 100000", s.do("host init"), s.do("owner init")))
	s.words["CONSENT"] = s.do("host init --dir M1; host consent acme --dir M1")
	s.do("owner add CONSENT 5 --name m1")
	s.words["CONSENT"], s.words["NEWKEY"] = s.do("host init --dir FRESH; host consent acme --dir FRESH"), s.do("host init --dir SPARE --for acme/m1")
	return s
}

func (s *shop) parse(line string) (*cobra.Command, []string) {
	args := strings.Fields(line)
	defaults := map[string][]string{"owner": {"--owner-key", "OWNER"}, "host": {"--dir", "GOLF"}}[args[0]]
	if defaults != nil && !slices.Contains(args, defaults[0]) {
		args = append(args, defaults...)
	}
	for i, word := range args {
		if text, stands := s.words[word]; stands {
			args[i] = text
		} else if word == "TOKENKEY" {
			args[i] = hex.EncodeToString(s.token().Key())
		}
	}
	return map[string]func() *cobra.Command{
		"credit": creditCommand, "debit": debitCommand, "lease": leaseCommand, "params": paramsCommand, "class": classCommand, "hold": holdCommand,
		"release": releaseCommand, "reset-peak": resetPeakCommand, "payouts": payoutsCommand, "keys": keysCommand, "owner": ownerCommand, "host": hostCommand, "draft": draftCommand,
		"go-live": goLiveCommand, "ban": banCommand, "unban": unbanCommand, "upgrade": upgradeCommand, "backups": backupsCommand, "keepers": keepersCommand, "status": statusCommand,
	}[args[0]](), args[1:]
}

// do has commands succeed, and returns the last one's output.
func (s *shop) do(lines string) (out string) {
	s.t.Helper()
	for line := range strings.FieldsFuncSeq(lines, func(r rune) bool { return r == ';' }) {
		if strings.TrimSpace(line) == awaitFeeding {
			s.c.Until("the backup is fed", func() bool {
				listed := s.c.Leader().GetBackups()
				return len(listed) == 1 && fmt.Sprint(listed[0].GetId()) == s.words["BACKUP"]
			})
			continue
		}
		cmd, args := s.parse(line)
		out = strings.TrimSpace(expectOn(s.t, s.c, cmd, 0, "", args...))
	}
	return out
}

func (s *shop) play(kind orderKind, stalledFirst bool, random *rand.Rand) {
	startNewcomer := s.inviteFor(kind.command)
	s.do(kind.before)
	s.changesNothing("a stranger's try", func() { s.refuseStranger(kind.command) })
	if kind.unlock != "" {
		arrive := s.stall(kind)
		cmd, args := s.parse(kind.command)
		expectOn(s.t, s.c, cmd, exitBadInput, "", args...)
		s.do(kind.unlock)
		s.changesNothing("a try from before the refusal", func() {
			if arrive() == nil {
				s.t.Error("a try from before the refusal is said to be carried out")
			}
		})
	}
	// A change of keepers voids the proposal of any before it, so the try that is to count is signed last.
	late := []func() error{s.stall(kind)}
	arrive, before := s.stall(kind), s.state()
	early := func() {
		if err := arrive(); err != nil && stalledFirst {
			s.t.Errorf("the try that counts gives %v", err)
		}
	}
	if cmd, args := s.parse(kind.command); stalledFirst {
		early()
	} else {
		expectLostAnswer(s.t, s.c, cmd, args...)
	}
	startNewcomer()
	if s.state() == before {
		s.t.Error("the command has done nothing")
	}
	repeat := func() { s.do(kind.command) }
	for _, i := range random.Perm(3) {
		s.changesNothing("a repeat or an earlier try", []func(){func() { _ = arrive() }, repeat, repeat}[i])
	}
	if s.draftsAreSent {
		s.changesNothing("a draft that is sent again", early)
		s.changesNothing("a drafted repeat", func() { noError(s.t, s.stall(kind)()) })
		late = append(late, s.stall(kind))
	}
	s.do(kind.later)
	s.ignoreRemovedKeepers()
	if random.IntN(2) == 0 && kind.later != "hold" {
		s.c.Play()
	}
	for _, arrive := range late {
		s.changesNothing("a try that was overtaken", func() { _ = arrive() })
	}
}

// newcomer is the keeper that a command with an invitation adds.
const newcomer = 4

// inviteFor has a new keeper wait for a command that needs one, and returns the function that then starts it.
func (s *shop) inviteFor(command string) (start func()) {
	if !strings.Contains(command, "INVITATION") {
		return func() {}
	}
	invitation, await := s.c.Invite(newcomer)
	s.words["INVITATION"] = invitation.String()
	return func() {
		await()
		s.c.Start(newcomer)
	}
}

func (s *shop) ignoreRemovedKeepers() {
	now, err := s.c.Client.GetSettings(s.t.Context(), new(pb.GetSettingsRequest))
	noError(s.t, err)
	started := slices.Clone(s.c.Network.GetKeepers())
	if s.words["INVITATION"] != "" {
		started = append(started, &pb.Keeper{Id: newcomer})
	}
	for _, k := range protocol.KeepersNotIn(started, now.GetRoster().GetKeepers()) {
		s.c.Ignore(k.GetId())
	}
}

// refuseStranger has a command fail under a key that the record does not know.
func (s *shop) refuseStranger(line string) {
	s.do("keys new STRANGER")
	key := map[string]string{"owner": " --owner-key STRANGER", "host": " --dir SPARE"}[strings.Fields(line)[0]]
	cmd, args := s.parse(line + cmp.Or(key, " --operator-key STRANGER"))
	if _, err := tryOn(s.c, cmd, args...); err == nil || exitCode(err) == exitUnavailable {
		s.t.Errorf("a stranger's try gives %v", err)
	}
}

func (s *shop) changesNothing(what string, step func()) {
	s.t.Helper()
	before := s.state()
	step()
	if after := s.state(); after != before {
		s.t.Errorf("%s changes the record from\n%s\nto\n%s", what, before, after)
	}
}

// state returns what orders can change. Owners' balances are rounded, as a repeat may cost a fee.
func (s *shop) state() string {
	now, err := s.c.Client.GetSettings(s.t.Context(), new(pb.GetSettingsRequest))
	noError(s.t, err)
	text := fmt.Sprint(now.GetNextParams().GetFee(), now.GetEpoch().GetAttempt(), now.GetEpoch().GetHoldEpoch(), len(now.GetNextClasses()),
		now.GetPayoutDelayMs(), now.GetGrants(), hex.EncodeToString(now.GetPaymentsKey()), now.GetRecovery(), now.GetEpoch().GetUpgradeEpoch(), s.backupsAreClosed())
	roster := protocol.OrderedRoster(now.GetRoster(), now.GetNextRoster())
	text += fmt.Sprintln(setup.IDs(roster.GetKeepers()), roster.GetGeneration(), len(roster.GetSuccessions()), len(now.GetResetPeaks()), now.GetShadow(), now.GetShadowRows())
	for _, b := range now.GetBackups() {
		if !b.GetUnlisted() {
			text += fmt.Sprintln("backup", b.GetId())
		}
	}
	for _, name := range []string{"host-0", "golf", "acme", "acme/m1", "acme/m2"} {
		a, err := owner.Account(s.t.Context(), s.c.Client, name)
		if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
			continue
		}
		noError(s.t, err)
		if a.GetNonce() > 0 {
			a.Balance /= 10_000
		}
		if a.GetPayee() != nil {
			a.Payee.LastInstruction = nil
			s.readAddresses(a)
		}
		a.Key, a.Nonce, a.LastOrder = nil, 0, nil
		text += fmt.Sprintln(a)
	}
	return text
}

// readAddresses gives golf and acme their addresses as they read them, since each try has another tag.
func (s *shop) readAddresses(a *pb.Account) {
	path, p := map[string]string{"golf": filepath.Join(s.words["GOLF"], keys.HostFile), "acme": s.words["OWNER"]}[a.GetName()], a.GetPayee()
	if path == "" {
		return
	}
	key, err := keys.Load(path)
	noError(s.t, err)
	p.Address, err = address.ReadOwn(key, a.GetKey(), p.GetAddress(), p.GetEncrypted())
	noError(s.t, err)
	p.NextAddress, err = address.ReadOwn(key, a.GetKey(), p.GetNextAddress(), p.GetNextEncrypted())
	noError(s.t, err)
	p.Encrypted, p.NextEncrypted = nil, nil
}

// backupsAreClosed goes by the orders that were carried out, since no look-up tells it.
func (s *shop) backupsAreClosed() (closed bool) {
	for past, err := range s.c.Client.Orders(s.t.Context(), 0, 0) {
		noError(s.t, err)
		if past.GetOrder().CloseBackups != nil {
			closed = past.GetOrder().GetCloseBackups()
		}
	}
	return closed
}

// stall signs what a kind's command would now, and returns the function by which that arrives.
func (s *shop) stall(kind orderKind) (arrive func() error) {
	var signed proto.Message
	send := func(line string) func() error {
		return func() error {
			cmd, args := s.parse(line)
			return errorOf(tryOn(s.c, cmd, args...))
		}
	}
	switch ctx := s.t.Context(); {
	case kind.instruction != nil:
		request, parts := new(pb.PostInstructionRequest), kind.instruction
		if parts.GetAddress() != "" {
			parts = s.c.AddressOf(s.hostIn("GOLF").Public(), parts.GetAddress())
		}
		_ = s.c.Client.KeepAndInstruct(ctx, s.hostIn("GOLF"), parts, func(i *pb.Instruction) error {
			signed, request.Instruction = i, i
			return errors.New("it stalls")
		})
		arrive = func() error { return errorOf(s.c.Client.PostInstruction(ctx, request)) }
	case strings.HasPrefix(kind.command, "host join"):
		request := &pb.PostEnrolmentRequest{Enrolment: s.enrolment()}
		signed, arrive = request.GetEnrolment(), func() error { return errorOf(s.c.Client.PostEnrolment(ctx, request)) }
	case strings.HasPrefix(kind.command, "owner"):
		text := s.do("owner sign " + fileHolding(s.t, s.do(kind.command+" --draft-for acme")))
		signed, arrive = new(pb.OwnerOrder), send("owner send "+fileHolding(s.t, text))
		noError(s.t, protojson.Unmarshal([]byte(text), signed))
	case strings.HasPrefix(kind.command, "keepers"):
		// Keepers get their shares after the last signature, so the command itself stalls, for want of that.
		d := s.startDrafting(s.c.Layout.OperatorKey(), kind.command)
		signed, arrive = orderIn(d.draft), sync.OnceValue(func() error {
			s.c.Until("the command ends", func() bool {
				if next, err := signing.ReadDraft(d.path); err == nil && signing.Lacking(next) != "" {
					s.do(d.sign)
				}
				return len(d.ended) > 0
			})
			return d.wait()
		})
	default:
		path := s.draftOf(kind.command)
		draft, err := signing.ReadDraft(path)
		noError(s.t, err)
		noError(s.t, signing.Complete(draft))
		request := &pb.PostOrderRequest{Order: orderIn(draft)}
		line := "draft send " + path
		if strings.Contains(kind.command, "--force") {
			line += " --force"
		}
		signed, arrive, s.draftsAreSent = request.GetOrder(), send(line), signing.LoneOrder(draft) != nil
		if !s.draftsAreSent {
			arrive = func() error { return errorOf(s.c.Client.PostOrder(ctx, request)) }
		}
	}
	for field := range signed.ProtoReflect().Range {
		s.covered.Store(field.FullName(), true)
	}
	return arrive
}

func errorOf[T any](_ T, err error) error { return err }

func orderIn(d *pb.Draft) (order *pb.Order) {
	for _, paper := range d.GetPapers() {
		order = cmp.Or(order, paper.GetOrder())
	}
	return order
}

func (s *shop) draftOf(line string) string { return s.draftBy(s.c.Layout.OperatorKey(), line) }

// draftBy returns the signed draft of an operator's command, which it ends once that has written its draft.
func (s *shop) draftBy(keyFile, line string) string {
	d := s.startDrafting(keyFile, line)
	d.stop()
	s.do(d.sign)
	return d.path
}

// drafting is a command that has written its last draft.
type drafting struct {
	draft *pb.Draft
	// sign is the command that signs the file at path.
	path, sign string
	ended      chan error
	wait       func() error
	stop       func()
}

func (s *shop) startDrafting(keyFile, line string) drafting {
	path := filepath.Join(s.t.TempDir(), "draft.json")
	cmd, args := s.parse(line)
	cmd.SetArgs(append(args, "--network", s.c.Layout.Network(), "--operator-key", s.do("keys new "+keyFile), "--draft", path))
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	ctx, cancel := context.WithCancel(s.t.Context())
	ended := make(chan error, 1)
	go func() { ended <- cmd.ExecuteContext(ctx) }()
	d := drafting{path: path, ended: ended, sign: "draft sign " + path + " --yes --key " + keyFile, wait: sync.OnceValue(func() error { return <-ended })}
	d.stop = func() {
		cancel()
		_ = d.wait()
	}
	s.t.Cleanup(d.stop)
	s.c.Until("it writes its last draft", func() bool {
		var err error
		d.draft, err = signing.ReadDraft(path)
		roster := orderIn(d.draft).GetRoster()
		proposes := roster != nil && len(roster.GetCommits()) == 0
		if proposes && signing.Lacking(d.draft) != "" {
			s.do(d.sign)
		}
		return err == nil && !proposes
	})
	return d
}

func (s *shop) hostIn(dir string) protocol.Signer {
	key, err := keys.Load(filepath.Join(s.words[dir], "host.key"))
	noError(s.t, err)
	return protocol.Signer{Network: s.c.Operator.Network, Key: key}
}

func (s *shop) token() owner.Token {
	token, err := owner.ParseToken([]byte(textOf(s.t, s.words["TOKEN"])))
	noError(s.t, err)
	return token
}

func (s *shop) enrolment() *pb.Enrolment {
	token := s.token()
	now, err := s.c.Client.GetSettings(s.t.Context(), new(pb.GetSettingsRequest))
	noError(s.t, err)
	return s.hostIn("FRESH").Enrolment(&pb.Enrolment{Epoch: now.GetEpoch().GetNumber(), SeenIndex: now.GetIndex(), Owner: token.Owner, Name: "acme/m2"}, token.Secret)
}
