package host

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Nobody signs early news, so no field of theirs may spare the challenge its check, or stop the host.
func TestFalseEarlyNewsCostAHostNoWork(t *testing.T) {
	for name, change := range map[string]func(*pb.Epoch){
		"the true rules":            func(*pb.Epoch) {},
		"rules that sign no such":   func(e *pb.Epoch) { e.Version = protocol.Version4 },
		"rules that the host lacks": func(e *pb.Epoch) { e.Version, e.Rules = protocol.Version+1, protocol.Version+1 },
		"a seal":                    func(e *pb.Epoch) { e.Seal = new(pb.Seal) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRecord(t, equalWeights(1)...)
				keepers := newFiveKeepers(r, false)
				keepers.all[0].lie = altering(func(m *pb.StreamBulletinsResponse) {
					news := new(pb.News)
					_ = proto.Unmarshal(m.GetNews(), news)
					e := news.GetEpoch()
					if working(e) && m.GetBulletin().GetStamp() > (e.GetWorkAt()+e.GetSealAt())/2 {
						e.Number, e.Challenge = e.GetNumber()+1, make([]byte, len(e.GetChallenge()))
						change(e)
						m.EarlyNews, _ = proto.Marshal(news)
					}
				})
				h := r.start(0, tireless, keepers.install)
				if score := r.settledScore(); score < tirelessScore*995/1000 {
					t.Errorf("it has a score of %d\n%s", score, h.log.String())
				}
			})
		})
	}
}

func TestEarlyNewsOfTheTrueChallengeSteerNothingElse(t *testing.T) {
	wantAllWorkFromEarlyNews(t, time.Second)
}

func TestWorkOnEarlyNewsOutlastsALateSecondSignature(t *testing.T) {
	wantAllWorkFromEarlyNews(t, 3*time.Second)
}

func wantAllWorkFromEarlyNews(t *testing.T, othersLag time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		r := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)})
		keepers := newFiveKeepers(r, false)
		keepers.all[0].lie = aheadOfTheOthers(func(e *pb.Epoch) { e.Version = protocol.Version2 })
		for _, k := range keepers.all[1:] {
			k.lie = altering(func(*pb.StreamBulletinsResponse) { time.Sleep(othersLag) })
		}
		r.start(0, tireless, keepers.install)
		time.Sleep(10 * time.Second)
		r.release()
		claim := r.net.Hosts[0].In(r.settle()).GetClaim()
		if claim.GetOpenedAt() == 0 || claim.GetScore() < tirelessScore*995/1000 {
			t.Errorf("the claim is {%v}", claim)
		}
	})
}

// aheadOfTheOthers sends the challenge as early news beside the last bulletin, and changes them.
func aheadOfTheOthers(change func(*pb.Epoch)) lie {
	var last *pb.StreamBulletinsResponse
	return altering(func(m *pb.StreamBulletinsResponse) {
		was, news := last, new(pb.News)
		_ = proto.Unmarshal(m.GetNews(), news)
		last = nil
		if !working(news.GetEpoch()) {
			last = proto.CloneOf(m)
		} else if was != nil {
			change(news.GetEpoch())
			m.Bulletin, m.News = was.GetBulletin(), was.GetNews()
			m.EarlyNews, _ = proto.Marshal(news)
		}
	})
}
