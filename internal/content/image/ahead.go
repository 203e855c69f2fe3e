package image

import (
	"fmt"
	"io"
)

// ahead reads a stream on a goroutine of its own.
type ahead struct {
	full, empty chan []byte
	// err is set before full is closed.
	err        error
	held, rest []byte
}

const aheadBuffers, aheadSize = 8, 256 << 10

// readAhead returns a reader that must be closed before the stream is used again.
func readAhead(stream io.Reader) *ahead {
	a := &ahead{full: make(chan []byte, aheadBuffers), empty: make(chan []byte, aheadBuffers)}
	for range aheadBuffers {
		a.empty <- make([]byte, aheadSize)
	}
	go func() {
		defer close(a.full)
		defer func() {
			if fault := recover(); fault != nil { // as in readLayer
				a.err = fmt.Errorf("it cannot be read: %v", fault)
			}
		}()
		for buf := range a.empty {
			filled := 0
			for filled < len(buf) && a.err == nil {
				n, err := stream.Read(buf[filled:])
				filled, a.err = filled+n, err
			}
			a.full <- buf[:filled]
			if a.err != nil {
				return
			}
		}
	}()
	return a
}

// peek gives the next bytes, which stay until they are read. It gives none only at the end.
func (a *ahead) peek() []byte {
	for more := true; more && len(a.rest) == 0; {
		if a.held != nil {
			a.empty <- a.held[:aheadSize]
		}
		a.held, more = <-a.full
		a.rest = a.held
	}
	return a.rest
}

func (a *ahead) Read(p []byte) (int, error) {
	if len(a.peek()) == 0 {
		return 0, a.err
	}
	n := copy(p, a.rest)
	a.rest = a.rest[n:]
	return n, nil
}

func (a *ahead) Close() {
	close(a.empty)
	for range a.full { //nolint:revive // It waits for the goroutine.
	}
}
