package explain

import (
	"context"
	"encoding/hex"
	"time"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ScoreAPI is the part of client.Client that the reasons for a score are read from.
type ScoreAPI interface {
	GetAccount(context.Context, *pb.GetAccountRequest) (*pb.GetAccountResponse, error)
	GetEpoch(context.Context, *pb.GetEpochRequest) (*pb.GetEpochResponse, error)
	GetHost(context.Context, *pb.GetHostRequest) (*pb.GetHostResponse, error)
	ListHistory(context.Context, *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error)
	ListOrders(context.Context, *pb.ListOrdersRequest) (*pb.ListOrdersResponse, error)
	ListStatement(context.Context, *pb.ListStatementRequest) (*pb.ListStatementResponse, error)
}

// means is what the record shows of a host's means to claim in one sealed epoch.
type means struct {
	epoch *pb.Epoch
	host  *pb.HostRecord
	// before is its record in the epoch before, or nil, and paramsBefore that epoch's settings.
	before       *pb.HostRecord
	paramsBefore *pb.Params
	// held is all that it had at the seal, and bond the part of that behind its weight.
	held, bond uint64
	// absence is its lease or pause, if it has no claim in the open epoch. Only a settlement puts that on its record.
	absence *pb.Absence
	// ban is the one that stood on it in the epoch, or was ordered in it. If the orders do not tell, bannedIn is any epoch whose settlement found it banned.
	ban      *pb.Ban
	bannedIn uint64
}

// Score tells why a host made no claim in a sealed epoch, or claimed no more than it did.
// It says nothing of a score that neither fell nor met a limit. Of a host with no part, give only the key and name.
func Score(ctx context.Context, api ScoreAPI, epoch *pb.Epoch, host *pb.HostRecord) (_ []string, err error) {
	m := means{epoch: epoch, host: host}
	if m.held, err = heldAtSeal(ctx, api, epoch, host.GetKey()); err != nil {
		return nil, err
	}
	if err := m.readEpochBefore(ctx, api); err != nil {
		return nil, err
	}
	if err := m.readAccount(ctx, api); err != nil {
		return nil, err
	}
	var t text
	if host.GetClaim() == nil {
		t.noClaim(m)
	} else {
		t.lowScore(m)
	}
	if m.ban != nil && host.GetPayout().GetBanned() && !protocol.BannedIn(m.ban, epoch.GetNumber()) {
		t.say("In this epoch, %s.", protocol.DescribeBan(host.GetKey(), m.ban))
	}
	return t, nil
}

// readAccount looks the account up only if it may tell more than the epoch's record.
func (m *means) readAccount(ctx context.Context, api ScoreAPI) error {
	isOpen, mayBeBanned := m.epoch.GetPhase() != pb.Phase_PHASE_SETTLED, protocol.RulesOf(m.epoch) >= protocol.Version7
	lacksReason := m.host.GetClaim() == nil && (isOpen || mayBeBanned)
	if !lacksReason && !m.host.GetPayout().GetBanned() {
		return nil
	}
	found, err := api.GetAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(m.host.GetKey())})
	if err != nil && pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
		return err
	}
	if isOpen {
		m.absence = found.GetAccount().GetAbsence()
	}
	if m.ban, err = BanOn(ctx, api, found.GetAccount()); err != nil || !mayBeBanned {
		return err
	}
	return m.readPastBan(ctx, api, found.GetAccount().GetOwner())
}

// readPastBan puts the epoch's own ban in the place of the present one. That stays if it had begun by then, and no order says otherwise.
func (m *means) readPastBan(ctx context.Context, api ScoreAPI, owner []byte) error {
	if m.epoch.GetPhase() != pb.Phase_PHASE_SETTLED {
		if m.before.GetPayout().GetBanned() {
			m.bannedIn = m.before.GetEpoch()
		}
		return nil
	}
	last, err := lastRecord(ctx, api, hex.EncodeToString(m.host.GetKey()), m.epoch.GetNumber())
	if err != nil {
		return err
	}
	past := pastBan{api: api, epoch: m.epoch, host: &pb.Account{Key: m.host.GetKey()}, owner: &pb.Account{Key: owner}}
	if err := past.read(ctx, last); err != nil {
		return err
	}
	switch {
	case past.isKnown:
		m.ban = protocol.BanOf(past.host, past.owner)
	case protocol.BannedIn(m.ban, m.epoch.GetNumber()+1):
	case last.GetPayout().GetBanned():
		m.ban, m.bannedIn = nil, last.GetEpoch()
	default:
		m.ban = nil
	}
	return nil
}

