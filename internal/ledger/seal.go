package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// openPlaceDivisor is the part of all places that goes by score alone, so that
// known hosts cannot shut others out by splitting their work into many claims.
const openPlaceDivisor = 16

// snapshot is what the seal freezes. It never changes.
type snapshot struct {
	// seal lacks the seed and the ID.
	seal   *pb.Seal
	claims []court.Claim
	// claimants has the position of each claim's host among the members.
	claimants []int32
	// members has every claimant and validator in order of key.
	members []member
}

// member is a host that takes part in a sealed epoch, under the name that it had at the seal.
type member struct {
	*bank.Account
	name     string
	earnings uint64
}

func (s *state) known(a *bank.Account) bool { return protocol.Known(a.WeightedEpoch, s.number()) }

func (s *state) knownIn(class string, a *bank.Account) bool { return a.Class == class && s.known(a) }

// seal freezes the snapshot. Only after this does any keeper sign for the seed.
func (l *Ledger) seal() {
	for _, class := range protocol.Classes(l.summary) {
		if places := l.paramsOf(class).GetMaxClaims(); l.counts().GetClaims() > places {
			l.displace(class, int(places))
		}
	}
	l.freeze()
	l.countReadyWeight()
	l.verifier.notes.forget()
	// Hosts have nothing to do until the seed exists, so they are not woken.
	l.summary.Phase, l.summary.SealedAt, l.signing = pb.Phase_PHASE_SEALED, l.now, signing{}
}

// entrants are one class's claimants, in order of key.
type entrants struct{ known, newcomers []*bank.Account }

// freeze lists the members, and each class's claims in turn: those of known hosts first, and otherwise in order of key.
func (l *Ledger) freeze() {
	s, classes := new(snapshot), protocol.Classes(l.summary)
	byClass := make([]entrants, len(classes))
	for _, a := range l.bank.Sorted() {
		h := a.Held()
		switch class := &byClass[slices.Index(classes, h.Class)]; {
		case h.Score == 0 && a.Weight == 0:
			continue
		case h.Score == 0:
		case l.knownIn(h.Class, a):
			class.known = append(class.known, a)
		default:
			class.newcomers = append(class.newcomers, a)
		}
		a.Position = int32(len(s.members))
		s.members = append(s.members, member{a, h.Name, h.Earnings})
	}
	var claimants []*bank.Account
	parts := make([]*pb.SealedClass, len(classes))
	for i, class := range byClass {
		claimants = append(append(claimants, class.known...), class.newcomers...)
		parts[i] = l.sealClass(classes[i], class)
	}
	main := parts[0]
	s.seal = &pb.Seal{
		Epoch: l.number(), Attempt: l.summary.GetAttempt(), CheckpointHash: l.beforeHash, Challenge: l.summary.GetChallenge(),
		ParamsHash: main.GetParamsHash(), TableHash: l.table.Hash(), TotalWeight: main.GetTotalWeight(),
		Claims: main.GetClaims(), KnownClaims: main.GetKnownClaims(), Small: main.GetSmall(), Classes: parts[1:],
	}
	protocol.SealList(s.seal, l.listClaims(s, claimants))
	l.snapshot, l.counts().Claims = s, uint32(len(claimants))
}

// listClaims gives a snapshot its claims, and returns their hash.
func (l *Ledger) listClaims(s *snapshot, claimants []*bank.Account) []byte {
	count := len(claimants)
	list, items := make([]*pb.Claim, count), make([]pb.Claim, count)
	s.claims, s.claimants = make([]court.Claim, count), make([]int32, count)
	for i, a := range claimants {
		h := a.Held()
		a.Claim, s.claimants[i] = int32(i), a.Position
		s.claims[i] = court.Claim{Host: a.Key, Score: h.Score, Expected: a.WeightedEpoch == l.number() && a.Class == h.Class}
		list[i] = &items[i]
		list[i].Host, list[i].Score, list[i].Root, list[i].Class = a.Key[:], h.Score, h.Root[:], h.Class
	}
	return protocol.ClaimsHash(list)
}

