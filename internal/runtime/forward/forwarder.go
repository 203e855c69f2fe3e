package forward

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Forwarder serves one port, for the rest of its process's life.
type Forwarder struct {
	routes    *routes
	streams   *streams
	datagrams *net.UDPConn
	// sending counts whatever may hold something on its way to the service.
	sending sync.WaitGroup
}

// Serve takes a port over, and closes its files.
func Serve(port Port) (*Forwarder, error) {
	defer port.Close()
	datagrams, err := net.FilePacketConn(port.Files[1])
	if err != nil {
		return nil, err
	}
	f := &Forwarder{routes: &routes{service: port.Service}, datagrams: datagrams.(*net.UDPConn)}
	if f.streams, err = newStreams(port.Files[0], f.routes, &f.sending); err != nil {
		return nil, err
	}
	f.routes.refresh()
	go f.streams.run()
	f.sending.Go(f.relayDatagrams)
	return f, nil
}

// Close first passes on what has already been sent, for so long at most. A job may write and exit at once.
func (f *Forwarder) Close(patience time.Duration) {
	end := time.Now().Add(patience)
	for f.streams.stopListening(); isReadable(f.datagrams) && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	f.datagrams.Close()
	sent := make(chan struct{})
	go func() {
		f.sending.Wait()
		close(sent)
	}()
	select {
	case <-sent:
	case <-time.After(time.Until(end)):
	}
}

func isReadable(socket syscall.Conn) (readable bool) {
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		readable = ready > 0 || errors.Is(err, unix.EINTR)
	}) == nil && readable
}
