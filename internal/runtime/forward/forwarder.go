package forward

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/wait"
)

// Forwarder serves one port, for the rest of its process's life.
type Forwarder struct {
	senders   *senders
	routes    *routes
	streams   *streams
	datagrams *net.UDPConn
	// relayed is closed once the last datagram has been passed on.
	relayed chan struct{}
}

// Serve takes a port over, and closes its files.
func Serve(port Port) (*Forwarder, error) {
	defer port.Close()
	datagrams, err := net.FilePacketConn(port.Files[1])
	if err != nil {
		return nil, err
	}
	f := &Forwarder{routes: &routes{service: port.Service}, senders: &senders{path: port.Senders}, datagrams: datagrams.(*net.UDPConn), relayed: make(chan struct{})}
	if f.streams, err = newStreams(port.Files[0], f.routes); err != nil {
		return nil, err
	}
	f.routes.refresh()
	go f.streams.run()
	go f.relayDatagrams()
	return f, nil
}

// lastWords is how long Close waits for a client that has sent nothing more, but has not closed either.
const lastWords = 2 * time.Second

// Close first passes on what has already been sent, until ctx ends, since a job may write and exit at once.
// It resets the connections that are left, and is an error if bytes that a client took for sent have not got through.
func (f *Forwarder) Close(ctx context.Context) error {
	began := time.Now()
	pause := func() bool { return wait.For(ctx, min(time.Millisecond+time.Since(began)/8, 50*time.Millisecond)) }
	f.streams.stopListening()
	for isReadable(f.datagrams) && time.Since(began) < lastWords && pause() {
	}
	f.datagrams.Close()
	select {
	case <-f.relayed:
	case <-ctx.Done():
	}
	for f.streams.isSending(time.Since(began) < lastWords) && pause() {
	}
	if lost := f.streams.abort(); lost {
		return fmt.Errorf("what it sent to %s did not all get through", filepath.Base(f.routes.service.List))
	}
	return nil
}

func isReadable(socket syscall.Conn) (readable bool) {
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		readable = ready > 0 || errors.Is(err, unix.EINTR)
	}) == nil && readable
}
