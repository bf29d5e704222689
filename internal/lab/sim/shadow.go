package sim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	launchInterval = 400 * time.Millisecond
	// rowsAPart makes a list several orders long.
	rowsAPart = 4
	// paidEpochs must settle after a shadow before the schedule ends.
	paidEpochs = 2
)

// launch is the operator of a network in shadow. It has two files, as if two people ran go-live at once, and every run may be cut short.
type launch struct {
	w     *world
	files [2][]*pb.ImportRow
	sent  []ledger.Verified
}

// addLateHosts adds some that claim only once the network is live, and a reward pool.
func (w *world) addLateHosts(p *pb.Params) (accounts []*pb.Account, _ []*pb.Class) {
	p.RewardPool = pick[uint64](w, 0, marketPool)
	for range 3 {
		h, account := w.addHost(prompt)
		h.joinsLive = true
		accounts = append(accounts, account)
	}
	return accounts, nil
}

// found makes the files of a genesis's accounts, and then takes those into shadow. The launch may be nil.
func (l *launch) found(params *pb.Params, accounts []*pb.Account) *pb.Shadow {
	if l == nil {
		return nil
	}
	for i := range l.files {
		for _, a := range accounts {
			l.files[i] = append(l.files[i], &pb.ImportRow{Host: a.GetKey(), Balance: a.GetBalance() + uint64(i), Weight: l.w.rand.Uint64N(9)})
		}
		slices.SortFunc(l.files[i], func(a, b *pb.ImportRow) int { return bytes.Compare(a.GetHost(), b.GetHost()) })
	}
	return ledgertest.InShadow(params, accounts)
}

// pending reports whether the schedule must go on for the sake of a launch, which may be nil.
func (l *launch) pending() bool {
	if l == nil {
		return false
	}
	open := l.w.auditor.ledger.View()
	shadow, _ := open.Shadow()
	return protocol.InShadow(shadow) || open.Number() < shadow.GetLiveEpoch()+paidEpochs
}

// step makes an order from one keeper's state, however stale, or sends an old one again. In the calm it finishes the list that is begun.
func (l *launch) step() {
	w := l.w
	running := w.running()
	if len(running) == 0 {
		return
	}
	p := pick(w, running...)
	seen := p.core.View()
	shadow, loaded := seen.Shadow()
	file := w.rand.IntN(len(l.files))
	if hash := listHash(1 - file); w.calm && bytes.Equal(shadow.GetListHash(), hash) {
		file = 1 - file
	}
	rows := l.files[file]
	first := min(int(loaded), len(rows)-1)
	part := &pb.GoLive{ListHash: listHash(file), Length: uint32(len(rows)), FirstRow: uint32(first), Rows: rows[first:min(first+rowsAPart, len(rows))]}
	if !w.calm && w.chance(0.08) {
		part = &pb.GoLive{Cancel: true}
	}
	order := &pb.Order{Id: fmt.Sprint("launch-", len(l.sent)), Epoch: seen.Number(), SeenIndex: seen.Index(), GoLive: part}
	command, err := w.verifier.Verify(&pb.Command{Kind: &pb.Command_Order{Order: protocol.Signer{Network: w.id, Key: w.operator.key}.Order(order)}})
	if err != nil {
		w.fail("progress", "an order to go live was refused: %v", err)
		return
	}
	l.sent = append(l.sent, command)
	if w.chance(0.3) {
		command = pick(w, l.sent...)
	}
	p.do(func() {
		p.post(command, func(result ledger.Result) {
			if result.Changes && result.Err == nil && command.Command().GetOrder().GetGoLive().GetCancel() {
				w.note("launch cancelled")
			}
		})
	})
}

func listHash(file int) []byte { return bytes.Repeat([]byte{byte(file)}, sha256.Size) }
