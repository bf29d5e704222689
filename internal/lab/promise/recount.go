package promise

import (
	"bytes"
	"cmp"
	"slices"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// recount is what the checkers make of an epoch's log, by the rules of docs/protocol.md.
// Receipts leave some things open, such as a vote whose answer was lost. The log leaves none.
type recount struct {
	*history.Log
	rec *record
	// claims is by index.
	claims []loggedClaim
	// openings has all that the log holds, whether or not they counted.
	openings []*pb.Opening
	// claimedAt is when each claim was first logged.
	claimedAt map[claimPost]claimTime
	// doubtfulAt has in its place the copies that a ban may have refused.
	doubtfulAt map[claimPost][]claimTime
	bans       *banning
	// held has, by host, the notes that keepers have logged and still hold, and notedAt the last seal_at for which each has logged any.
	held    map[string][]heldNote
	notedAt map[uint64]int64
	// takenBack holds the keys that were replaced in the work phase, and whose claims were refunded.
	takenBack map[signedBy]bool
	// receipts holds the one that each ballot should get, by its hash.
	receipts map[uint64]*history.Answer

	// The rest is the state after the entries that have been read.
	rosters
	clock           serviceClock
	stopped         bool
	signers         map[string]string
	sealedSigners   map[string]string
	nonces, refused map[string]uint64
}

// signedBy names one of a host's keys. The signer of its first key is empty.
type signedBy struct{ host, signer string }

type claimPost struct {
	signedBy
	root string
}

// claimTime is a claim's stamp, with seal_at as it was then recounted.
type claimTime struct {
	stamp, sealAt int64
	// unforgiven is set if the freeze was by then waiting only for notes.
	unforgiven bool
	// noteFor is set, and nothing else, for a note. It is the seal_at that its keepers named.
	noteFor int64
}

// loggedClaim is what the log says of a sealed claim.
type loggedClaim struct {
	// opening is nil if none counted.
	opening *pb.Opening
	rulings []loggedRuling
	// accusers holds the keepers that have found each sample wrong.
	accusers        map[uint32][]uint64
	called, isFalse bool
	wrongSample     uint32
	// slots is by round. A round's is nil if no vote was logged in it.
	slots [2][]loggedSlot
}

// loggedRuling is a ruling by a keeper of the roster in force.
type loggedRuling struct {
	*pb.Ruling
	stamp int64
	// keepers are those of that roster.
	keepers []uint64
}

// readLog recounts a log. It also fills in the outputs that the history lacks.
func (rec *record) readLog(log *history.Log) *recount {
	l := &recount{
		Log: log, rec: rec, claims: make([]loggedClaim, len(rec.claims)), rosters: newRosters(log),
		clock: serviceClock{summary: rec.summary, spans: map[uint64][]span{}, seeders: map[uint64][]uint64{}, work: newWorkClock(rec.summary, log)},
		held:  map[string][]heldNote{}, notedAt: map[uint64]int64{},
		bans: readBans(rec.summary, log), doubtfulAt: map[claimPost][]claimTime{},
		claimedAt: map[claimPost]claimTime{}, takenBack: map[signedBy]bool{}, receipts: map[uint64]*history.Answer{},
		signers: map[string]string{}, sealedSigners: map[string]string{}, nonces: map[string]uint64{}, refused: map[string]uint64{},
	}
	for _, a := range log.Before.GetAccounts() {
		key := string(a.GetKey())
		l.signers[key], l.sealedSigners[key], l.nonces[key] = string(a.GetSigner()), string(a.GetSigner()), a.GetNonce()
	}
	for _, entry := range log.Entries {
		commands := entry.GetBatch().GetCommands()
		if rec.closedOut() && entry.GetBatch().GetVersion() > protocol.Version4 {
			l.readClosingEntry(entry)
			continue
		}
		l.clock.moveTo(entry.GetStamp())
		for _, command := range commands {
			l.read(entry, command)
		}
		// An entry's ballots run after all its other commands.
		for _, command := range commands {
			if ballot := command.GetBallot(); ballot != nil {
				l.readBallot(entry, ballot)
			}
		}
		l.clock.hear(entry, l.keepers)
	}
	return l
}

// readClosingEntry reads an entry from after the upgrade stopped the epoch. Disputes start again, and only rulings count.
func (l *recount) readClosingEntry(entry *pb.Entry) {
	if !l.stopped {
		l.stopped = true
		l.dropDisputes()
	}
	for _, command := range entry.GetBatch().GetCommands() {
		l.readRuling(entry, command.GetRuling())
		if o := command.GetOpening(); o != nil {
			l.openings = append(l.openings, o)
		}
	}
}

func (l *recount) dropDisputes() {
	for i := range l.claims {
		l.claims[i].accusers = nil
	}
}

func (l *recount) read(entry *pb.Entry, command *pb.Command) {
	switch c := command.GetKind().(type) {
	case *pb.Command_Claim:
		l.readClaim(entry, c.Claim)
	case *pb.Command_Notes:
		l.readNotes(c.Notes)
	case *pb.Command_Opening:
		l.readOpening(entry, c.Opening)
	case *pb.Command_Ruling:
		l.readRuling(entry, c.Ruling)
	case *pb.Command_Call:
		l.readCall(entry, c.Call)
	case *pb.Command_OwnerOrder:
		l.readOwnerOrder(entry, c.OwnerOrder)
	case *pb.Command_Order:
		l.readOrder(c.Order)
	case *pb.Command_Join:
		l.readJoin(c.Join)
	}
}

func (l *recount) inForce(host, signer []byte) bool { return l.signers[string(host)] == string(signer) }

func postOf(c *pb.Claim) claimPost {
	return claimPost{signedBy{string(c.GetHost()), string(c.GetSigner())}, string(c.GetRoot())}
}

func (l *recount) readClaim(entry *pb.Entry, c *pb.Claim) {
	if !bytes.Equal(c.GetChallenge(), l.rec.summary.GetChallenge()) {
		return
	}
	post, at := postOf(c), claimTime{stamp: entry.GetStamp(), sealAt: l.clock.work.seal.due, unforgiven: l.postsAreIn()}
	switch l.bans.barred[c] {
	case unbarred:
		l.claimedAt[post] = cmp.Or(l.claimedAt[post], at)
	case mayBeBarred:
		l.doubtfulAt[post] = append(l.doubtfulAt[post], at)
	}
}

// sealedClaimAt returns when a host's sealed claim was first logged, or zeros if it never was. Any copies that a ban may have refused come before that.
func (l *recount) sealedClaimAt(h *pb.HostRecord) []claimTime {
	key := string(h.GetKey())
	post := claimPost{signedBy{key, l.sealedSigners[key]}, string(h.GetClaim().GetRoot())}
	doubtful := l.doubtfulAt[post]
	if at, logged := l.claimedAt[post]; logged || len(doubtful) == 0 {
		return append(slices.Clip(doubtful), at)
	}
	return doubtful
}

func (l *recount) readOpening(entry *pb.Entry, o *pb.Opening) {
	l.openings = append(l.openings, o)
	sealed := l.rec.hosts[string(o.GetHost())].GetClaim()
	if o.GetEpoch() != l.rec.Number || !l.inForce(o.GetHost(), o.GetSigner()) || entry.GetStamp() != sealed.GetOpenedAt() {
		return
	}
	index := sealed.GetIndex()
	l.claims[index].opening = cmp.Or(l.claims[index].opening, o)
	if l.rec.opened[index] == nil && len(o.GetOutputs()) == outputsSize {
		l.rec.opened[index] = o.GetOutputs()
	}
}

func (l *recount) readRuling(entry *pb.Entry, r *pb.Ruling) {
	if r.GetEpoch() != l.rec.Number || int(r.GetClaim()) >= len(l.claims) || !slices.Contains(l.keepers, r.GetKeeper()) {
		return
	}
	c, sealed, sample := &l.claims[r.GetClaim()], l.rec.claims[r.GetClaim()].GetClaim(), r.GetSample()
	c.rulings = append(c.rulings, loggedRuling{r, entry.GetStamp(), l.keepers})
	abandoned := sealed.GetResolution().GetOutcome() == pb.Outcome_OUTCOME_ABANDONED && sealed.GetResolution().GetStamp() <= entry.GetStamp()
	if !r.GetWrong() || c.isFalse || history.Accepted(sealed) || abandoned || slices.Contains(c.accusers[sample], r.GetKeeper()) {
		return
	}
	if c.accusers == nil {
		c.accusers = map[uint32][]uint64{}
	}
	c.accusers[sample] = append(c.accusers[sample], r.GetKeeper())
	if len(c.accusers[sample]) >= min(keepersToAgree, len(l.keepers)) {
		c.isFalse, c.wrongSample = true, sample
	}
}

func (l *recount) readCall(entry *pb.Entry, call *pb.Call) {
	for _, index := range call.GetClaims() {
		if call.GetEpoch() == l.rec.Number && int(index) < len(l.claims) && l.rec.claims[index].GetClaim().GetCalledAt() == entry.GetStamp() {
			l.claims[index].called = true
		}
	}
}

// readOwnerOrder follows the machines' keys. No rig has an owner whose next order is refused.
func (l *recount) readOwnerOrder(entry *pb.Entry, o *pb.OwnerOrder) {
	owner, machine := string(o.GetOwner()), string(o.GetMachine())
	if o.GetNonce() != l.nonces[owner]+1 {
		return
	}
	l.nonces[owner]++
	if o.GetNewSigner() == nil {
		return
	}
	if entry.GetStamp() < l.rec.summary.GetSealedAt() {
		l.takenBack[signedBy{machine, l.signers[machine]}] = true
		l.sealedSigners[machine] = string(o.GetNewSigner())
	}
	l.signers[machine] = string(o.GetNewSigner())
}
