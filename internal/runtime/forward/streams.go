package forward

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// mostRounds is how many buffers one connection may pass before the others have their turn.
	mostRounds = 4
	edges      = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLET
	// listenerID is in the listener's events.
	listenerID = 0
)

// streams forwards one port's TCP connections, all from one goroutine with one buffer. With net.Dial
// and io.Copy, a new connection cost several times as much, and nginx makes one for each
// request: see journal/stable-addresses.md. Only one that must wait for an instance gets a goroutine.
type streams struct {
	routes         *routes
	poll, listener int

	mutex sync.Mutex
	// ends are by ID. A file's number would not do, since it is used again while its old events wait.
	ends   map[int32]*end
	lastID int32
	buffer []byte
	// sending has the clients that may yet send something.
	sending map[*end]bool
	// lost is set once bytes have been dropped that their client took for sent.
	lost bool
	// unanswered is that for a client which waited before it closed. It may have given up, so the next connection that is accepted counts as its retry.
	unanswered bool
	// newest is when the newest client began that has reached an instance.
	newest time.Time
}

// end is one of a connection's two sockets.
type end struct {
	id   int32
	fd   int
	peer *end
	// dialling is the listed address until the instance has accepted. Nothing is read
	// from the client before that, so another instance can be tried, and nothing is sent twice.
	dialling string
	// pending has been read from it, and its peer had no room. ended is set once nothing more will be read.
	pending []byte
	ended   bool
	// spoke is set once anything has been read from it.
	spoke bool
	// wasReset is set once it is known to be broken. The kernel tells of that once, so a read after a write finds a clean end.
	wasReset bool
	// began is when a client was accepted, and moved when its bytes were last passed on.
	began, moved time.Time
	// passed counts those bytes, and answered those that came before its peer's last.
	passed, answered int64
	// repeated is set while it is stalled, and a later connection seems to have taken its place.
	repeated bool
}

func newStreams(listener syscall.Conn, routes *routes) (s *streams, err error) {
	s = &streams{routes: routes, sending: map[*end]bool{}, ends: map[int32]*end{}, buffer: make([]byte, 64<<10)}
	if s.listener, err = duplicate(listener); err != nil {
		return nil, err
	}
	if s.poll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	return s, errors.Join(
		unix.SetNonblock(s.listener, true), unix.SetsockoptInt(s.listener, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.EpollCtl(s.poll, unix.EPOLL_CTL_ADD, s.listener, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: listenerID}))
}

func duplicate(socket syscall.Conn) (fd int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return -1, err
	}
	closed := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(closed, err)
}

// run ends only with its process.
func (s *streams) run() {
	for events := make([]unix.EpollEvent, 64); ; {
		count, _ := unix.EpollWait(s.poll, events, -1) // it fails only for a signal
		s.mutex.Lock()
		var short bool
		for _, event := range events[:max(0, count)] {
			if e := s.ends[event.Fd]; e != nil {
				s.handle(e, event.Events)
			} else if event.Fd == listenerID {
				short = !s.accept()
			}
		}
		s.mutex.Unlock()
		if short && count == 1 { // of files, most likely, and the client waits in the queue
			time.Sleep(time.Millisecond)
		}
	}
}

