package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

type backupNet struct {
	*ledgertest.Net
	t *testing.T
}

// newBackupNet returns a network whose log is long enough for words of up to entry 20.
func newBackupNet(t *testing.T, keepers int, rules uint32) backupNet {
	n := backupNet{ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}, Keepers: keepers, Rules: rules}), t}
	for n.Open().Index() <= 20 {
		n.Log()
	}
	return n
}

func (n backupNet) say(keeper, id, index uint64) {
	n.Log(&pb.Command{Kind: &pb.Command_Backup{Backup: &pb.Backup{Id: id, Keeper: keeper, Index: index, Stamp: int64(index), Epoch: index}}})
}

func (n backupNet) list(listings ...*pb.ListedBackup) ledger.Result {
	return n.Post(orderBy(n.Net, n.Operator, &pb.Order{ListBackups: listings}))
}

// want is given each listed backup as ID@reach.
func (n backupNet) want(list string) {
	n.t.Helper()
	var got []string
	for _, b := range n.Open().ListedBackups() {
		got = append(got, fmt.Sprintf("%d@%d", b.GetId(), b.GetIndex()))
		if b.GetStamp() != int64(b.GetIndex()) || b.GetEpoch() != b.GetIndex() {
			n.t.Errorf("the figures of {%v} are not of one word", b)
		}
	}
	if strings.Join(got, " ") != list {
		n.t.Errorf("the listed backups are %q, want %q", got, list)
	}
}

func TestNoWordListsABackupAndNoOneWordMovesIt(t *testing.T) {
	for keepers := 2; keepers <= 7; keepers++ {
		n := newBackupNet(t, keepers, protocol.Version7)
		for keeper := range uint64(keepers) {
			n.say(keeper+1, 5, 1)
		}
		n.want("")
		accept(t, n.list(&pb.ListedBackup{Id: 9}))
		n.say(1, 9, 10)
		n.say(1, 9, 20)
		n.want("9@0")
		n.say(2, 9, 3)
		n.say(2, 9, 2)
		n.say(2, 9, n.Open().Index()+100)
		n.Settle()
		n.want("9@3")
		n.say(2, 5, 4)
		n.want("9@0")
	}
}

func TestOneWordMovesABackupOnlyIfItsKeeperIsAloneOrTrusted(t *testing.T) {
	alone := newBackupNet(t, 1, protocol.Version7)
	accept(t, alone.list(&pb.ListedBackup{Id: 9}))
	alone.say(1, 9, 4)
	alone.want("9@4")

	n := newBackupNet(t, 5, protocol.Version7)
	accept(t, n.list(&pb.ListedBackup{Id: 9, LoneFeeder: 2}))
	n.say(1, 9, 20)
	n.want("9@0")
	n.say(2, 9, 4)
	n.want("9@4")
	n.say(3, 9, 6)
	n.want("9@6")
}

func TestTheWordOfAKeeperThatHasLeftNoLongerCounts(t *testing.T) {
	n := newBackupNet(t, 5, protocol.Version7)
	accept(t, n.list(&pb.ListedBackup{Id: 9}))
	n.say(1, 9, 2)
	n.say(4, 9, 10)
	n.say(5, 9, 20)
	n.want("9@10")
	accept(t, n.Order(&pb.Order{Id: "remove", Roster: ledgertest.Roster(2, 4)}))
	n.want("9@2")
}

func TestTheListOfBackupsIsBoundedAndChangedOnlyByTheLatestOrder(t *testing.T) {
	n := newBackupNet(t, 3, protocol.Version7)
	for _, bad := range [][]*pb.ListedBackup{{{Id: 0}}, {{Id: 2}, {Id: 1}}, {{Id: 1}, {Id: 1}}} {
		wantRefusal(t, n.list(bad...), pb.Reason_REASON_MALFORMED)
	}
	for id := range uint64(ledger.MaxBackups) {
		accept(t, n.list(&pb.ListedBackup{Id: id + 1}))
	}
	wantRefusal(t, n.list(&pb.ListedBackup{Id: 9}), pb.Reason_REASON_LIMIT)
	n.say(1, 3, 5)
	n.say(2, 3, 5)
	stalled := orderBy(n.Net, n.Operator, &pb.Order{ListBackups: []*pb.ListedBackup{{Id: 1, LoneFeeder: 2}}})
	accept(t, n.Order(&pb.Order{Id: "swap", ForgetBackup: new(uint64(3)), ListBackups: []*pb.ListedBackup{{Id: 9}}, CloseBackups: new(false)}))
	wantVoid(t, n.Net, stalled)
	equal(t, "the forgotten backup is known", n.Open().Backup(3) != nil, false)
	n.say(1, 3, 6)
	n.want("1@0 2@0 4@0 5@0 6@0 7@0 8@0 9@0")
}

func TestPaymentsWaitUnderRules7ForAllThatTheyWaitedForBefore(t *testing.T) {
	for id, list := range map[uint64]string{ledger.UnopenedBackup: "0@0", 9: "9@0"} {
		n := newBackupNet(t, 3, protocol.Version6)
		n.say(1, id, id)
		n.Activate()
		n.want(list)
		n.say(1, ledger.UnopenedBackup, 10)
		n.say(2, ledger.UnopenedBackup, 10)
		n.Settle()
		n.want(list)
	}
}
