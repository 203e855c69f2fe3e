package forward

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newService(t testing.TB, spread bool) Service {
	dir := t.TempDir()
	service := Service{List: filepath.Join(dir, "list"), Spread: filepath.Join(dir, "spread"), Senders: filepath.Join(dir, "senders")}
	if spread {
		must(0, os.WriteFile(service.Spread, nil, 0o600))
	}
	return service
}

func (s Service) publish(addresses ...string) {
	must(0, errors.Join(os.WriteFile(s.List+".new", []byte(strings.Join(addresses, "\n")), 0o600), os.Rename(s.List+".new", s.List)))
	time.Sleep(retryAfter)
}

func forward(t testing.TB, service Service) string {
	port := must(Open(service))
	f := must(Serve(port))
	t.Cleanup(func() { _ = f.Close(t.Context()) })
	return port.Address
}

func listen(t testing.TB, serve func(*net.TCPConn)) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				serve(conn.(*net.TCPConn))
			}()
		}
	}()
	return listener.Addr().String()
}

func reset(conn *net.TCPConn) {
	must(0, conn.SetLinger(0))
	conn.Close()
}

// named answers with its name and all that it was sent, once that has ended.
func named(t testing.TB, name string) string {
	return listen(t, func(conn *net.TCPConn) {
		sent, _ := io.ReadAll(conn)
		_, _ = conn.Write(append([]byte(name), sent...))
	})
}

// refusing is an address that nothing else can take.
func refusing(t testing.TB) string {
	conn := must(net.Dial("tcp", named(t, "")))
	t.Cleanup(func() { conn.Close() })
	return conn.LocalAddr().String()
}

func ask(address string, request []byte) (string, error) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	_, sendErr := conn.Write(request)
	_ = conn.(*net.TCPConn).CloseWrite()
	answer, err := io.ReadAll(conn)
	return string(answer), errors.Join(sendErr, err)
}

func TestConnectionsFollowTheList(t *testing.T) {
	a, b, c, dead := named(t, "a"), named(t, "b"), named(t, "c"), refusing(t)
	for spread, wants := range map[bool][]string{true: {"cccc", "aabb", "bbbb"}, false: {"cccc", "aaaa", "bbbb"}} {
		service := newService(t, spread)
		service.Initial = c
		address := forward(t, service)
		for i, list := range [][]string{nil, {a, b}, {strings.Replace(b, "127.0.0.1", "localhost", 1), dead}} {
			service.publish(list...)
			var got []string
			for range 4 {
				got = append(got, must(ask(address, nil)))
			}
			if slices.Sort(got); strings.Join(got, "") != wants[i] {
				t.Errorf("with spread %v, list %d was answered by %v", spread, i, got)
			}
		}
	}
}

func TestAConnectionWaitsOutARestartAndArrivesWhole(t *testing.T) {
	service, request := newService(t, true), make([]byte, 8<<20)
	must(rand.Read(request))
	service.publish(refusing(t))
	address := forward(t, service)
	next := named(t, "")
	go func() {
		service.publish()
		service.publish(next)
	}()
	if answer, err := ask(address, request); err != nil || !bytes.Equal([]byte(answer), request) {
		t.Errorf("got %d bytes, and %v", len(answer), err)
	}
}

func TestManyConnectionsArriveWholeWhileInstancesComeAndGo(t *testing.T) {
	service, stays := newService(t, true), named(t, "")
	leaves := must(net.Listen("tcp", "127.0.0.1:0"))
	service.publish(leaves.Addr().String(), stays)
	address := forward(t, service)
	// The first connection proves an instance that then dies, and is still listed.
	go func() {
		defer must(leaves.Accept()).Close()
		leaves.Close()
	}()
	must(ask(address, nil))
	var clients sync.WaitGroup
	for client := range 16 {
		clients.Go(func() {
			for round := range 20 {
				request := make([]byte, 1<<((client+round)%23)-1)
				must(rand.Read(request))
				if answer, err := ask(address, request); err != nil || answer != string(request) {
					t.Errorf("got %d of %d bytes, and %v", len(answer), len(request), err)
				}
			}
		})
	}
	clients.Wait()
}

func TestOnlyTheStartOfAnOutageIsWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &routes{service: newService(t, true)}
		for _, want := range []time.Duration{holdFor + retryAfter, 0} {
			began := time.Now()
			if _, err := r.dial(always); err == nil || time.Since(began) != want {
				t.Errorf("got %v after %v, not %v", err, time.Since(began), want)
			}
		}
	})
}

func TestABrokenAnswerDoesNotLookWhole(t *testing.T) {
	service := newService(t, true)
	service.publish(listen(t, func(conn *net.TCPConn) {
		_, _ = io.ReadAll(conn)
		_, _ = conn.Write([]byte("half"))
		reset(conn)
	}))
	address := forward(t, service)
	if answer, err := ask(address, nil); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("got %q and %v", answer, err)
	}
}

func TestDatagramsFollowTheListAndAreAnswered(t *testing.T) {
	service := newService(t, true)
	address := forward(t, service)
	client, buffer := must(net.Dial("udp", address)), make([]byte, 10)
	defer client.Close()
	for _, name := range []string{"a", "b"} {
		server := must(net.ListenPacket("udp", "127.0.0.1:0"))
		defer server.Close()
		service.publish(server.LocalAddr().String())
		must(client.Write([]byte("to ")))
		size, from, err := server.ReadFrom(buffer)
		must(server.WriteTo(append(buffer[:must(size, err)], name...), from))
		if got := string(buffer[:must(client.Read(buffer))]); got != "to "+name {
			t.Errorf("got %q from %s", got, name)
		}
	}
}

func TestADatagramIsAnsweredFromAnyAddressOfItsServer(t *testing.T) {
	service := newService(t, true)
	client, buffer := must(net.Dial("udp", forward(t, service))), make([]byte, 10)
	defer client.Close()
	server, stranger := must(net.ListenPacket("udp4", ":0")), must(net.ListenPacket("udp4", "127.0.0.1:0"))
	defer server.Close()
	defer stranger.Close()
	service.publish(strings.Replace(server.LocalAddr().String(), "0.0.0.0", "127.0.0.2", 1))
	must(client.Write([]byte("ping")))
	_, from, err := server.ReadFrom(buffer)
	must(stranger.WriteTo([]byte("noise"), must(from, err)))
	must(server.WriteTo([]byte("pong"), from))
	must(0, client.SetReadDeadline(time.Now().Add(time.Minute)))
	if size, err := client.Read(buffer); string(buffer[:size]) != "pong" {
		t.Errorf("got %q, %v", buffer[:size], err)
	}
}
