package bulletins

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/shallow"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Kept is how many of each keeper's last bulletins a server holds. That is a few seconds' worth at the busiest.
const Kept = 1024

// freshMs spares a busy log's bulletins their checks. Only beats would send them.
const freshMs = 250

// Board holds each keeper's last bulletins, and finds those that enough keepers have signed alike. It is safe for concurrent use.
type Board struct {
	// Network is the network's ID, and Roster returns the one that clients follow.
	Network []byte
	Roster  func() *pb.Roster
	// OnRevision fires when Latest has a new revision that hosts must hear of at once.
	OnRevision wake.Signal
	// Own is the ID of the keeper that this is part of, if any. Its signatures need no check.
	Own uint64
	// OnContradiction, if set, is told when two keepers contradict that one. It must not call the Board.
	OnContradiction func(Contradiction)

	latest atomic.Pointer[Confirmed]
	// early has no bulletin.
	early atomic.Pointer[Confirmed]
	onAdd wake.Signal

	mu sync.Mutex
	// signed has each keeper's own, oldest first, so that a faulty one crowds no other out.
	signed map[uint64][]*signed
}

// signed is a bulletin with one keeper's signature, which may be false.
type signed struct {
	*pb.Bulletin
	// news is set for the last of each message.
	news []byte
}

// Confirmed is a bulletin that enough keepers have signed, with its news. It never changes.
type Confirmed struct {
	Bulletin *pb.Bulletin
	// Encoded is News in binary form.
	Encoded []byte
	News    *pb.News
}

// isAsGoodAs reports whether a later bulletin is of the same revision, and hardly fresher.
func (c *Confirmed) isAsGoodAs(later *pb.Bulletin, news *pb.News) bool {
	return c != nil && news.GetEpoch().GetRevision() == c.News.GetEpoch().GetRevision() && later.GetStamp() < c.Bulletin.GetStamp()+freshMs
}

// Latest returns a confirmed bulletin of the newest revision, at most freshMs older than any other, or nil.
func (b *Board) Latest() *Confirmed { return b.latest.Load() }

// Announce takes the own keeper's news of a new revision. If they bring a challenge, hosts hear of it before another keeper has signed.
func (b *Board) Announce(news *pb.News, encoded []byte) {
	e, latest := news.GetEpoch(), b.Latest()
	if latest != nil && e.GetPhase() == pb.Phase_PHASE_WORK && !bytes.Equal(e.GetChallenge(), latest.News.GetEpoch().GetChallenge()) {
		b.early.Store(&Confirmed{Encoded: encoded, News: news})
		b.OnRevision.Fire()
	}
}

// Early returns the announced news in binary form, or nil if a confirmed bulletin has reached them.
func (b *Board) Early(latest *Confirmed) []byte {
	if early := b.early.Load(); early != nil && early.News.GetEpoch().GetRevision() > latest.News.GetEpoch().GetRevision() {
		return early.Encoded
	}
	return nil
}

func (b *Board) checker() Checker { return Checker{b.Network, b.Roster()} }

// Add takes some of a keeper's bulletins, in order, and the news of the last.
func (b *Board) Add(keeper uint64, bulletins []*pb.Bulletin, news []byte) {
	if len(bulletins) == 0 {
		return
	}
	defer b.onAdd.Fire()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.hold(keeper, bulletins, news)
	b.lookForContradictions(bulletins)
	// The slower of two keepers has sent last what both have.
	var ends []*signed
	for _, own := range b.signed {
		ends = append(ends, own[len(own)-1])
	}
	slices.SortFunc(ends, func(x, y *signed) int { return cmp.Compare(y.GetIndex(), x.GetIndex()) })
	for _, end := range ends {
		if b.Latest() != nil && end.GetIndex() <= b.Latest().Bulletin.GetIndex() || b.publish(end) {
			return
		}
	}
}

