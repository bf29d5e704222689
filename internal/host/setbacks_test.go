package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// settledScore returns host 0's sealed score in the open epoch, once that has settled.
func (r *record) settledScore() uint64 {
	return r.net.Hosts[0].In(r.settle()).GetClaim().GetScore()
}

// mustApply logs a command that the test cannot do without.
func (r *record) mustApply(post func() ledger.Result) {
	r.write(func() {
		if err := post().Err; err != nil {
			r.tb.Error(err)
		}
	})
}

func TestAHostThatMakesNoClaimOpensAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := newRecord(t, equalWeights(3)...), memdisk.New()
		r.startFrom(1, honest)
		h := r.start(0, honest, onDisk(dir))
		r.until(func(e *pb.Epoch) bool { return e.GetCounts().GetClaims() == 3 })
		h.stop()
		r.start(0, Plan{Target: 0}, onDisk(dir))
		own := r.net.Hosts[0].In(r.settle())
		if own.GetClaim().GetOpenedAt() == 0 {
			t.Errorf("the claim ended as %v", own.GetClaim().GetResolution().GetOutcome())
		}
	})
}

func TestHostClaimsOnceADebitIsUndone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(3)...)
		r.startFrom(1, honest)
		free, refused := r.account(0).GetBalance(), false
		transfer := func(id string, row *pb.Transfer) {
			row.Host = r.net.Hosts[0].Public()
			r.mustApply(func() ledger.Result { return r.net.Order(&pb.Order{Id: id, Transfers: []*pb.Transfer{row}}) })
		}
		r.start(0, honest, func(c *Config) {
			c.API = aroundClaim{c.API, func(post func() error) error {
				if refused {
					return post()
				}
				refused = true
				transfer("mistake", &pb.Transfer{Debit: free})
				defer transfer("undo", &pb.Transfer{Credit: free})
				return post()
			}}
		})
		score := r.settledScore()
		if score != testScore {
			t.Errorf("after a debit that was undone at once, the score is %d of %d", score, testScore)
		}
	})
}

// aroundClaim lets a test act before and after each post of a claim.
type aroundClaim struct {
	API
	around func(post func() error) error
}

func (a aroundClaim) PostClaim(ctx context.Context, q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	return new(pb.PostClaimResponse), a.around(func() error {
		_, err := a.API.PostClaim(ctx, q)
		return err
	})
}

func TestHostClaimsAgainOnceItsKeyIsPutBack(t *testing.T) {
	testmode.Full(t)
	for name, when := range map[string]struct{ beforeSeal, apart time.Duration }{
		"early":            {3 * time.Minute, 30 * time.Second},
		"in its last poll": {2 * time.Second, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := tunedRecord(t, func(p *pb.Params) { p.WorkMs = (3 * time.Minute).Milliseconds() }, equalWeights(3)...)
				machine := r.net.Hosts[0]
				var owner *ledgertest.Owner
				r.write(func() { owner = r.net.NewOwner("acme", ledgertest.Funds) })
				r.mustApply(func() ledger.Result { return owner.Give(owner.Adoption(machine, ledgertest.Funds)) })
				signer := machine.Successor("signer")
				r.mustApply(func() ledger.Result { return owner.Give(ledgertest.Replacement(signer)) })
				r.startFrom(1, honest)
				r.start(0, honest, func(c *Config) { c.Key, c.For = signer.Key, signer.For })
				e := r.until(func(e *pb.Epoch) bool { return e.GetCounts().GetClaims() == 3 })
				r.sleepUntil(e.GetSealAt() - when.beforeSeal.Milliseconds())
				for _, key := range []*ledgertest.Host{machine.Successor("mistake"), signer} {
					r.mustApply(func() ledger.Result { return owner.Give(ledgertest.Replacement(key)) })
					time.Sleep(when.apart)
				}
				r.until(working)
				score := r.settledScore()
				if score != testScore {
					t.Errorf("with its key put back, the host's score is %d of %d", score, testScore)
				}
			})
		})
	}
}

func TestAStopDuringASlowReadKeepsTheSavedWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const target = 4_000_000
		r, saved := tunedRecord(t, func(p *pb.Params) { p.WorkMs = time.Minute.Milliseconds() }, testScore), memdisk.New()
		plan, e := Plan{Target: target, Work: slowWork}, r.until(working)
		runFor := func(length time.Duration, dir disk.FS) (units uint64) {
			h := r.start(0, plan, onDisk(dir), oneCore)
			time.Sleep(length)
			h.stop()
			return r.savedTree(t, saved, e).Units()
		}
		before := runFor(10*time.Second, saved)
		after := runFor(2*time.Second, slowReads{saved, 3 * time.Second})
		time.Sleep(10 * time.Second)
		if after < before {
			t.Errorf("of %d saved units, %d are left", before, after)
		}
	})
}

// slowReads is a folder whose files take a while to open for reading.
type slowReads struct {
	disk.FS
	delay time.Duration
}

func (d slowReads) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if err == nil {
		time.Sleep(d.delay)
	}
	return f, err
}

func TestHostFindsACreditThatComesInItsLastPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(3)...)
		r.startFrom(0, honest)
		newcomer := r.net.NewHost("unfunded")
		r.write(func() { r.net.Hosts = append(r.net.Hosts, newcomer) })
		r.start(3, honest)
		r.sleepUntil(r.until(working).GetSealAt() - 3000)
		r.mustApply(func() ledger.Result {
			return r.net.Order(&pb.Order{Id: "late", Transfers: []*pb.Transfer{{Host: newcomer.Public(), Credit: ledgertest.Funds}}})
		})
		if newcomer.In(r.settle()).GetClaim().GetScore() == 0 {
			t.Error("the host made no claim")
		}
	})
}

func TestHostOpensAndVotesOnceItsKeyIsPutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(3)...)
		var backAt time.Time
		r.start(0, honest, (&tap{before: func(request proto.Message) error {
			switch request.(type) {
			case *pb.PostOpeningRequest, *pb.PostBallotRequest:
				if backAt.IsZero() {
					backAt = time.Now().Add(2 * time.Second)
				}
			}
			if time.Now().Before(backAt) {
				return pb.Refuse(pb.Reason_REASON_WRONG_KEY, "another key signs for this host")
			}
			return nil
		}}).install)
		r.startFrom(1, honest)
		r.wantPaid(r.settle(), 0, testScore)
	})
}
