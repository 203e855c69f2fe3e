package gunzip

import "sync"

// symbol is a byte, or else 256 plus a place in the window before its output, which may not be known yet.
type symbol = uint16

const (
	windowSize = 32 << 10
	// outputSize bounds memory. What inflates further than this is finished on one core.
	outputSize = windowSize + 7*pieceSize
	// stride is how many symbols of a match are copied at once. slack is how far past outputSize the last may write.
	stride, slack = 8, 258 + 2*stride
	mostTrailers  = 4096
)

// output is a run of the stream. Its first windowSize symbols stand for the window, so that any match can be copied.
type output struct {
	symbols  [outputSize + slack]symbol
	count    int
	trailers []trailer
	// bytes has what each symbol stands for, once the window is known.
	bytes [1 << 16]byte
	// plain is the run itself, once resolved is closed.
	plain    []byte
	resolved chan struct{}
}

// trailer is what a member says of itself, and where in an output it ends.
type trailer struct {
	end       int
	sum, size uint32
}

var outputs = sync.Pool{New: func() any {
	o := new(output)
	for i := range windowSize {
		o.symbols[i] = symbol(256 + i)
	}
	for i := range 256 {
		o.bytes[i] = byte(i)
	}
	return o
}}

func newOutput() *output {
	o := outputs.Get().(*output)
	o.count, o.trailers, o.resolved = windowSize, o.trailers[:0], make(chan struct{})
	return o
}

func (o *output) isFull() bool { return o.count >= outputSize || len(o.trailers) >= mostTrailers }

// follow takes the window before the output, and moves that to its end.
func (o *output) follow(window *[windowSize]byte) {
	copy(o.bytes[256:], window[:])
	o.translate(window[:], o.symbols[o.count-windowSize:])
}

func (o *output) resolve() {
	defer close(o.resolved)
	size := o.count - windowSize
	if cap(o.plain) < size {
		o.plain = make([]byte, size, min(2*size, outputSize))
	}
	o.plain = o.plain[:size]
	o.translate(o.plain, o.symbols[windowSize:])
}

func (o *output) translate(into []byte, symbols []symbol) {
	bytes := &o.bytes
	for ; len(into) >= 8 && len(symbols) >= 8; into, symbols = into[8:], symbols[8:] {
		into[0], into[1], into[2], into[3] = bytes[symbols[0]], bytes[symbols[1]], bytes[symbols[2]], bytes[symbols[3]]
		into[4], into[5], into[6], into[7] = bytes[symbols[4]], bytes[symbols[5]], bytes[symbols[6]], bytes[symbols[7]]
	}
	for i := range into {
		into[i] = bytes[symbols[i]]
	}
}
