package node

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"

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

// followAddresses gives this machine's addresses now, and after each change until ctx ends.
func followAddresses(ctx context.Context, give func([]string)) error {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	changes := os.NewFile(uintptr(fd), "netlink")
	if err := unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR}); err != nil {
		return errors.Join(err, changes.Close())
	}
	context.AfterFunc(ctx, func() { changes.Close() })
	give(ownAddresses())
	go func() {
		for {
			// What has changed is dropped unread, and ENOBUFS says only that much has.
			if _, err := changes.Read(make([]byte, 1)); err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
			give(ownAddresses())
		}
	}()
	return nil
}
