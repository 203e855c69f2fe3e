package seccomp

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Listener hears of the calls whose verdict is SECCOMP_RET_USER_NOTIF. Once it is closed, they fail with ENOSYS.
type Listener int

// Call is one that waits. It is laid out as struct seccomp_notif.
type Call struct {
	id uint64
	// Thread is its caller, as the listener's process numbers that.
	Thread       uint32
	_            uint32
	number       uint32
	Architecture uint32
	_            uint64
	Arguments    [6]uint64
}

// Number says which call it is, as LoadNumber does.
func (c Call) Number() uint32 { return c.number &^ x32Bit }

// response is struct seccomp_notif_resp.
type response struct {
	id    uint64
	_     int64
	_     int32
	flags uint32
}

// Listen is Apply for a filter that makes calls wait. It fails with EBUSY under another listener's filter.
func Listen(steps Filter) (Listener, error) {
	fd, err := apply(steps, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER)
	return Listener(fd), err
}

// Serve lets each call go on once it has been passed to before. It returns when no process has the filter any more.
func (l Listener) Serve(before func(Call)) {
	defer unix.Close(int(l))
	for l.await() {
		var call Call
		if l.ioctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) { // either fails if a signal has ended the wait
			before(call)
			l.ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
		}
	}
}

func (l Listener) await() bool {
	for {
		polled := []unix.PollFd{{Fd: int32(l), Events: unix.POLLIN}}
		if _, err := unix.Poll(polled, -1); !errors.Is(err, unix.EINTR) {
			return err == nil && polled[0].Revents&unix.POLLHUP == 0
		}
	}
}

// ioctl goes on after a signal to the listener, or a call would wait for ever.
func (l Listener) ioctl(request uintptr, argument unsafe.Pointer) (succeeded bool) {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(l), request, uintptr(argument)); errno != unix.EINTR {
			return errno == 0
		}
	}
}
