package node

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// mostAddresses keeps every list of an app's instances short. A machine with more says none.
const mostAddresses = 64

// ownAddresses lists those from which this machine may send, or none if it cannot tell.
func ownAddresses() (addresses []string) {
	all, _ := net.InterfaceAddrs() // none then
	for _, address := range all {
		if network, ok := address.(*net.IPNet); ok && (network.IP.To4() != nil || !network.IP.IsLinkLocalUnicast()) {
			addresses = append(addresses, network.IP.String())
		}
	}
	if len(addresses) > mostAddresses {
		return nil
	}
	slices.Sort(addresses)
	return addresses
}

// sourceAddress is the one from which a node last reached another computer of its site.
type sourceAddress struct{ last atomic.Pointer[string] }

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

func (s *sourceAddress) noting(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if local, ok := conn.LocalAddr().(*net.TCPAddr); ok && !local.IP.IsLoopback() && local.Zone == "" { // no other computer could use those
			s.last.Store(new(local.IP.String()))
		}
		return conn, nil
	}
}

// addressLook paces the looks for the kernel's news of addresses. Unlike a listing, one allocates nothing.
const addressLook = 2 * time.Second

// followAddresses gives this machine's addresses now, and after each change until ctx ends.
func followAddresses(ctx context.Context, give func([]string)) error {
	changes, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	if err := unix.Bind(changes, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR}); err != nil {
		return errors.Join(err, unix.Close(changes))
	}
	give(ownAddresses())
	go func() {
		defer unix.Close(changes)
		for looks := time.Tick(addressLook); ; {
			select {
			case <-ctx.Done():
				return
			case <-looks:
			}
			if hadNews(changes) {
				give(ownAddresses())
			}
		}
	}()
	return nil
}

// hadNews drops it unread. ENOBUFS says that there was more than the socket holds.
func hadNews(socket int) (had bool) {
	for {
		var first [1]byte
		if _, err := unix.Read(socket, first[:]); err != nil && !errors.Is(err, unix.ENOBUFS) {
			return had
		}
		had = true
	}
}
