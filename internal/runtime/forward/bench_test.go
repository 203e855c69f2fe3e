package forward

import (
	"net/netip"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/runtime/shim"
)

// The client and the server block in the kernel, as two programs would. With package net they would
// take turns on one thread, and a direct exchange would seem to need no waking of anything.

func socket() int { return must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)) }

func onLoopback(port uint16) *unix.SockaddrInet4 {
	return &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: int(port)}
}

func echoOneAtATime(b *testing.B) netip.AddrPort {
	listener := socket()
	must(0, unix.Bind(listener, onLoopback(0)))
	must(0, unix.Listen(listener, 16))
	b.Cleanup(func() { must(0, unix.Shutdown(listener, unix.SHUT_RD)) })
	go func() {
		defer unix.Close(listener)
		buffer := make([]byte, 512)
		for conn, _, err := unix.Accept(listener); err == nil; conn, _, err = unix.Accept(listener) {
			for size, _ := unix.Read(conn, buffer); size > 0; size, _ = unix.Read(conn, buffer) {
				must(unix.Write(conn, buffer[:size]))
			}
			unix.Close(conn)
		}
	}()
	bound := must(unix.Getsockname(listener)).(*unix.SockaddrInet4)
	return netip.AddrPortFrom(netip.AddrFrom4(bound.Addr), uint16(bound.Port))
}

// BenchmarkRoundTrip times an exchange of 100 bytes, on an open connection and on a new one. The forwarder is a real shim.
func BenchmarkRoundTrip(b *testing.B) {
	service, direct := newService(b, true), echoOneAtATime(b)
	service.publish(direct.String())
	port, cmd := must(Open(service)), shim.Command("benchmark")
	defer port.Close()
	Hand(cmd, []Port{port})
	defer func() { _ = cmd.Wait() }()
	defer must(shim.Start(cmd, (*exec.Cmd).Start)).Close()
	for _, kind := range []string{"open", "new"} {
		b.Run(kind+"/direct", func(b *testing.B) { exchange(b, direct, kind == "new") })
		b.Run(kind+"/forwarded", func(b *testing.B) { exchange(b, netip.MustParseAddrPort(port.Address), kind == "new") })
	}
}

func exchange(b *testing.B, with netip.AddrPort, afresh bool) {
	conn, address, buffer := -1, onLoopback(with.Port()), make([]byte, 100)
	var took []time.Duration
	for b.Loop() {
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 300_000}, nil) // so that everyone has gone to sleep
		began := time.Now()
		if conn < 0 {
			conn = socket()
			must(0, unix.Connect(conn, address))
		}
		must(unix.Write(conn, buffer))
		if must(unix.Read(conn, buffer)) != len(buffer) {
			b.Fatal("the answer is short")
		}
		if took = append(took, time.Since(began)); afresh {
			unix.Close(conn)
			conn = -1
		}
	}
	unix.Close(conn)
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(took[len(took)/2].Microseconds()), "µs/p50")
	b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "µs/p99")
}
