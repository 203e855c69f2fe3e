package forward

import (
	"encoding/binary"
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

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
		if orMay || client.holdsBytes() && (!client.repeated || time.Since(client.moved) < holdFor) {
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
		s.lost = s.lost || client.holdsBytes() && !client.repeated
		if s.ends[client.id] == client { // any other has reached no instance
			s.hangUp(client, true)
		}
	}
	return s.lost || s.unanswered
}

const (
	// backlog is more than any farewell, and less than what holds up a client's FIN.
	backlog = 16 << 10
	// leastWait is less than any client gives an answer.
	leastWait = 500 * time.Millisecond
)

// noteLoss comes before a client's bytes are dropped. One that is still there is told by a reset.
func (s *streams) noteLoss(client *end) {
	held := client.held()
	large, runs, spoke := held >= backlog, s.listener >= 0, client.peer != nil && client.peer.spoke
	switch {
	case s.lost, held == 0, client.repeated:
	case !client.hasClosed() && (!large || runs && !client.isListedAs(closing)):
	case !large && spoke: // a farewell, such as TLS has, to an instance that has closed first
	case spoke && client.peer.ended && !client.peer.wasReset: // a refusal: an instance that dies with bytes unread resets
		s.unanswered = s.unanswered || !s.newest.After(client.began)
	case !large && client.waited() >= leastWait, runs && client.isListedAs(owned):
		s.unanswered = true
	default:
		s.lost = true
	}
}

// noteArrival follows an instance's accepting a client.
func (s *streams) noteArrival(client *end) {
	s.unanswered = false
	if client.began.After(s.newest) {
		s.newest = client.began
	}
}

// noteRepeats takes an upload that was answered for the retry of each that had stalled before it began, and had got less far.
func (s *streams) noteRepeats(retry *end) {
	if retry.began.IsZero() || retry.answered < backlog {
		return
	}
	for client := range s.sending {
		if len(client.pending) > 0 && client.moved.Before(retry.began) && client.passed < retry.answered {
			client.repeated = true
		}
	}
}

// waited is the time from the other side's last bytes to its FIN.
func (e *end) waited() time.Duration {
	info, err := unix.GetsockoptTCPInfo(e.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return (time.Duration(info.Last_data_recv) - time.Duration(info.Last_ack_recv)) * time.Millisecond
}

// These match what follows the addresses in the kernel's table of sockets.
const (
	// closing is FIN-WAIT-1, LAST-ACK or CLOSING: it has closed, though its FIN may still wait behind its bytes.
	closing = ` 0[49B] `
	// owned has an inode: a process can still read from it, though it may have shut its own side.
	owned = `( +\S+){6} +[1-9]`
)

// isListedAs looks at a client's own socket, which is on this machine.
func (e *end) isListedAs(state string) bool {
	name := func(address unix.Sockaddr, _ error) string {
		if a, ok := address.(*unix.SockaddrInet4); ok {
			return fmt.Sprintf("%08X:%04X", binary.NativeEndian.Uint32(a.Addr[:]), a.Port)
		}
		return "unknown"
	}
	// A socket of IPv6 has a prefix before each address.
	row := regexp.MustCompile(name(unix.Getpeername(e.fd)) + ` \w*` + name(unix.Getsockname(e.fd)) + state)
	return slices.ContainsFunc([]string{"tcp", "tcp6"}, func(table string) bool {
		sockets, _ := os.ReadFile("/proc/self/net/" + table) // a machine may have no IPv6
		return row.Match(sockets)
	})
}

func (e *end) holdsBytes() bool { return e.held() > 0 }

func (e *end) held() int {
	unread, _ := unix.IoctlGetInt(e.fd, unix.SIOCINQ) // any connected socket has it
	return len(e.pending) + unread
}

// hasClosed reports whether the other side has sent its last, and so may never see a reset.
func (e *end) hasClosed() bool {
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(e.fd), Events: unix.POLLRDHUP}}, 0)
	return ready > 0
}
