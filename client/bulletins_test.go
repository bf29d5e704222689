package client

import (
	"context"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/merkle"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	entryEvery = 5 * time.Second
	// revisionEvery is no multiple of the beat, so that news and beats come apart.
	revisionEvery = 20 * entryEvery
)

// newsServer plays one server of a record that began at start. Its zero faults are none.
type newsServer struct {
	keepers []*mock
	start   time.Time
	// behind holds bulletins back, and slowClock the readings of clocks.
	behind, slowClock time.Duration
	// forges has one keeper sign false news, and replays answers every nonce as it did another.
	forges, replays bool
	// It also forges before forgesUntil, and from forgesFrom on if that is set.
	forgesUntil, forgesFrom time.Duration
	// silentFrom is when it sends no more, if that is set.
	silentFrom time.Duration
	// laggingFrom, if set, is when it begins to hold bulletins back by behind.
	laggingFrom time.Duration
	hosts       uint32
}

func (s *newsServer) bulletinAt(at time.Duration) *pb.StreamBulletinsResponse {
	at = max(at, 0).Truncate(entryEvery)
	e, signers := &pb.Epoch{Revision: 1 + uint64(at/revisionEvery)}, s.keepers[:2]
	b := &pb.Bulletin{Index: 1 + uint64(at/entryEvery), Stamp: at.Milliseconds(), Generation: 1}
	if s.forges || at < s.forgesUntil || s.forgesFrom > 0 && at >= s.forgesFrom {
		e.Revision, b.Index, signers = 1<<40, 1<<40, []*mock{signers[0], signers[0]}
	}
	news, _ := proto.Marshal(&pb.News{Epoch: e, Hosts: s.hosts})
	hash := sha256.Sum256(news)
	b.NewsHash = hash[:]
	for _, k := range signers {
		b.Signatures = append(b.Signatures, &pb.KeeperSignature{Keeper: k.id, Signature: k.signer.Sign(protocol.BulletinHash(k.signer.Network, b))})
	}
	return &pb.StreamBulletinsResponse{Bulletin: b, News: news}
}

func (m *mock) StreamBulletins(ctx context.Context, r *pb.StreamBulletinsRequest, stream *connect.ServerStream[pb.StreamBulletinsResponse]) error {
	return m.streamBulletins(ctx, r, stream.Send)
}

func (m *mock) streamBulletins(ctx context.Context, r *pb.StreamBulletinsRequest, send func(*pb.StreamBulletinsResponse) error) error {
	for s := m.news; ctx.Err() == nil; {
		at := time.Since(s.start)
		if at >= s.laggingFrom {
			at -= s.behind
		}
		if s.silentFrom == 0 || at < s.silentFrom {
			if err := send(s.bulletinAt(at)); err != nil {
				return err
			}
		}
		sleep(ctx, min(time.Duration(r.GetBeatMs())*time.Millisecond, revisionEvery-at%revisionEvery))
	}
	return ctx.Err()
}

func (m *mock) ReadClocks(_ context.Context, r *pb.ReadClocksRequest) (*pb.ReadClocksResponse, error) {
	s, answer := m.news, new(pb.ReadClocksResponse)
	root, at := merkle.Hash(protocol.NonceHash(r.GetNonce())), time.Since(s.start)
	if s.replays {
		root, at = merkle.Hash(protocol.NonceHash(nil)), at-s.behind
	}
	for _, k := range s.keepers {
		reading := &pb.ClockReading{Keeper: k.id, Now: at.Milliseconds(), Revision: 1 + uint64(at/revisionEvery), Generation: 1}
		reading.Signature = k.signer.Sign(protocol.ClockHash(k.signer.Network, root[:], reading))
		answer.Readings = append(answer.Readings, reading)
	}
	time.Sleep(s.slowClock)
	return answer, nil
}

// wantNewsOnTime follows a record through some revisions. The client's first choices of server have the given faults.
func wantNewsOnTime(t *testing.T, mostDials int32, faults ...newsServer) {
	const firstRevision, revisions = 3, 4
	network, mocks := startRelays(t, 5)
	c, preferred := newClient(t, network, mocks, Options{})
	start := time.Now().Add(-(firstRevision-1)*revisionEvery - entryEvery)
	for i, m := range preferred {
		m.news = new(newsServer)
		if i < len(faults) {
			m.news = &faults[i]
		}
		m.news.keepers, m.news.start = mocks, start
	}
	revision := uint64(firstRevision)
	for b, err := range c.Bulletins(t.Context()) {
		got, now := b.News.GetEpoch().GetRevision(), time.Since(start)
		if err != nil || got < revision || got > revision+1 || (now-time.Duration(b.Now)*time.Millisecond).Abs() > 2*time.Millisecond {
			t.Fatalf("at %v, after revision %d, came %+v, %v", now, revision, b, err)
		}
		if late := now - time.Duration(got-1)*revisionEvery; got > revision && late > 0 {
			t.Errorf("revision %d came %v late", got, late)
		}
		revision = got
		if revision == firstRevision+revisions {
			break
		}
	}
	if dials := total(mocks, dialsOf); dials > mostDials {
		t.Errorf("it dialled %d times", dials)
	}
}

func TestNewsComeOnTimeWhateverAServerDoes(t *testing.T) {
	testmode.Full(t)
	for name, c := range map[string]struct {
		faults    []newsServer
		mostDials int32
	}{
		"nothing":                  {nil, 2},
		"it falls silent":          {[]newsServer{{silentFrom: 3*revisionEvery - time.Second}}, 3},
		"it is a little behind":    {[]newsServer{{behind: 3 * time.Second}}, 2},
		"it is far behind":         {[]newsServer{{behind: 2 * revisionEvery}}, 3},
		"it forges":                {[]newsServer{{forges: true}}, 3},
		"it replays the past":      {[]newsServer{{behind: 2 * revisionEvery, replays: true}}, 3},
		"it delays the time":       {[]newsServer{{slowClock: 4 * time.Second}}, 2},
		"both fall silent in turn": {[]newsServer{{silentFrom: 2*revisionEvery + time.Minute}, {silentFrom: 3*revisionEvery - time.Second}}, 4},
		"all but one lie":          {[]newsServer{{forges: true}, {behind: time.Minute}, {behind: time.Minute, replays: true}, {forges: true}}, 50},
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) { wantNewsOnTime(t, c.mostDials, slices.Clone(c.faults)...) })
		})
	}
}

func TestAFalseAcknowledgementIsDropped(t *testing.T) {
	network, mocks := startMocks(t, 3)
	claim := &pb.Command{Kind: &pb.Command_Claim{Claim: &pb.Claim{Score: 5}}}
	b := &pb.Bulletin{PostsRoot: protocol.AcceptedHash(protocol.NetworkID(network), claim, nil)}
	for signers, k := range mocks[:2] {
		b.Signatures = append(b.Signatures, &pb.KeeperSignature{Keeper: k.id, Signature: k.signer.Sign(protocol.BulletinHash(k.signer.Network, b))})
		if kept := newCluster(network, Options{}).proven(claim, nil, &pb.Acknowledgement{Bulletin: b}) != nil; kept != (signers == 1) {
			t.Errorf("with %d signatures, it is kept: %v", signers+1, kept)
		}
	}
}
