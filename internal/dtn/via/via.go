// Package via makes a socket leave by one bearer: through its interface, or from its source address.
package via

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// Exit is what a bearer's via stands for at one moment. The zero Exit leaves the choice to the system.
type Exit struct {
	// device is an interface's index, which changes if a modem is plugged in again.
	device int
	source netip.Addr
}

// Find looks up an interface's name, or the address that this computer has in a network.
func Find(via string) (Exit, error) {
	if via == "" {
		return Exit{}, nil
	}
	network, err := netip.ParsePrefix(via)
	if err != nil {
		device, err := net.InterfaceByName(via)
		if err != nil {
			return Exit{}, fmt.Errorf("this computer has no interface %s", via)
		}
		return Exit{device: device.Index}, nil
	}
	if network.IsSingleIP() {
		return Exit{source: network.Addr()}, nil
	}
	addresses, err := net.InterfaceAddrs()
	for _, address := range addresses {
		if own, err := netip.ParsePrefix(address.String()); err == nil && network.Contains(own.Addr()) {
			return Exit{source: own.Addr()}, nil
		}
	}
	return Exit{}, errors.Join(err, fmt.Errorf("this computer has no address in %s", via))
}

func (e Exit) control(_, _ string, raw syscall.RawConn) (err error) {
	if e.device == 0 {
		return nil
	}
	return errors.Join(raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, e.device) }), err)
}

// Listener gives the settings and the address of a UDP socket on any free port.
func (e Exit) Listener() (net.ListenConfig, string) {
	address := ":0"
	if e.source.IsValid() {
		address = netip.AddrPortFrom(e.source, 0).String()
	}
	return net.ListenConfig{Control: e.control}, address
}

// Dialer makes TCP connections.
func (e Exit) Dialer() *net.Dialer {
	dialer := &net.Dialer{Control: e.control}
	if e.source.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(e.source, 0))
	}
	return dialer
}
