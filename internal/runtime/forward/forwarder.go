package forward

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Forwarder serves one port.
type Forwarder struct {
	routes    *routes
	streams   *net.TCPListener
	datagrams *net.UDPConn
	// sending counts the goroutines that may hold something on its way to the service.
	sending sync.WaitGroup
}

// Serve takes a port over, and closes its files.
func Serve(port Port) (*Forwarder, error) {
	defer port.Close()
	streams, err := net.FileListener(port.Files[0])
	if err != nil {
		return nil, err
	}
	datagrams, err := net.FilePacketConn(port.Files[1])
	if err != nil {
		return nil, errors.Join(err, streams.Close())
	}
	f := &Forwarder{routes: &routes{service: port.Service}, streams: streams.(*net.TCPListener), datagrams: datagrams.(*net.UDPConn)}
	f.routes.refresh()
	f.sending.Go(f.accept)
	f.sending.Go(f.relayDatagrams)
	return f, nil
}

// Close first passes on what has already been sent, for so long at most. A job may write and exit at once.
func (f *Forwarder) Close(patience time.Duration) {
	end := time.Now().Add(patience)
	for (isReadable(f.streams) || isReadable(f.datagrams)) && time.Now().Before(end) {
		time.Sleep(time.Millisecond)
	}
	f.streams.Close()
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

func (f *Forwarder) accept() {
	for {
		client, err := f.streams.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // the machine is short of something, and the client waits in the queue
			time.Sleep(retryAfter)
			continue
		}
		f.sending.Add(1)
		go f.join(client)
	}
}

// join connects a client to an instance. Nothing is read from it before one has accepted, so nothing is ever sent twice.
func (f *Forwarder) join(client *net.TCPConn) {
	defer client.Close()
	conn, err := f.routes.dial()
	if err != nil {
		f.sending.Done()
		reset(client)
		return
	}
	server := conn.(*net.TCPConn)
	defer server.Close()
	var answering sync.WaitGroup
	answering.Go(func() { pass(client, server) })
	pass(server, client)
	f.sending.Done()
	answering.Wait()
}

var buffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}

// pass copies one direction, and ends it as its sender did: a broken answer must not look like a whole one.
// io.Copy would splice, which holds two further files for as long as a connection idles.
func pass(to, from *net.TCPConn) {
	buffer := buffers.Get().(*[32 << 10]byte)
	defer buffers.Put(buffer)
	_, err := io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, buffer[:])
	failure, _ := errors.AsType[*net.OpError](err)
	switch {
	case err == nil:
		_ = to.CloseWrite() // it fails if that end has gone too
	case failure != nil && failure.Op == "write":
		// The receiver has gone, but may have answered first, as a server does that refuses an upload.
		// The other direction passes that on, and then ends too.
	default:
		reset(to)
	}
}

func reset(conn *net.TCPConn) {
	_ = conn.SetLinger(0) // without it, the connection still ends
	conn.Close()
}