func (s *state) sealClass(name string, class entrants) *pb.SealedClass {
	params := s.paramsOf(name)
	first, rows, total := s.table.Class(name)
	// A key that works at the minimum score takes four epochs to count, so keys that come and go make no class large.
	var established uint32
	for row := first; row < first+rows && established < params.GetSmallBelow(); row++ {
		if s.table.Row(row).Weight >= s.minScoreOfTable(name)/2 {
			established++
		}
	}
	return &pb.SealedClass{
		Name: name, ParamsHash: protocol.ParamsHash(params), TotalWeight: total,
		Claims: uint32(len(class.known) + len(class.newcomers)), KnownClaims: uint32(len(class.known)),
		Small: rows == 0 || established < params.GetSmallBelow(),
	}
}

// minScoreOfTable returns a class's minimum score in the units of its weights, which change only at the settlement.
func (s *state) minScoreOfTable(class string) uint64 {
	origin := s.tableOrigin(class)
	if origin.GetParams() == nil || !s.hasRules6() {
		return s.paramsOf(class).GetMinScore()
	}
	return origin.GetParams().GetMinScore()
}

// bidder is a claim in the contest for places.
type bidder struct {
	*bank.Account
	score uint64
	// rank is its weight, with any that a lease or a pause has excused.
	rank uint64
	lot  [32]byte
}

// byScore puts the largest bonds first. Ties go by lot, so that neither speed nor choice of key wins.
func byScore(a, b bidder) int {
	return cmp.Or(cmp.Compare(b.score, a.score), bytes.Compare(a.lot[:], b.lot[:]))
}

// displace refunds a class's claims that get no place. Known hosts are ranked by
// weight: a score is still unproven, so fakes could push weight out of the table.
func (l *Ledger) displace(class string, places int) {
	var known, rest []bidder
	for _, a := range l.bank.All() {
		h := a.Held()
		if h.Score == 0 || h.Class != class {
			continue
		}
		b := bidder{a, h.Score, a.Weight, canon.New("lot").Bytes(l.summary.GetChallenge()).SumAfter(a.Key[:])}
		if l.hasRules6() {
			b.rank += h.Absence.GetExcusedWeight()
		}
		if l.knownIn(class, a) {
			known = append(known, b)
		} else {
			rest = append(rest, b)
		}
	}
	slices.SortFunc(known, func(a, b bidder) int { return cmp.Or(cmp.Compare(b.rank, a.rank), byScore(a, b)) })
	kept := min(len(known), places-places/openPlaceDivisor)
	rest = append(rest, known[kept:]...)
	slices.SortFunc(rest, byScore)
	for _, b := range rest[min(places-kept, len(rest)):] {
		b.Change((*bank.Holding).Refund)
		l.counts().Displaced++
	}
}

// beginValidation completes the seal with its seed, and starts the window.
func (l *Ledger) beginValidation(seed []byte) {
	seal, window := proto.CloneOf(l.snapshot.seal), l.windows.validationMs
	seal.Seed = seed
	seal.Id = protocol.SealID(l.network, seal)
	l.summary.Seal, l.summary.SeedAt, l.clock.windowAt = seal, l.now, l.now
	l.setDue(theMidpoint, l.now+window/2)
	l.setDue(theDeadline, l.now+window)
	l.openCourt()
	l.enter(pb.Phase_PHASE_VALIDATION)
}

// needSeal refuses a command that does not rest on the open epoch's seal.
func (s *state) needSeal(epoch uint64, sealID []byte) error {
	if err := cmp.Or(s.needEpoch(epoch), s.needSeed()); err != nil {
		return err
	}
	if want := s.summary.GetSeal().GetId(); !bytes.Equal(sealID, want) {
		return pb.Refuse(pb.Reason_REASON_DRIFTED, "the seal of epoch %d has ID %x, not %.32x; fetch it again", epoch, want, sealID)
	}
	return nil
}

func (s *state) needSeed() error {
	if s.court == nil {
		return pb.Refuse(pb.Reason_REASON_NOT_SEALED, "epoch %d is not sealed yet", s.number())
	}
	return nil
}
