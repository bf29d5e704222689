package protocol

import (
	"fmt"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Total returns all that an account holds: free, bonded and staked.
func Total(a *pb.Account) uint64 { return a.GetBalance() + a.GetBond() + a.GetStaked() }

// PayoutLines returns the fee, burn and reward of a settled host, as far as they are not 0. They have no index yet.
func PayoutLines(host *pb.HostRecord, settledAt int64) (lines []*pb.Line) {
	p := host.GetPayout()
	total := p.GetBalance() + p.GetBond() + p.GetFee() + p.GetBurnt() - p.GetReward()
	add := func(kind pb.LineKind, amount int64) {
		if amount == 0 {
			return
		}
		total += uint64(amount)
		lines = append(lines, &pb.Line{
			Epoch: host.GetEpoch(), Host: host.GetKey(), Name: host.GetName(), Stamp: settledAt,
			Kind: kind, Amount: amount, Total: total, AtSettlement: true,
		})
	}
	add(pb.LineKind_LINE_KIND_FEE, -int64(p.GetFee())) // guard: fee-line
	add(pb.LineKind_LINE_KIND_BURN, -int64(p.GetBurnt()))
	add(pb.LineKind_LINE_KIND_REWARD, int64(p.GetReward()))
	return lines
}

// UndoEpochs is how far back the commands look for a credit or debit that a new order may undo. It is 30 days of the default period.
const UndoEpochs = 1440

// AddUp returns what an account holds after lines, oldest first, given what it held
// before them. It refuses a line whose total is not the one before it plus its amount.
func AddUp(held uint64, lines []*pb.Line) (uint64, error) {
	for _, line := range lines {
		if line.GetAmount() == 0 || line.GetTotal() != held+uint64(line.GetAmount()) {
			return 0, fmt.Errorf("the %s of %+d in epoch %d gives a total of %d, but the total before it is %d",
				pb.Word(line.GetKind()), line.GetAmount(), line.GetEpoch(), line.GetTotal(), held)
		}
		held = line.GetTotal()
	}
	return held, nil
}

// LinesHash is what keepers sign together to prove lines.
func LinesHash(network []byte, lines []*pb.Line) []byte {
	f := canon.New("lines").Bytes(network).Uint(uint64(len(lines)))
	for _, l := range lines {
		var atSettlement uint64
		if l.GetAtSettlement() {
			atSettlement = 1
		}
		f = f.Uint(l.GetEpoch()).Bytes(l.GetHost()).Uint(uint64(l.GetIndex())).Uint(uint64(l.GetStamp())).Uint(uint64(l.GetKind())).
			Uint(uint64(l.GetAmount())).Uint(l.GetTotal()).Text(l.GetName()).Text(l.GetOrder()).Bytes(l.GetOther()).Uint(atSettlement)
	}
	return andEach(more{}, lines).sum(f)
}
