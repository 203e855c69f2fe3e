// Package forward gives an instance a loopback port for each app that it uses, which leads to
// whichever instances of that app are healthy just then.
//
// The instance's own shim holds the ports. So they last exactly as long as the instance, whatever
// happens to the agent, and nothing has to find, restart or upgrade a forwarder. The agent only
// opens them, and keeps each app's list of addresses in a file.
package forward

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"sync"

	"lodestar/internal/runtime/shim"
)

// firstFile is the number of a child's first extra file.
const firstFile = 3

// A shim that forwards takes over here, and not in package shim, so that no other pays for initialising package net.
func init() {
	if task := shim.Errand(); task != "" {
		shim.Serve(begin(task))
	}
}

// Service says where an app's instances are found.
type Service struct {
	// List is a file with the host:port of each healthy instance.
	List string
	// Spread is a file that exists if the instances stand in for each other. Without it, only the first is used.
	Spread string
	// Senders is a file with a SendersText.
	Senders string
	// Initial is used until the list has had any address. A start may be given an unhealthy instance, to mend it.
	Initial string
}

// Port is a loopback port, for TCP and UDP, that nothing serves yet.
type Port struct {
	Service
	// Address is its host:port.
	Address string
	// To is set for one that Publish took, which has no Service and no UDP.
	To int `json:",omitempty"`
	// Files are its TCP listener and its UDP socket.
	Files []*os.File `json:"-"`
}

// Open takes a port. It is out of the kernel's choice, so it is never one that an instance is about to bind.
func Open(service Service) (port Port, err error) {
	const attempts = 20
	for range attempts {
		if port, err = open(service); err == nil {
			break
		}
	}
	return port, err
}

func open(service Service) (Port, error) {
	streams, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return Port{}, err
	}
	defer streams.Close()
	datagrams, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(streams.Addr().(*net.TCPAddr).AddrPort()))
	if err != nil {
		return Port{}, err
	}
	defer datagrams.Close()
	first, firstErr := streams.File()
	second, secondErr := datagrams.File()
	port := Port{Service: service, Address: streams.Addr().String(), Files: []*os.File{first, second}}
	if err = errors.Join(firstErr, secondErr); err != nil {
		port.Close()
	}
	return port, err
}

// Close lets go of this process's hold on the port.
func (p Port) Close() {
	for _, file := range p.Files {
		file.Close()
	}
}

// Hand has a shim that has yet to start serve some ports. Close them once it has started.
func Hand(cmd *exec.Cmd, ports []Port) {
	if len(ports) == 0 {
		return
	}
	for _, port := range ports {
		cmd.ExtraFiles = append(cmd.ExtraFiles, port.Files...)
	}
	task, _ := json.Marshal(ports) // it has only strings and numbers
	shim.GiveErrand(cmd, string(task))
}

// begin serves what Hand has passed on. The files are closed by then, so the command inherits none.
func begin(task string) (finish shim.Finish, err error) {
	var ports []Port
	if err := json.Unmarshal([]byte(task), &ports); err != nil {
		return nil, err
	}
	forwarders, next := make([]interface{ Close(context.Context) error }, len(ports)), uintptr(firstFile)
	for i, port := range ports {
		if port.To != 0 {
			port.Files = []*os.File{os.NewFile(next, port.Address)}
			forwarders[i], err = servePublished(port)
		} else {
			port.Files = []*os.File{os.NewFile(next, port.Address), os.NewFile(next+1, port.Address)}
			forwarders[i], err = Serve(port)
		}
		next += uintptr(len(port.Files))
		if err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context) error {
		var closing sync.WaitGroup
		errs := make([]error, len(forwarders))
		for i, f := range forwarders {
			closing.Go(func() { errs[i] = f.Close(ctx) })
		}
		closing.Wait()
		return errors.Join(errs...)
	}, nil
}
