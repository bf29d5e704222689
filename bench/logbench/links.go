//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Slow links are made below TCP, so that its windows and its slow start count.
// Keeper i reaches keeper j at 10.9.i.j, through a TUN device. This process holds
// each packet back, swaps its two addresses, and so returns it to the same machine.

const (
	device = "logbench"
	mtu    = 9000
	// maxBacklog is a link's buffer. Packets that would wait longer are lost.
	maxBacklog = 50 * time.Millisecond

	sourceAt, destinationAt, destinationPortAt = 12, 16, 22
)

func shaped() bool { return *roundTrip > 0 || *mbit > 0 }

// address returns where one keeper dials another, or where it listens if both are the same.
func address(from, to uint64) string {
	host := "127.0.0.1"
	if shaped() && from == to {
		host = "10.9.0.1"
	} else if shaped() {
		host = fmt.Sprintf("10.9.%d.%d", from, to)
	}
	return fmt.Sprintf("%s:%d", host, *basePort+int(to))
}

type packet struct {
	data *[mtu]byte
	size int
	due  time.Time
}

// buffers are used again, or collecting them would hold up the links.
var buffers = sync.Pool{New: func() any { return new([mtu]byte) }}

// uplink is what one keeper sends.
type uplink struct {
	packets chan packet
	freeAt  time.Time
}

func startLinks() {
	for _, other := range must(net.Interfaces()) {
		if other.Flags&net.FlagUp != 0 {
			panic("slow links need a new network namespace: run this under `unshare -rn`")
		}
	}
	fd, request := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)), must(unix.NewIfreq(device))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(0, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	for _, command := range []string{
		"address add 10.9.0.1/16 dev " + device,
		fmt.Sprintf("link set %s mtu %d txqueuelen 30000 up", device, mtu),
	} {
		ip := exec.Command("ip", strings.Fields(command)...)
		ip.Stderr = os.Stderr
		must(0, ip.Run())
	}
	tun := os.NewFile(uintptr(fd), device)
	uplinks := map[byte]*uplink{}
	for _, id := range ids {
		link := &uplink{packets: make(chan packet, 1<<16)}
		uplinks[byte(id)] = link
		go func() {
			for p := range link.packets {
				time.Sleep(time.Until(p.due))
				must(tun.Write(p.data[:p.size]))
				buffers.Put(p.data)
			}
		}()
	}
	go reflect(tun, uplinks)
}

func reflect(tun *os.File, uplinks map[byte]*uplink) {
	const ipv4 = 0x45 // the version, and a header with no options
	buffer := make([]byte, mtu)
	for {
		data := buffer[:must(tun.Read(buffer))]
		if data[0] != ipv4 {
			continue
		}
		source, destination := [4]byte(data[sourceAt:]), [4]byte(data[destinationAt:])
		copy(data[sourceAt:], destination[:])
		copy(data[destinationAt:], source[:])
		dialler, listener := destination[2], destination[3]
		if int(binary.BigEndian.Uint16(data[destinationPortAt:])) == *basePort+int(listener) {
			uplinks[dialler].send(data)
		} else {
			uplinks[listener].send(data)
		}
	}
}

func (l *uplink) send(data []byte) {
	now := time.Now()
	if l.freeAt.Before(now) {
		l.freeAt = now
	}
	if l.freeAt.Sub(now) > maxBacklog {
		return
	}
	if *mbit > 0 {
		l.freeAt = l.freeAt.Add(time.Duration(8*len(data)) * time.Microsecond / time.Duration(*mbit))
	}
	kept := buffers.Get().(*[mtu]byte)
	l.packets <- packet{kept, copy(kept[:], data), l.freeAt.Add(*roundTrip / 2)}
}
