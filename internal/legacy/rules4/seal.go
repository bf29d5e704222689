package rules4

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// openPlaceDivisor is the part of all places that goes by score alone, so that
// known hosts cannot shut others out by splitting their work into many claims.
const openPlaceDivisor = 16

// snapshot is what the seal freezes. It never changes.
type snapshot struct {
	// seal lacks the seed and the ID.
	seal   *pb.Seal
	claims []sealedClaim
	// members has every claimant and validator in order of key.
	members []member
}

// sealedClaim is an item of the sealed list.
type sealedClaim struct {
	host  protocol.Key
	score uint64
	// position is its host's among the members.
	position int32
	// expected is set if its host was accepted in the last epoch, so that validators need not wait for its opening.
	expected bool
}

// member is a host that takes part in a sealed epoch, under the name that it had at the seal.
type member struct {
	*account
	name     string
	earnings uint64
}

func (s *snapshot) brief(claim uint32, listed vote.Samples) vote.Brief {
	c := &s.claims[claim]
	return vote.Brief{Claim: claim, Host: c.host, Score: c.score, Listed: listed}
}

func (s *Epoch) known(a *account) bool { return isKnown(a.weightedEpoch, s.Number()) }

// seal freezes the snapshot. Only after this does any keeper sign for the seed.
func (l *Ledger) seal() {
	if places := int(l.params().GetMaxClaims()); int(l.counts().GetClaims()) > places {
		l.displace(places)
	}
	l.freeze()
	// Hosts have nothing to do until the seed exists, so they are not woken.
	l.summary.Phase, l.summary.SealedAt, l.signing = pb.Phase_PHASE_SEALED, l.now, signing{}
}

// freeze lists the members and their claims: those of known hosts first, and otherwise in order of key.
func (l *Ledger) freeze() {
	s := new(snapshot)
	var known, newcomers []*account
	for _, a := range l.bank.sorted() {
		h := &a.holding
		switch {
		case h.score == 0 && a.weight == 0:
			continue
		case h.score == 0:
		case l.known(a):
			known = append(known, a)
		default:
			newcomers = append(newcomers, a)
		}
		a.position = int32(len(s.members))
		s.members = append(s.members, member{a, h.name, h.earnings})
	}
	count := len(known) + len(newcomers)
	list, items := make([]*pb.Claim, count), make([]pb.Claim, count)
	s.claims = make([]sealedClaim, count)
	for i, a := range slices.Concat(known, newcomers) {
		h := &a.holding
		a.claim, s.claims[i] = int32(i), sealedClaim{a.key, h.score, a.position, a.weightedEpoch == l.Number()}
		list[i] = &items[i]
		list[i].Host, list[i].Score, list[i].Root = a.key[:], h.score, h.root[:]
	}
	s.seal = &pb.Seal{
		Epoch: l.Number(), Attempt: l.summary.GetAttempt(), CheckpointHash: l.beforeHash, Challenge: l.summary.GetChallenge(),
		ParamsHash: protocol.ParamsHash(l.params()), TableHash: l.table.Hash(), TotalWeight: l.table.Total(),
		ClaimsHash: protocol.ClaimsHash(list), Claims: uint32(count), KnownClaims: uint32(len(known)),
	}
	l.snapshot, l.counts().Claims = s, uint32(count)
}

// bidder is a claim in the contest for places.
type bidder struct {
	*account
	score uint64
	lot   [32]byte
}

// byScore puts the largest bonds first. Ties go by lot, so that neither speed nor choice of key wins.
func byScore(a, b bidder) int {
	return cmp.Or(cmp.Compare(b.score, a.score), bytes.Compare(a.lot[:], b.lot[:]))
}

// displace refunds the claims that get no place. Known hosts are ranked by
// weight: a score is still unproven, so fakes could push weight out of the table.
func (l *Ledger) displace(places int) {
	var known, rest []bidder
	for _, a := range l.bank.all {
		b := bidder{a, a.read().score, canon.New("lot").Bytes(l.summary.GetChallenge()).SumAfter(a.key[:])}
		switch {
		case b.score == 0:
		case l.known(a):
			known = append(known, b)
		default:
			rest = append(rest, b)
		}
	}
	slices.SortFunc(known, func(a, b bidder) int { return cmp.Or(cmp.Compare(b.weight, a.weight), byScore(a, b)) })
	kept := min(len(known), places-places/openPlaceDivisor)
	rest = append(rest, known[kept:]...)
	slices.SortFunc(rest, byScore)
	for _, b := range rest[places-kept:] {
		b.change((*holding).refund)
		l.counts().Displaced++
	}
}

// beginValidation completes the seal with its seed, and starts the window.
func (l *Ledger) beginValidation(seed []byte) {
	seal, window := proto.CloneOf(l.snapshot.seal), l.windows.validationMs
	seal.Seed = seed
	seal.Id = protocol.SealID(l.network, seal)
	l.summary.Seal, l.summary.SeedAt, l.summary.Midpoint, l.summary.Deadline = seal, l.now, l.now+window/2, l.now+window
	l.clock.lostMs = 0
	l.beginVoting()
	l.enter(pb.Phase_PHASE_VALIDATION)
}

// needSeal refuses a command that does not rest on the open epoch's seal.
func (s *Epoch) needSeal(epoch uint64, sealID []byte) error {
	if err := cmp.Or(s.needEpoch(epoch), s.needSeed()); err != nil {
		return err
	}
	if want := s.summary.GetSeal().GetId(); !bytes.Equal(sealID, want) {
		return pb.Refuse(pb.Reason_REASON_DRIFTED, "the seal of epoch %d has ID %x, not %.32x; fetch it again", epoch, want, sealID)
	}
	return nil
}

func (s *Epoch) needSeed() error {
	if s.voting == nil {
		return pb.Refuse(pb.Reason_REASON_NOT_SEALED, "epoch %d is not sealed yet", s.Number())
	}
	return nil
}
