package lend

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"lodestar/internal/content/patch"
	"lodestar/internal/platform/footprint"
	"lodestar/internal/protocol/wire"
)

// Lender is a machine's side. Whoever mounts it must admit only controllers.
type Lender struct {
	labels map[string]string
	cores  int
	// spare is the memory that errands may have together.
	spare func() int64
	// answer is patch.Answer, somewhere.
	answer func(ctx context.Context, w io.Writer, request io.Reader, memory int) error

	mu   sync.Mutex
	load load
}

// NewLender lends the processor time that nothing else on this computer wants, and half of the memory.
func NewLender(labels map[string]string) *Lender {
	return &Lender{labels: labels, cores: runtime.NumCPU(), spare: spareMemory, answer: decoder{look: 2 * time.Second}.answer}
}

func spareMemory() int64 {
	proc, _ := procfs.NewDefaultFS() // reading then fails too
	info, err := proc.Meminfo()
	if err != nil || info.MemAvailableBytes == nil {
		return 0
	}
	// Apps in the agent's control group may have taken much of its limit.
	return min(int64(*info.MemAvailableBytes)/2, footprint.Memory()/4)
}

func (l *Lender) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPost {
		_, _ = w.Write(wire.Encode(offer{Labels: l.labels, Cores: l.cores, Memory: l.spare(), Format: patch.Version}))
		return
	}
	lanes, badLanes := strconv.ParseUint(r.URL.Query().Get("lanes"), 10, 8)
	memory, badMemory := strconv.ParseUint(r.URL.Query().Get("memory"), 10, 48)
	if badLanes != nil || badMemory != nil || lanes == 0 {
		http.Error(w, "the lanes and the memory must be numbers", http.StatusBadRequest)
		return
	}
	asked := load{int(lanes), int64(memory)}
	if !l.admit(asked) {
		http.Error(w, "this machine is busy", http.StatusServiceUnavailable)
		return
	}
	// The controller may send the next errand as soon as it has this answer.
	leave := sync.OnceFunc(func() { l.leave(asked) })
	defer leave()
	l.serve(w, r, int(memory), leave)
}

func (l *Lender) admit(asked load) bool {
	spare := l.spare()
	l.mu.Lock()
	defer l.mu.Unlock()
	admitted := l.load.takes(asked, l.cores, spare)
	if admitted {
		l.load.add(asked, 1)
	}
	return admitted
}

func (l *Lender) leave(asked load) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.load.add(asked, -1)
}

// stalled is how long a machine waits for a controller that neither sends nor reads.
const stalled = time.Minute

func (l *Lender) serve(w http.ResponseWriter, r *http.Request, memory int, decoded func()) {
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex()        // without it, beats end the request
	w.Header().Set("Connection", "close") // the request may be left unread
	output, input := io.Pipe()
	var both sync.WaitGroup
	defer both.Wait()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer output.Close()
	request := readerFunc(func(p []byte) (int, error) {
		_ = control.SetReadDeadline(time.Now().Add(stalled))
		defer control.SetReadDeadline(time.Time{}) //nolint:errcheck // The next read fails too.
		return r.Body.Read(p)
	})
	both.Go(func() { input.CloseWithError(l.answer(ctx, input, request, memory)) })
	answer, begun := bufio.NewReader(output), make(chan error, 1)
	both.Go(func() {
		_, err := answer.Peek(1)
		begun <- err
	})
	reply := writerFunc(func(p []byte) (int, error) {
		_ = control.SetWriteDeadline(time.Now().Add(stalled))
		return w.Write(p)
	})
	for {
		select {
		case err := <-begun:
			decoded()
			if err == nil {
				_, _ = reply.Write([]byte{answered})
				_, _ = answer.WriteTo(reply) // the controller sees that it is cut short
			}
			return
		case <-time.After(beat):
			if _, err := reply.Write([]byte{working}); err != nil || control.Flush() != nil {
				return
			}
		}
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }
