package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestOnlyACreditThatUndoesADebitIsNoNewEarnings(t *testing.T) {
	t.Parallel()
	s := newShop(t, nil)
	const paid = "9000000000000"
	s.do("credit --id day --earnings --force golf " + paid + "; debit --id payout --earnings golf " + paid)
	s.expect("credit --id smaller --earnings golf 8000000000000", exitBadInput, "of new earnings")
	s.expect("credit --id twice --earnings --csv "+fileHolding(t, "name,amount\ngolf,"+paid+"\ngolf,"+paid), exitBadInput, "makes "+paid+" of")
	s.do("credit --id bounced --earnings golf " + paid)
	s.expect("credit --id again --earnings golf "+paid, exitBadInput, "of new earnings")
}

func TestAFileInPartsIsJudgedWhole(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newShop(t, nil)
	_, refusal := tryOn(s.c, creditCommand(), "--id", "probe", "--earnings", "golf", "9000000000000")
	_, figure, _ := strings.Cut(fmt.Sprint(refusal), "earn about ")
	var epochPay uint64
	noError(t, errorOf(fmt.Sscan(figure, &epochPay)))
	half := fmt.Sprintf("golf,%d\n", epochPay*2/3)
	long := fileHolding(t, "name,amount\n"+half+strings.Repeat("golf,0\n", protocol.MaxTransfers)+"golf,1\n"+half)
	s.expect("credit --id outage --earnings --csv "+long, exitBadInput, "of new earnings")

	s.do("keys new STRANGER; keys grant SECRET --may deposit --limit 90000; keys grant STRANGER --may deposit,reward --limit 90000")
	rows := append(slices.Repeat([]string{"golf,1\n"}, protocol.MaxTransfers), "host-0,1\n", "host-1,1\n")
	credit := func(key string) string {
		return "credit --id june --operator-key " + key + " --csv " + fileHolding(t, "name,amount\n"+strings.Join(rows, ""))
	}
	s.do(credit("SECRET"))
	s.expect(credit("STRANGER"), 0, "0 credited now")
	slices.Reverse(rows)
	s.expect(credit("STRANGER"), exitBadInput, "may repeat some of it")
	expectBalance(t, s.c, "golf", 100_000+protocol.MaxTransfers)
}

func TestOtherRightsReopenNoneOfAKeysIDs(t *testing.T) {
	t.Parallel()
	for _, change := range [][2]string{{"deposit", "keys grant SECRET --may deposit,reward --limit 99"}, {"deposit,debit", "keys revoke-payments"}} {
		s := newShop(t, nil)
		s.do("keys grant SECRET --limit 99 --may " + change[0] + "; credit --id day golf 5 --operator-key SECRET;" + change[1])
		s.expect("credit --id day golf 6 --operator-key SECRET", exitBadInput, "a different order")
	}
}

func TestNeitherARevocationNorASuccessorReopensAServicesIDs(t *testing.T) {
	t.Parallel()
	const wider = " --limit 99 --may deposit,reward;"
	for name, change := range map[string]struct{ steps, key string }{
		"granted anew":                 {"keys revoke SECRET; keys grant SECRET" + wider, "SECRET"},
		"a successor":                  {"keys grant SECRET" + wider + "keys grant STRANGER" + wider, "STRANGER"},
		"a successor of a revoked key": {"keys grant SECRET" + wider + "keys revoke SECRET; keys grant STRANGER --limit 99 --may deposit,reward,name;", "STRANGER"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newShop(t, nil)
			s.do("keys new STRANGER; keys grant SECRET --limit 99 --may deposit; credit --id day golf 5 --operator-key SECRET;" + change.steps + "keys list")
			s.expect("credit --id day golf 6 --operator-key "+change.key, exitBadInput, "a different order")
		})
	}
}

func TestANewKeysRoleIsNotGuessed(t *testing.T) {
	t.Parallel()
	s := newShop(t, nil)
	grant := fmt.Sprintf("keys grant %x --limit 99 --may ", s.c.NewHost("next").Public())
	s.do("keys new STRANGER; keys grant STRANGER --limit 99 --may deposit,reward; keys grant SECRET --limit 99 --may deposit,reward --role deposit")
	s.expect(grant+"deposit,reward", exitBadInput, "the role deposit or reward")
	s.do("keys grant SECRET --limit 99 --may deposit --role debit")
	s.expect(grant+"deposit", exitBadInput, "the role debit")
	s.do(grant + "deposit --role shop")
}

func TestADraftIsJudgedBesideAnotherRolesOrder(t *testing.T) {
	t.Parallel()
	s := newShop(t, new(sync.Map))
	send := "draft send " + s.draftOf("credit --id day golf 6")
	s.do("keys grant SECRET --may deposit --limit 99; credit --id day golf 5 --operator-key SECRET")
	s.expect(send, exitBadAnswer, "may repeat some of it")
}

func TestADraftedSwitchIsJudgedAsItIsSent(t *testing.T) {
	t.Parallel()
	s := shopOn(t, inShadow(t), new(sync.Map))
	playWith(s.c, s.c.Hosts[:3]...)
	path := s.draftOf("go-live --hosts " + fileHolding(t, strings.TrimSuffix(strings.Split(oldHosts, "stranger")[0], "\n")))
	s.do("params --bond-fixed 60000")
	s.changesNothing("the draft", func() { s.expect("draft send "+path, exitBadAnswer, "100.0% of the work") })

	// The rules refuse it too, so no change of settings can come between the judge and the log.
	draft, err := signing.ReadDraft(path)
	noError(t, err)
	noError(t, signing.Complete(draft))
	if _, err := s.c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: signing.LoneOrder(draft)}); pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
		t.Errorf("the keepers answer %v", err)
	}
}

func TestANewClassWithATypoInItsRewardNeedsForce(t *testing.T) {
	t.Parallel()
	s := newShop(t, nil)
	cost := s.c.Epoch().GetParams().GetCost()
	s.expect(fmt.Sprint("class add gpu --reward-per-unit 1000 --cost ", cost), exitBadInput, "looks like a typo")
	s.do(fmt.Sprint("class add gpu --reward-per-unit 1000 --cost ", 100*cost))
}

func TestAChangeOfSettingsSaysWhatAnEpochWouldPay(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	var said strings.Builder
	cmd := paramsCommand()
	cmd.SetOut(&said)
	cmd.SetErr(&said)
	cmd.SetArgs([]string{"--reward-per-unit", "5", "--network", c.Layout.Network()})
	noError(t, cmd.ExecuteContext(t.Context()))
	if want := "An epoch would pay about 5120, where it now pays 10240."; !strings.Contains(said.String(), want) {
		t.Errorf("the command says %s", &said)
	}
}
