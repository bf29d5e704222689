package run

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// Keepers' ports lie below those that systems give to outgoing connections,
// one of which could otherwise take the port of a keeper that is down.
// Most start at 32,768, and some virtual machines at 16,384.
const lowestPort, highestPort = 10_000, 16_383

// closers holds what a run lets go of at its end.
type closers []io.Closer

func (c *closers) release() {
	for _, closer := range *c {
		closer.Close()
	}
}

// ports holds a run's reservations.
type ports struct{ closers }

// reserve sets each address to a free one.
func (p *ports) reserve(addresses ...*string) (err error) {
	for _, address := range addresses {
		var reservation io.Closer
		if *address, reservation, err = ReservePort(); err != nil {
			return err
		}
		p.closers = append(p.closers, reservation)
	}
	return nil
}

// ReservePort returns a free loopback address. It holds the UDP port of the
// same number, which tells other runs on the machine to choose another.
func ReservePort() (address string, reservation io.Closer, err error) {
	const tries = 200
	for range tries {
		address = fmt.Sprintf("127.0.0.1:%d", lowestPort+rand.IntN(highestPort-lowestPort+1))
		if reservation, err = net.ListenPacket("udp", address); err != nil {
			continue
		}
		var listener net.Listener
		if listener, err = net.Listen("tcp", address); err == nil {
			return address, reservation, listener.Close()
		}
		reservation.Close()
	}
	return "", nil, errors.Join(errors.New("found no free loopback port"), err)
}
