package forward

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strconv"
	"sync"
	"time"
)

// Publish takes a TCP port of the machine's, which is to lead to another. With no host, it is open on every IPv4 address.
func Publish(host string, port, to int) (Port, error) {
	listener, err := net.Listen("tcp4", net.JoinHostPort(host, strconv.Itoa(port)))
	if err != nil {
		return Port{}, err
	}
	defer listener.Close()
	file, err := listener.(*net.TCPListener).File()
	if err != nil {
		return Port{}, err
	}
	return Port{Address: listener.Addr().String(), To: to, Files: []*os.File{file}}, nil
}

// publisher serves a port that Publish took.
type publisher struct {
	listener net.Listener
	to       int
	running  sync.WaitGroup
}

func servePublished(port Port) (*publisher, error) {
	defer port.Close()
	listener, err := net.FileListener(port.Files[0])
	if err != nil {
		return nil, err
	}
	p := &publisher{listener: listener, to: port.To}
	p.running.Go(p.accept)
	return p, nil
}

func (p *publisher) accept() {
	for {
		client, err := p.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // it is out of files or memory, until a connection ends
			time.Sleep(retryAfter)
		default:
			p.running.Go(func() { p.pass(client.(*net.TCPConn)) })
		}
	}
}

// pass calls the address that the client called. From the loopback, a stranger would pass for the
// machine itself, which PostgreSQL, for one, lets in with no password.
func (p *publisher) pass(client *net.TCPConn) {
	defer client.Close()
	server, err := net.DialTCP("tcp4", nil, &net.TCPAddr{IP: client.LocalAddr().(*net.TCPAddr).IP, Port: p.to})
	if err != nil {
		abort(client)
		return
	}
	defer server.Close()
	var both sync.WaitGroup
	both.Go(func() { pour(server, client) })
	pour(client, server)
	both.Wait()
}

func abort(conn *net.TCPConn) { _, _ = conn.SetLinger(0), conn.Close() }

// pour resets a stream that is cut short, so that it never looks whole.
func pour(to, from *net.TCPConn) {
	_ = to.SetLinger(0) // for the shim's exit
	if _, err := io.Copy(to, from); err != nil {
		abort(to)
		abort(from)
		return
	}
	_, _ = to.SetLinger(-1), to.CloseWrite() // the other direction finds out if it has gone
}

// Close frees the port, and gives what the instance has last written a moment to get out.
func (p *publisher) Close(ctx context.Context) error {
	ctx, ended := context.WithTimeout(ctx, lastWords)
	err := p.listener.Close()
	go func() {
		p.running.Wait()
		ended()
	}()
	<-ctx.Done()
	return err
}
