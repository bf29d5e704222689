package operator

import (
	"fmt"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAccountsAreReadManyAtATimeAndAKeyWithNoneHidesNoOther(t *testing.T) {
	const calls = 3
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t)
		var rows []csvfile.Amount
		for i := range calls * protocol.MaxAccounts {
			rows = append(rows, csvfile.Amount{Key: m.n.NewHost(fmt.Sprint("payee-", i)).Public(), Amount: uint64(i + 1)})
		}
		_, err := m.operator().Transfer(t.Context(), "many", rows, Credit)
		m.must(err)
		read := func(transfers []*pb.Transfer) {
			byKey, err := accountsByKey(t.Context(), m.client, transfers)
			m.must(err)
			for _, row := range transfers {
				if got, want := byKey[string(row.GetHost())], m.account(row.GetHost()); !proto.Equal(got, want) {
					t.Errorf("key %x has the account %v, not %v", row.GetHost(), want, got)
				}
			}
		}
		transfers := transfersOf(rows, Debit)
		m.accountCalls.Store(0)
		read(append(transfers, transfers...))
		if got := m.accountCalls.Load(); got != calls {
			t.Errorf("it took %d calls, not %d", got, calls)
		}
		transfers[protocol.MaxAccounts+1].Host = m.n.NewHost("stranger").Public()
		read(transfers)
	})
}