func (b *Board) hold(keeper uint64, bulletins []*pb.Bulletin, news []byte) {
	if b.signed == nil {
		b.signed = map[uint64][]*signed{}
	}
	// A keeper that starts again signs its log again.
	own := b.signed[keeper]
	for len(own) > 0 && own[len(own)-1].GetIndex() >= bulletins[0].GetIndex() {
		own = own[:len(own)-1]
	}
	for _, bulletin := range bulletins {
		own = append(own, &signed{Bulletin: bulletin})
	}
	own[len(own)-1].news = news
	b.signed[keeper] = own[max(len(own)-Kept, 0):]
	keepers := b.Roster().GetKeepers()
	maps.DeleteFunc(b.signed, func(id uint64, _ []*signed) bool { return protocol.FindKeeper(keepers, id) == nil })
}

// publish makes a bulletin the latest, if it is confirmed, has its news, and is worth a check of its signatures.
func (b *Board) publish(end *signed) bool {
	news, err := ReadNews(end.Bulletin, end.news)
	if err != nil || b.Latest().isAsGoodAs(end.Bulletin, news) {
		return false
	}
	bulletin := b.confirm(end.Bulletin)
	if bulletin == nil {
		return false
	}
	was := b.latest.Swap(&Confirmed{bulletin, end.news, news})
	e := news.GetEpoch()
	// The challenge follows within a round of the log, and would wait behind this.
	if was == nil || e.GetRevision() != was.News.GetEpoch().GetRevision() && e.GetPhase() != pb.Phase_PHASE_CHALLENGE {
		b.OnRevision.Fire()
	}
	return true
}

// confirm returns a bulletin with enough valid signatures, or nil. The caller holds the lock.
func (b *Board) confirm(wanted *pb.Bulletin) *pb.Bulletin {
	checker, hash := b.checker(), protocol.BulletinHash(b.Network, wanted)
	needed := protocol.KeepersForABulletin(len(checker.Roster.GetKeepers()))
	if wanted.GetGeneration() > checker.Roster.GetGeneration() {
		return nil // clients would refuse it until that roster is certified
	}
	var alike []*pb.KeeperSignature
	for keeper := range b.signed {
		if own := b.signedBy(keeper, wanted.GetIndex()); len(own.GetSignatures()) == 1 && areAlike(own, wanted) {
			alike = append(alike, &pb.KeeperSignature{Keeper: keeper, Signature: own.GetSignatures()[0].GetSignature()})
		}
	}
	if len(alike) < needed {
		return nil
	}
	if own := slices.IndexFunc(alike, func(s *pb.KeeperSignature) bool { return s.GetKeeper() == b.Own }); own > 0 {
		alike[0], alike[own] = alike[own], alike[0]
	}
	confirmed := shallow.Copy(wanted)
	confirmed.Signatures = nil
	for _, s := range alike {
		if len(confirmed.GetSignatures()) < needed && (s.GetKeeper() == b.Own || checker.isSigned(s.GetKeeper(), hash, s.GetSignature())) {
			confirmed.Signatures = append(confirmed.Signatures, s)
		}
	}
	if len(confirmed.GetSignatures()) < needed {
		return nil
	}
	return confirmed
}

// Await returns a bulletin once enough keepers have signed it. It returns nil if ctx ends, or no keeper
// comes nearer to its entry for some time. A keeper that is only behind would be no quicker if it were asked.
func (b *Board) Await(ctx context.Context, wanted *pb.Bulletin, patience time.Duration) *pb.Bulletin {
	stalled := time.NewTimer(patience)
	defer stalled.Stop()
	var furthest uint64
	for {
		added := b.onAdd.Wait()
		b.mu.Lock()
		confirmed, progress := b.confirm(wanted), b.progressTowards(wanted.GetIndex())
		b.mu.Unlock()
		if confirmed != nil {
			return confirmed
		}
		if progress > furthest {
			furthest = progress
			stalled.Reset(patience)
		}
		select {
		case <-added:
		case <-stalled.C:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

// progressTowards returns a number that grows whenever a keeper that is short of an entry signs a later one. The caller holds the lock.
func (b *Board) progressTowards(index uint64) (sum uint64) {
	for _, own := range b.signed {
		sum += min(own[len(own)-1].GetIndex(), index)
	}
	return sum
}
