package procs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
)

// ErrHidden is for a process whose files this one may not see.
var ErrHidden = errors.New("the process hides its files")

// Sockets lists the inodes of those that it has open. One that has ended has none.
func (p Process) Sockets() (inodes []uint64, err error) {
	// A first thread that has ended shows no files, so any that has some is asked.
	tasks := fmt.Sprintf("/proc/%d/task/", p.PID)
	threads, _ := os.ReadDir(tasks)
	for _, thread := range threads {
		dir := tasks + thread.Name() + "/fd/"
		open, err := os.ReadDir(dir)
		for i := 0; i < len(open) && !errors.Is(err, fs.ErrPermission); i++ {
			var target string
			var inode uint64
			target, err = os.Readlink(dir + open[i].Name())
			if _, other := fmt.Sscanf(target, "socket:[%d]", &inode); other == nil {
				inodes = append(inodes, inode)
			}
		}
		if errors.Is(err, fs.ErrPermission) && !p.Zombie {
			return nil, ErrHidden
		} else if len(open) > 0 {
			break
		}
	}
	return inodes, nil
}

// LoopbackListeners lists the inodes of the sockets that may take a TCP connection to a port of 127.0.0.1.
func LoopbackListeners(port int) (inodes []uint64) {
	const listening, any4, loopback4 = "0A", "00000000", "0100007F"
	addresses := []string{any4, loopback4, any4 + any4 + any4 + any4, any4 + any4 + "FFFF0000" + loopback4}
	for _, s := range socketsOn(port) {
		if s.state == listening && slices.Contains(addresses, s.address) {
			inodes = append(inodes, s.inode)
		}
	}
	return inodes
}

// HasClients reports whether any TCP connection to a port may be waiting for an answer.
func HasClients(port int) bool {
	const established, opening, halfClosed = "01", "03", "08"
	return slices.ContainsFunc(socketsOn(port), func(s socket) bool { return s.state == established || s.state == opening || s.state == halfClosed })
}

// socket has its local address and its state as the kernel writes them.
type socket struct {
	address, state string
	inode          uint64
}

// socketsOn lists the TCP sockets with one local port.
func socketsOn(port int) (sockets []socket) {
	const local, state, inode = 1, 3, 9
	suffix := fmt.Sprintf(":%04X", port)
	for _, table := range []string{"net/tcp", "net/tcp6"} {
		for line := range strings.Lines(string(read(os.Getpid(), table))) {
			if !strings.Contains(line, suffix) {
				continue
			}
			if fields := strings.Fields(line); len(fields) > inode && strings.HasSuffix(fields[local], suffix) {
				number, _ := strconv.ParseUint(fields[inode], 10, 64) // the kernel wrote it
				sockets = append(sockets, socket{strings.TrimSuffix(fields[local], suffix), fields[state], number})
			}
		}
	}
	return sockets
}
