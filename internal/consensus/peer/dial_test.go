package peer

import (
	"context"
	"net"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
)

func TestAKeeperIsReachedThroughANameServerThatIsSlowerThanAHandshakeMayBe(t *testing.T) {
	t.Parallel()
	const name = "two.invalid:7401"
	ca := must(pki.NewAuthority("test"))
	two := start(t, ca, 2, nil)
	lookUpSlowly := func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == name {
			time.Sleep(dialTimeout + time.Second)
			address = two.address
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	one := &keeper{Transport: New(Config{Identity: identity(ca, 1), KeyOf: pkitest.KeyOf, Dial: lookUpSlowly})}
	defer one.Close()
	two.SetMembers(map[uint64]string{1: "127.0.0.1:0"})
	one.SetMembers(map[uint64]string{2: name})
	resendUntilHeard(t, one, two, "hello")
	response, err := one.Client().Get(URL(2, "/"))
	if err != nil {
		t.Fatal(err)
	}
	_ = response.Body.Close()
}
