package upgrade_test

import (
	"encoding/hex"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// expectStatementsAddUp wants every keeper to give each account the same lines, which
// lead from nothing to what it holds after each epoch up to the one given.
// It returns how many there are of each kind, and for each epoch a proof of one account's.
func (n *network) expectStatementsAddUp(last uint64) (kinds map[pb.LineKind]int, proofs []*pb.Proof) {
	n.t.Helper()
	kinds = map[pb.LineKind]int{}
	for number := uint64(1); number <= last; number++ {
		var newest *pb.Line
		for _, account := range n.accountsAfter(number) {
			lines := n.agreedStatement(account.GetKey(), number)
			held, err := protocol.AddUp(0, lines)
			if err != nil || held != protocol.Total(account) {
				n.t.Errorf("after epoch %d the account is %v, and its lines are %v: %v", number, account, lines, err)
			}
			for _, line := range lines {
				if line.GetEpoch() == number {
					kinds[line.GetKind()]++
					newest = line
				}
			}
		}
		ask := &pb.ProveLinesRequest{Epoch: number, Host: newest.GetHost()}
		for index := range newest.GetIndex() + 1 {
			ask.Lines = append(ask.Lines, index)
		}
		proofs = append(proofs, &pb.Proof{Version: proof.Version, Statement: get(n.client.ProveLines(n.ctx, ask)).GetStatement()})
	}
	n.expectFeedAddsUp(last)
	return kinds, proofs
}

func (n *network) accountsAfter(number uint64) (accounts []*pb.Account) {
	for item, err := range n.client.ExportWithoutOpenings(n.ctx, number) {
		check(n.t, err)
		accounts = item.GetAfter().GetAccounts()
	}
	return accounts
}

// agreedStatement returns a key's lines up to an epoch, which every keeper must give alike.
func (n *network) agreedStatement(key []byte, last uint64) (agreed []*pb.Line) {
	n.t.Helper()
	ask := &pb.ListStatementRequest{Host: hex.EncodeToString(key), LastEpoch: last, OldestFirst: true}
	for i, k := range n.GetKeepers() {
		var page *pb.ListStatementResponse
		n.await("a keeper gives a statement", func(*pb.GetStatusResponse) bool {
			var err error
			if page, err = n.client.At(k.GetId()).ListStatement(n.ctx, ask); !client.Retryable(err) {
				check(n.t, err)
			}
			return err == nil
		})
		if i > 0 && !slices.EqualFunc(page.GetLines(), agreed, func(a, b *pb.Line) bool { return proto.Equal(a, b) }) {
			n.t.Errorf("keeper %d gives %v, and another %v", k.GetId(), page, agreed)
		}
		agreed = page.GetLines()
	}
	return agreed
}
