package forward

import "golang.org/x/sys/unix"

// A client's write succeeds once the forwarder's socket has the bytes. So these must outlive the client, or be reported lost.

// stopListening first takes the clients that are in the queue.
func (s *streams) stopListening() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range unix.SOMAXCONN {
		if !s.accept() {
			break
		}
	}
	_ = unix.EpollCtl(s.poll, unix.EPOLL_CTL_DEL, s.listener, nil) // it has been added
	unix.Close(s.listener)
	s.listener = -1
}

// awaitsInstance is false for a client that has sent nothing by the end of its command.
func (s *streams) awaitsInstance(client *end) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.listener >= 0 || client.holdsBytes()
}

// isSending reports whether any client's bytes have yet to be passed on, or with orMay, whether any client has yet to end.
func (s *streams) isSending(orMay bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for client := range s.sending {
		if orMay || client.holdsBytes() {
			return true
		}
	}
	return false
}

// abort resets the connections whose clients have not ended, and reports whether any bytes were lost.
func (s *streams) abort() (lost bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for client := range s.sending {
		s.lost = s.lost || client.holdsBytes()
		if s.ends[client.id] == client { // any other has reached no instance
			s.hangUp(client, true)
		}
	}
	return s.lost
}

func (e *end) holdsBytes() bool {
	unread, _ := unix.IoctlGetInt(e.fd, unix.SIOCINQ) // any connected socket has it
	return len(e.pending) > 0 || unread > 0
}

// hasClosed reports whether the other side has sent its last, and so may never see a reset.
func (e *end) hasClosed() bool {
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(e.fd), Events: unix.POLLRDHUP}}, 0)
	return ready > 0
}
