package keeper_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// awaitMembers waits until each of the running keepers has its share, and counts the given voters.
func awaitMembers(c *keepertest.Cluster, members []uint64, running ...uint64) {
	c.Until("the change is complete", func() bool {
		return !slices.ContainsFunc(running, func(id uint64) bool {
			s := c.Status(id)
			return !s.GetReady() || !s.GetHoldsShare() || !slices.Equal(s.GetMembers(), members)
		})
	})
}

// secretsOf lists a keeper's shares and handovers by kind and generation.
func secretsOf(c *keepertest.Cluster, id uint64) (names []string) {
	for _, path := range get(filepath.Glob(c.Layout.Keys(id).Path("*-*"))) {
		kind, rest, _ := strings.Cut(filepath.Base(path), "-")
		names = append(names, kind+" "+rest[:1])
	}
	return names
}

func TestKeeperIsReplacedMidEpochAndOldSharesAreDestroyed(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Play()
	e := c.Seal(c.Hosts...)
	c.Change(1, 4)
	c.Start(4)
	awaitMembers(c, []uint64{2, 3, 4}, 2, 3, 4)
	c.Until("the keeper that left has no share", func() bool { return secretsOf(c, 1) == nil })
	c.Stop(1)
	c.Open(e, c.Hosts...)
	c.Vote(e, c.Hosts...)
	c.RunTo(3, pb.Phase_PHASE_WORK)
	for id := uint64(2); id <= 4; id++ {
		if got := secretsOf(c, id); !slices.Equal(got, []string{"share 2"}) {
			t.Errorf("keeper %d holds %v", id, got)
		}
	}
	// The seed and every commit now need the new keeper.
	c.Stop(2)
	c.Play()
	for epoch := uint64(1); epoch <= 3; epoch++ {
		get(proof.Verify(c.Network, provenBy(t, c, 4, epoch)))
	}
}

// replaceLeaderWhileOneIsDown returns a cluster whose keeper 1 is down, and whose leader has been replaced by keeper 6.
func replaceLeaderWhileOneIsDown(t *testing.T) (c *keepertest.Cluster, members []uint64) {
	c = keepertest.New(t, keepertest.Options{Keepers: 5})
	c.Stop(1)
	leader := c.Leader().GetKeeper()
	c.Change(leader, 6)
	c.Start(6)
	members = slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6}, func(id uint64) bool { return id == leader })
	awaitMembers(c, members, members[1:]...)
	c.Stop(leader)
	return c, members
}

func TestKeeperThatWasDownFindsALeaderItNeverKnewAndGetsItsShare(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	// A leader that leaves hands over to the highest ID, unless that lacks an entry just then. The set-up is then made again.
	const setUps = 20
	c, members := replaceLeaderWhileOneIsDown(t)
	for try := 1; c.Leader().GetKeeper() != 6; try++ {
		if try == setUps {
			t.Fatal("keeper 6 never leads, so keeper 1 would know the leader")
		}
		for _, id := range members[1:] {
			c.Stop(id)
		}
		c, members = replaceLeaderWhileOneIsDown(t)
	}
	c.Start(1)
	awaitMembers(c, members, 1)
	if got := secretsOf(c, 1); !slices.Equal(got, []string{"share 2"}) {
		t.Errorf("keeper 1 holds %v", got)
	}
	c.Stop(members[1])
	c.Stop(members[2])
	c.Play()
}

func TestKeeperThatIsGoneIsReplacedAndItsIDIsNeverReused(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Stop(3)
	c.Leader()
	// Keeper 2 alone could not sign for keepers 2 and 3.
	_, _, err := c.AsOperator().ChangeKeepers(t.Context(), operator.Change{Leave: 1, Genesis: c.Genesis})
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, err)
	c.Change(3, 0)
	c.Change(3, 0)
	awaitMembers(c, []uint64{1, 2}, 1, 2)
	if got := secretsOf(c, 2); !slices.Equal(got, []string{"share 2"}) {
		t.Errorf("after a failed change and a good one, keeper 2 holds %v", got)
	}
	c.Change(0, 5)
	c.Start(5)
	awaitMembers(c, []uint64{1, 2, 5}, 1, 2, 5)
	c.Stop(1)
	c.Play()
}