func (s *streams) accept() bool {
	fd, _, err := unix.Accept4(s.listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
	if err != nil {
		return false
	}
	client := &end{fd: fd, began: time.Now()}
	s.sending[client] = true
	if address, resolved := s.routes.proven(); !resolved.IsValid() {
		go s.seek(client)
	} else if server, err := connect(resolved); err != nil {
		go s.seek(client)
	} else {
		s.join(client, &end{fd: server, dialling: address})
	}
	return true
}

// connect does not wait. The kernel gives up after it has asked twice, which takes three seconds.
func connect(to netip.AddrPort) (int, error) {
	var address unix.Sockaddr = &unix.SockaddrInet6{Port: int(to.Port()), Addr: to.Addr().As16()}
	family := unix.AF_INET6
	if to.Addr().Is4() {
		family, address = unix.AF_INET, &unix.SockaddrInet4{Port: int(to.Port()), Addr: to.Addr().As4()}
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_SYNCNT, 1) // any TCP socket has it
	if err := unix.Connect(fd, address); err != nil && !errors.Is(err, unix.EINPROGRESS) {
		return -1, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// seek is the slow way to an instance, which looks names up, tries each, and waits.
func (s *streams) seek(client *end) {
	server := -1
	conn, err := s.routes.dial(func() bool { return s.awaitsInstance(client) })
	if err == nil {
		server, err = duplicate(conn.(*net.TCPConn))
		conn.Close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.drop(client, true)
	} else {
		s.noteArrival(client)
		s.join(client, &end{fd: server})
	}
}

func (s *streams) join(client, server *end) {
	client.peer, server.peer = server, client
	// However this process ends, the instance must not take the part that it has got for the whole.
	server.resetOnClose(true)
	if s.watch(server) != nil || server.dialling == "" && s.watch(client) != nil {
		s.hangUp(client, true)
	}
}

func (s *streams) watch(e *end) error {
	for s.lastID == listenerID || s.ends[s.lastID] != nil {
		s.lastID++
	}
	e.id, s.ends[s.lastID] = s.lastID, e
	s.lastID++
	return unix.EpollCtl(s.poll, unix.EPOLL_CTL_ADD, e.fd, &unix.EpollEvent{Events: edges, Fd: e.id})
}

func (s *streams) handle(e *end, events uint32) {
	switch {
	case e.dialling != "" && events&(unix.EPOLLERR|unix.EPOLLHUP) != 0:
		s.routes.note(e.dialling, nil)
		s.drop(e, false)
		go s.seek(e.peer)
		return
	case e.dialling != "":
		e.dialling = ""
		if s.watch(e.peer) != nil || s.pass(e.peer) != nil {
			s.hangUp(e, true)
			return
		}
		tune(e.fd)
		s.noteArrival(e.peer)
	}
	readable, awaited := events != unix.EPOLLOUT, len(e.peer.pending) > 0
	if readable && s.pass(e) != nil || awaited && s.pass(e.peer) != nil {
		s.hangUp(e, true)
	} else if e.ended && e.peer.ended {
		s.hangUp(e, false)
	}
}

// tune gives a socket the options that package net would. A client's own keep-alives reach only the forwarder.
func tune(fd int) {
	const seconds = 15
	for _, option := range [][3]int{
		{unix.IPPROTO_TCP, unix.TCP_NODELAY, 1}, {unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, seconds}, {unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, seconds},
		{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
	} {
		_ = unix.SetsockoptInt(fd, option[0], option[1], option[2]) // any TCP socket has them
	}
}

// pass copies from an end to its peer, until either would wait.
func (s *streams) pass(from *end) error {
	for range mostRounds {
		if from.ended {
			return nil
		}
		data := from.pending
		if len(data) == 0 {
			size, err := unix.Read(from.fd, s.buffer)
			switch {
			case errors.Is(err, unix.EAGAIN):
				from.pending = nil
				return nil
			case err != nil:
				return err
			case size == 0 && from.wasReset:
				return unix.ECONNRESET
			case size == 0:
				from.peer.resetOnClose(false)
				_ = unix.Shutdown(from.peer.fd, unix.SHUT_WR) // it fails if that end has gone too
				s.finish(from)
				return nil
			}
			data, from.spoke, from.peer.answered = s.buffer[:size], true, from.peer.passed
		}
		sent, err := unix.SendmsgN(from.peer.fd, data, nil, nil, unix.MSG_NOSIGNAL)
		if err != nil && !errors.Is(err, unix.EAGAIN) {
			// The peer has gone, but may have answered first, as a server does that refuses an
			// upload. The other direction passes that on, and then ends too.
			from.peer.wasReset = errors.Is(err, unix.ECONNRESET) || errors.Is(err, unix.ETIMEDOUT)
			from.pending = data
			s.finish(from)
			return nil
		}
		if sent > 0 {
			from.passed, from.moved, from.repeated = from.passed+int64(sent), time.Now(), false
		}
		from.pending = append(from.pending[:0], data[sent:]...)
		if len(from.pending) > 0 {
			return nil
		}
	}
	return unix.EpollCtl(s.poll, unix.EPOLL_CTL_MOD, from.fd, &unix.EpollEvent{Events: edges, Fd: from.id}) // which repeats its event
}

func (s *streams) finish(e *end) {
	if s.sending[e] {
		s.noteLoss(e)
	}
	delete(s.sending, e)
	e.ended, e.pending = true, nil
}

// hangUp ends a connection. One that is broken is reset, so that half an answer does not look like a whole one.
func (s *streams) hangUp(e *end, broken bool) {
	s.drop(e, broken)
	s.drop(e.peer, broken)
}

func (s *streams) drop(e *end, broken bool) {
	if broken {
		e.resetOnClose(true)
		e.wasReset = e.wasReset || !e.ended
	}
	s.finish(e)
	s.noteRepeats(e)
	unix.Close(e.fd)
	delete(s.ends, e.id)
}

func (e *end) resetOnClose(resets bool) {
	var linger unix.Linger
	if resets {
		linger.Onoff = 1
	}
	_ = unix.SetsockoptLinger(e.fd, unix.SOL_SOCKET, unix.SO_LINGER, &linger) // any socket has it
}
