package faulthost

import (
	"net"
	"sync"
	"time"
)

// slack is how much unused time a lane may make up for, so that a late wake-up
// costs it no throughput.
const slack = 10 * time.Millisecond

// lane is one direction of the computer's network port, shared by its streams.
type lane struct {
	mu   sync.Mutex
	free time.Time
}

// carry waits until the lane has had time for some more bytes.
func (l *lane) carry(bytes int, rate int64) {
	l.mu.Lock()
	if earliest := time.Now().Add(-slack); l.free.Before(earliest) {
		l.free = earliest
	}
	l.free = l.free.Add(time.Duration(int64(bytes) * int64(time.Second) / rate))
	wait := time.Until(l.free)
	l.mu.Unlock()
	time.Sleep(wait)
}

type pacedConn struct {
	net.Conn
	computer *computer
	rate     int64
}

func (p pacedConn) Read(data []byte) (int, error) {
	n, err := p.Conn.Read(data)
	p.computer.down.carry(n, p.rate)
	return n, err
}

func (p pacedConn) Write(data []byte) (int, error) {
	p.computer.up.carry(len(data), p.rate)
	return p.Conn.Write(data)
}