// heldAtSeal returns the total of a key's last line before an epoch's snapshot was frozen.
func heldAtSeal(ctx context.Context, api ScoreAPI, epoch *pb.Epoch, key []byte) (uint64, error) {
	const fewLines = 8
	ask := &pb.ListStatementRequest{Host: hex.EncodeToString(key), LastEpoch: epoch.GetNumber(), PageSize: fewLines}
	for line, err := range client.StatementPages(ctx, ask, api.ListStatement) {
		// An entry's commands run after the seal that its stamp brings about.
		if err != nil || line.GetEpoch() < epoch.GetNumber() || line.GetStamp() < epoch.GetSealedAt() {
			return line.GetTotal(), err
		}
	}
	return 0, nil
}

func (m *means) readEpochBefore(ctx context.Context, api ScoreAPI) error {
	number := m.epoch.GetNumber() - 1
	if number == 0 {
		if weight := m.host.GetSeat().GetWeight(); weight > 0 {
			m.bond = min(m.held, protocol.Bond(m.epoch.GetParams(), weight))
		}
		return nil
	}
	found, err := api.GetHost(ctx, &pb.GetHostRequest{Epoch: number, Host: hex.EncodeToString(m.host.GetKey())})
	if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
		return nil
	} else if err != nil {
		return err
	}
	summary, err := api.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: number})
	m.before, m.paramsBefore = found.GetHost(), protocol.ClassParams(summary.GetEpoch(), found.GetHost().GetClass())
	m.bond = min(m.held, m.before.GetPayout().GetBond())
	if weight := m.host.GetSeat().GetWeight(); weight > 0 && m.paramsBefore.GetShadow() {
		m.bond = min(m.held, protocol.Bond(m.epoch.GetParams(), weight))
	}
	if m.host.GetClaim() != nil && m.before.GetClass() != m.host.GetClass() {
		m.before = nil // scores of two classes cannot be compared
	}
	return err
}

func (m means) free() uint64 { return m.held - m.bond }

// stake returns what a score locked under the epoch's rules.
func (m means) stake(score uint64) uint64 {
	p := m.epoch.GetParams()
	if protocol.RulesOf(m.epoch) < protocol.Version3 {
		return p.GetFee() + protocol.Bond(p, score)
	}
	return protocol.Stake(p, score)
}

func (t *text) funds(m means) {
	t.say("At the seal it held %d, of which %d was bonded behind its weight and %d was free to stake.", m.held, m.bond, m.free())
}

func (t *text) noClaim(m means) {
	p := m.epoch.GetParams()
	least, last := m.stake(p.GetMinScore()), m.before.GetClaim().GetScore()
	switch {
	case protocol.BannedIn(m.ban, m.epoch.GetNumber()):
		t.say("No claim of its could count, as %s.", protocol.DescribeBan(m.host.GetKey(), m.ban))
	case m.bannedIn > 0:
		t.say("It was banned when epoch %d settled. `assay follow --from %[1]d` shows why, and until when.", m.bannedIn)
	case m.host.GetPayout().GetLeft() || m.before.GetPayout().GetLeft():
		t.say("It said goodbye, and a host that has left makes no claim until `assay host join`.")
	case m.absence.GetAwaitedUntil() >= m.epoch.GetNumber() && m.free() >= least:
		t.say("It has not claimed since the network went live, and its imported weight is kept for it.")
	case m.host.GetPayout().GetExcused():
		t.say("It was excused from claiming: it was leased or paused, or had not claimed since the network went live.")
	case max(m.absence.GetLeasedUntil(), m.absence.GetPausedUntil()) >= m.epoch.GetNumber():
		t.say("It is leased or paused in this epoch.")
	case protocol.ClassParams(m.epoch, m.before.GetClass()) == nil:
		t.say("Its class, %s, was retired.", m.before.GetClass())
	case p.GetShadow() && (last == 0 || last >= p.GetMinScore()):
		t.say("The network was in shadow, so a claim needed no funds.")
		t.changedWork(m)
		t.unknownCause(m)
	case m.host.GetSeat() == nil && len(m.epoch.GetClasses()) > 0:
		t.funds(m)
		t.say("It had no weight, so this epoch does not show its class, or what a claim needed there.")
		t.unknownCause(m)
	case m.free() < least:
		t.funds(m)
		t.say("It lacked the funds for any claim: the minimum score of %d needs a stake of %d, which is %d more.", p.GetMinScore(), least, least-m.free())
	case last > 0 && last < p.GetMinScore():
		t.say("The minimum score is now %d, which is above the %d that it claimed in the epoch before.", p.GetMinScore(), last)
	case last > 0 && rateOf(m.epoch).Earned(last) < p.GetFee():
		t.say("Its last score of %d would have earned %d, less than the fee of %d. A host declines such a claim, unless --max-loss allows it.",
			last, rateOf(m.epoch).Earned(last), p.GetFee())
	default:
		t.funds(m)
		t.say("That covers the minimum score of %d, which needs %d.", p.GetMinScore(), least)
		t.changedWork(m)
		if displaced := m.epoch.GetCounts().GetDisplaced(); displaced > 0 {
			t.say("The epoch was full, and %s found no place and paid nothing. Its own may have been one.", count(displaced, "claim"))
		}
		t.unknownCause(m)
	}
}

