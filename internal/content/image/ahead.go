package image

import (
	"fmt"
	"io"
)

// ahead reads a stream on a goroutine of its own. Reading a layer hashes it twice, which
// takes about as long as writing its files.
type ahead struct {
	full, empty chan []byte
	// err is set before full is closed.
	err        error
	held, rest []byte
}

const aheadBuffers, aheadSize = 4, 256 << 10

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

func (a *ahead) Read(p []byte) (int, error) {
	for len(a.rest) == 0 {
		if a.held != nil {
			a.empty <- a.held[:aheadSize]
		}
		var more bool
		a.held, more = <-a.full
		if !more {
			return 0, a.err
		}
		a.rest = a.held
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
