package promise

import (
	"maps"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// bansHold requires that accounts have just the bans that were ordered, and that a banned key has no sealed claim, no weight, no locked bond and no new machine.
func bansHold(r *run, result *Result) {
	for rec := range r.settled(new(Result)) {
		if rec.log == nil {
			for _, h := range rec.hosts {
				if h.GetPayout().GetBanned() {
					result.unproven("in epoch %d, %s is said to be banned, and no log shows why", rec.Number, r.label(h.GetKey()))
				}
			}
			continue
		}
		b := rec.log.bans
		b.checkAccounts(result)
		for _, h := range rec.hosts {
			b.checkHost(h, result)
		}
	}
}

// banning is what an epoch's log says of bans.
type banning struct {
	summary       *pb.Epoch
	before, after map[string]*pb.Account
	// due has the ban that each key should have, liftedAt when its ban was first lifted, and givenAt when one that is new was given.
	due               map[string]*pb.Ban
	liftedAt, givenAt map[string]int64
	// givenEarly has the keys that were banned before the work began.
	givenEarly map[string]bool
	// barred has the claims that were logged under a ban.
	barred map[*pb.Claim]bar
}

// bar says whether a ban keeps a claim from counting. The log does not show whether one from before the work came during the wait.
type bar int

const (
	unbarred bar = iota
	mayBeBarred
	surelyBarred
)

// barOf goes by the orders that have been read so far.
func (b *banning) barOf(key []byte) bar {
	givenAt, isNew := b.givenAt[string(key)]
	switch {
	case b.due[string(key)] == nil || isNew && givenAt > b.summary.GetWorkAt():
		return unbarred
	case isNew:
		return mayBeBarred
	}
	return surelyBarred
}

// bans knows of none if the epoch's log is not at hand.
func (rec *record) bans() *banning {
	if rec.log == nil {
		return new(banning)
	}
	return rec.log.bans
}

func byKey(accounts []*pb.Account) map[string]*pb.Account {
	all := make(map[string]*pb.Account, len(accounts))
	for _, a := range accounts {
		all[string(a.GetKey())] = a
	}
	return all
}

func readBans(summary *pb.Epoch, log *history.Log) *banning {
	b := &banning{
		summary: summary, before: byKey(log.Before.GetAccounts()), after: byKey(log.After.GetAccounts()),
		due: map[string]*pb.Ban{}, liftedAt: map[string]int64{}, givenAt: map[string]int64{}, givenEarly: map[string]bool{}, barred: map[*pb.Claim]bar{},
	}
	for key, a := range b.before {
		if a.GetBan() != nil {
			b.due[key] = a.GetBan()
		}
	}
	awaited := protocol.OrderKeys(log.After.GetOrders()[min(len(log.Before.GetOrders()), len(log.After.GetOrders())):])
	for entry, command := range log.Commands() {
		if c := command.GetClaim(); c != nil && len(b.due) > 0 {
			b.barred[c] = max(b.barOf(c.GetHost()), b.barOf(b.after[string(c.GetHost())].GetOwner()))
		}
		o := command.GetOrder()
		if len(o.GetBans())+len(o.GetUnbans()) > 0 && awaited[protocol.KeyOfOrder(o)] {
			delete(awaited, protocol.KeyOfOrder(o))
			b.carryOut(o, entry.GetStamp())
		}
	}
	maps.DeleteFunc(b.due, func(_ string, ban *pb.Ban) bool {
		return ban.GetUntil() != 0 && ban.GetUntil() <= b.summary.GetSettledAt()
	})
	return b
}

func (b *banning) carryOut(o *pb.Order, stamp int64) {
	for _, ban := range o.GetBans() {
		key := string(ban.GetKey())
		if b.due[key] == nil {
			b.givenAt[key] = stamp
		}
		b.due[key] = ban
		b.givenEarly[key] = b.givenEarly[key] || stamp <= b.summary.GetWorkAt()
	}
	for _, key := range o.GetUnbans() {
		delete(b.due, string(key))
		if _, lifted := b.liftedAt[string(key)]; !lifted {
			b.liftedAt[string(key)] = stamp
		}
	}
}

// isBanned reports whether an account should be banned after the settlement.
func (b *banning) isBanned(key []byte) bool {
	return b.due[string(key)] != nil || b.due[string(b.after[string(key)].GetOwner())] != nil
}

// mayKeepOut reports whether a ban may have refused a host's claim for some of the work phase.
func (b *banning) mayKeepOut(host []byte) bool {
	had := func(key []byte) bool { return b.stoodUntil(key, b.summary.GetWorkAt()) || b.givenEarly[string(key)] }
	return had(host) || had(b.after[string(host)].GetOwner())
}

// stoodUntil reports whether a key had a ban from the epoch's start until a time.
func (b *banning) stoodUntil(key []byte, stamp int64) bool {
	liftedAt, lifted := b.liftedAt[string(key)]
	return b.before[string(key)].GetBan() != nil && (!lifted || liftedAt > stamp)
}

func (b *banning) checkAccounts(result *Result) {
	number := b.summary.GetNumber()
	for key := range b.due {
		result.expect(b.after[key].GetBan() != nil, "epoch %d has lost the ban of %.8x", number, key)
	}
	for key, a := range b.after {
		if ban, due := a.GetBan(), b.due[key]; ban != nil {
			isRight := due != nil && ban.GetReason() == due.GetReason() && ban.GetUntil() == due.GetUntil() && b.beginsRightly(key, ban.GetFromEpoch())
			result.expect(isRight, "epoch %d leaves %.8x the ban {%v}, and its orders {%v}", number, key, ban, due)
		}
		if b.isBanned(a.GetKey()) {
			result.expect(a.GetWeight()+a.GetAbsence().GetExcusedWeight()+a.GetBond() == 0, "epoch %d leaves the banned key %.8x weight or a bond", number, key)
		}
		if b.stoodUntil(a.GetOwner(), b.summary.GetSettledAt()) {
			result.expect(len(b.before[key].GetOwner()) > 0, "in epoch %d, a banned owner gained the machine %.8x", number, key)
		}
	}
}

// beginsRightly allows either epoch for a new ban that came before the work.
func (b *banning) beginsRightly(key string, from uint64) bool {
	givenAt, isNew := b.givenAt[key]
	if !isNew {
		return from == b.before[key].GetBan().GetFromEpoch()
	}
	return from == b.summary.GetNumber()+1 || from == b.summary.GetNumber() && givenAt <= b.summary.GetWorkAt()
}

func (b *banning) checkHost(h *pb.HostRecord, result *Result) {
	number, key := b.summary.GetNumber(), h.GetKey()
	if said, is := h.GetPayout().GetBanned(), b.isBanned(key); said || is {
		result.expect(said == is, "in epoch %d, the payout of %.8x says that its ban is %v", number, key, said)
	}
	beganByNow := func(key []byte) bool {
		ban := b.after[string(key)].GetBan()
		return ban != nil && ban.GetFromEpoch() <= number
	}
	sealedAt := b.summary.GetSealedAt()
	if b.stoodUntil(key, sealedAt) || b.stoodUntil(b.before[string(key)].GetOwner(), sealedAt) || beganByNow(key) || beganByNow(b.after[string(key)].GetOwner()) {
		result.expect(h.GetClaim() == nil, "epoch %d sealed a claim of the banned key %.8x", number, key)
	}
	if weight := b.before[string(key)].GetWeight(); b.isBanned(key) {
		result.expect(h.GetSeat().GetWeight() == weight, "in epoch %d, a ban changed the seat of %.8x", number, key)
	}
}