func (t *text) unknownCause(m means) {
	if m.host.GetPayout() == nil && m.epoch.GetPhase() == pb.Phase_PHASE_SETTLED {
		t.say("This epoch does not show whether the host was leased, paused, stopped, cut off or too slow. Its log says which.")
	} else {
		t.say("The record cannot show whether the host was stopped, cut off or too slow. Its log says which.")
	}
}

func (t *text) lowScore(m means) {
	score, last := m.host.GetClaim().GetScore(), m.before.GetClaim().GetScore()
	if score < last {
		t.say("Its score fell from %d in the epoch before to %d.", last, score)
	}
	atSeal := &pb.Account{Balance: m.free(), Earnings: m.host.GetEarnings(), Weight: m.host.GetSeat().GetWeight() + m.host.GetPayout().GetExcusedWeight()}
	kept := m.free() - protocol.Capital(m.epoch.GetParams(), atSeal)
	switch next := m.stake(score + 1); {
	case m.free() < next:
		t.funds(m)
		t.say("Its funds limited its score: a score of %d needs a stake of %d, and no higher one was covered.", score, m.stake(score))
		if score < last {
			t.say("To claim %d again, it lacked %d.", last, m.stake(last)-m.free())
		}
	case score == max(protocol.Affordable(m.epoch.GetParams(), m.free()-kept), m.epoch.GetParams().GetMinScore()) && m.free()-kept < next:
		t.funds(m)
		t.say("Of that, %d was earnings, which a host keeps back unless it runs with --restake.", kept)
		t.say("The other %d limited its score: a score of %d needs a stake of %d.", m.free()-kept, score, m.stake(score))
	case score >= last:
	case t.changedWork(m):
	case m.epoch.GetParams().GetShadow():
		t.say("The puzzle was the same. So it did less work, had a lower --max-score, or its last raise came too late.")
	default:
		t.say("Its funds covered more, and the puzzle was the same. So it did less work, had a lower --max-score, or its last raise came too late.")
	}
}

// changedWork says so if the settings made a score harder to reach than in the epoch before, and reports whether they did.
func (t *text) changedWork(m means) bool {
	now, was := m.epoch.GetParams(), m.paramsBefore
	said := len(*t)
	switch {
	case was == nil:
		return false
	case now.GetPuzzle() != was.GetPuzzle():
		t.say("The puzzle changed, so the scores of the two epochs are in different units.")
	case now.GetCost() > was.GetCost():
		t.say("The cost of a unit rose from %d to %d, so the same work scores less.", was.GetCost(), now.GetCost())
	}
	if now.GetWorkMs() < was.GetWorkMs() {
		t.say("The work phase was shortened from %v to %v.", time.Duration(was.GetWorkMs())*time.Millisecond, time.Duration(now.GetWorkMs())*time.Millisecond)
	}
	return len(*t) > said
}