func TestLoneKeeperGetsCompanyAndThenLeaves(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Change(0, 2)
	c.Start(2)
	awaitMembers(c, []uint64{1, 2}, 1, 2)
	c.Change(1, 0)
	awaitMembers(c, []uint64{2}, 2)
	c.Stop(1)
	c.Play()
}

func TestCertificateIsRenewedWithoutARestart(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 2})
	file := c.Layout.Keys(1).Path(keys.CertificateFile)
	old := get(os.ReadFile(file))
	if renewed := get(c.AsOperator().Renew(t.Context(), c.Authority)); !slices.Equal(renewed, []uint64{1, 2}) {
		t.Errorf("renewed %v", renewed)
	}
	conn := get(tls.Dial("tcp", c.Network.GetKeepers()[0].GetAddress(), get(pki.ClientConfig(c.Authority.CertPEM))))
	defer conn.Close()
	stored := get(tls.LoadX509KeyPair(file, c.Layout.Keys(1).Path(keys.TLSKeyFile)))
	if slices.Equal(get(os.ReadFile(file)), old) || !conn.ConnectionState().PeerCertificates[0].Equal(stored.Leaf) {
		t.Error("the keeper has not stored a new certificate, or does not serve it")
	}
	others := string(get(os.ReadFile(c.Layout.Keys(2).Path(keys.CertificateFile))))
	signature := ed25519.Sign(c.Operator.Key, protocol.RenewalHash(c.Operator.Network, others))
	wantReason(t, pb.Reason_REASON_MALFORMED, failure(c.Client.At(1).Renew(t.Context(), &pb.RenewRequest{CertificatePem: others, Signature: signature})))
	c.Stop(1)
	c.Start(1)
	c.Leader()
}

func TestAPairRunsOnThoughOneHasLostItsCertificate(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 2})
	folder := c.Layout.Keys(1)
	for _, lost := range [][]string{{keys.CertificateFile}, {keys.TLSKeyFile}, {keys.CertificateFile, keys.TLSKeyFile}} {
		c.Stop(1)
		for _, name := range lost {
			get(0, os.Remove(folder.Path(name)))
		}
		c.Start(1)
		c.Leader()
		if expires := get(folder.Identity()).Expires(); expires.After(time.Now()) {
			t.Errorf("without %v, its own certificate lasts until %v, so no alert asks for a renewal", lost, expires)
		}
		c.Until("both are renewed", func() bool { return failure(c.AsOperator().Renew(t.Context(), c.Authority)) == nil })
		conn := get(tls.Dial("tcp", c.Network.GetKeepers()[0].GetAddress(), get(pki.ClientConfig(c.Authority.CertPEM))))
		get(0, conn.Close())
	}
	c.Play()
}

func TestARemovedKeeperSaysSo(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	// This client goes on asking the keeper that leaves.
	client, _ := web(t, c, true)
	c.Change(3, 0)
	awaitMembers(c, []uint64{1, 2}, 1, 2)
	for _, when := range []string{"at once", "after a restart"} {
		var text string
		c.Until("it says that it was removed, "+when, func() bool {
			_, text = fetch(client, urlOf(c, 3)+"/readyz", "")
			return strings.Contains(text, "has been removed; the keepers are now [1 2]")
		})
		if strings.Contains(text, "quorum") {
			t.Errorf("%s, /readyz gives %s", when, text)
		}
		wantMetric(t, c, 3, "assay_keeper_removed 1")
		c.Stop(3)
		c.Start(3)
	}
	wantMetric(t, c, 1, "assay_keeper_removed 0")
}
