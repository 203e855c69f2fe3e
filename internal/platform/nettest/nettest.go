// Package nettest is a network in memory, on which a test can have a clock of its own.
// That clock moves only while all the test's goroutines wait, so no timeout
// can pass because the machine is busy or its disk is slow.
package nettest

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// Test is synctest.Test, with a last minute in which the timeouts that are left can pass.
// It cannot run code that shares a zstd coder with other tests, since that holds a channel.
func Test(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t)
	})
}

var (
	listeners sync.Map
	ports     atomic.Int32
)

// newAddress has a port that no real socket can have.
func newAddress() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1<<16 + int(ports.Add(1))}
}

type listener struct {
	address net.Addr
	calls   chan net.Conn
	open    context.Context
	close   context.CancelFunc
	// test ends after the cleanups that were added since the listener was made.
	test context.Context
}

// Listen returns a listener that only Dial reaches. It and its connections end with the test.
func Listen(t testing.TB) net.Listener {
	test, end := context.WithCancel(context.Background())
	t.Cleanup(end)
	l := &listener{address: newAddress(), calls: make(chan net.Conn), test: test}
	l.open, l.close = context.WithCancel(test)
	listeners.Store(l.address.String(), l)
	return l
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Close() error {
	l.close()
	return nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.calls:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

// Dial waits until a listener accepts it.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	found, _ := listeners.Load(address)
	if l, ok := found.(*listener); ok && l.open.Err() == nil {
		near, far := connect(l.test)
		from := newAddress()
		select {
		case l.calls <- addressed{far, l.address, from}:
			return addressed{near, from, l.address}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.open.Done():
		}
	}
	return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
}

type addressed struct {
	net.Conn
	local, remote net.Addr
}

func (a addressed) LocalAddr() net.Addr  { return a.local }
func (a addressed) RemoteAddr() net.Addr { return a.remote }

// connect is net.Pipe with a buffer each way, since TLS has both ends write at once.
func connect(ctx context.Context) (near, far net.Conn) {
	near, nearInside := net.Pipe()
	far, farInside := net.Pipe()
	context.AfterFunc(ctx, func() { _, _ = nearInside.Close(), farInside.Close() })
	go pass(nearInside, farInside)
	go pass(farInside, nearInside)
	return near, far
}

// pass hangs up once all that was written has been read.
func pass(from, to net.Conn) {
	const mostWrites, mostBytes = 64, 16 << 10
	writes := make(chan []byte, mostWrites)
	go func() {
		defer to.Close()
		for data := range writes {
			_, _ = to.Write(data) // as on a socket, it is lost if that end has gone
		}
	}()
	defer close(writes)
	for {
		data := make([]byte, mostBytes)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		writes <- data[:n]
	}
}

// NewServer is httptest.NewUnstartedServer on this network.
func NewServer(t testing.TB, handler http.Handler) *httptest.Server {
	return &httptest.Server{Listener: Listen(t), Config: &http.Server{Handler: handler}}
}

// ClientOf is the client of such a server that has been started.
func ClientOf(server *httptest.Server) *http.Client {
	transport := server.Client().Transport.(*http.Transport).Clone()
	transport.DialContext = Dial
	return &http.Client{Transport: transport}
}

// Patient is a transport for a test on the real clock. It gives up no request before the test ends.
func Patient(t testing.TB) http.RoundTripper {
	return patient{&http.Transport{DialContext: Dial}, t.Context()}
}

type patient struct {
	transport http.RoundTripper
	test      context.Context
}

func (p patient) RoundTrip(request *http.Request) (*http.Response, error) {
	return p.transport.RoundTrip(request.WithContext(p.test))
}
