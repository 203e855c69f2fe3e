package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/tooltest"
)

func (s *station) hosts() []string {
	return strings.Split(strings.ReplaceAll(s.variable("LODESTAR_ADDR"), "https://", ""), ",")
}

// behindNginx is the station as seen through an nginx with no setting but the
// replicas, which it takes in turn.
func (s *station) behindNginx() *station {
	t, dir := s.t, s.t.TempDir()
	t.Helper()
	// It borrows the first replica's certificate, and a port at that address, which no other test has.
	nginx, lender := tooltest.Path(t, "nginx"), s.node("ground/0")
	address, identity := net.JoinHostPort(lender.Listen.Host, "7443"), must(lender.Secrets()).Identity
	write(t, filepath.Join(dir, "crt"), string(identity.Certificate))
	write(t, filepath.Join(dir, "key"), string(identity.Key))
	config := write(t, filepath.Join(dir, "nginx.conf"), fmt.Sprintf(`daemon off; master_process off; pid pid; events {}
http {
  access_log off; client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
  upstream ground { server %s; }
  server { listen %s ssl; ssl_certificate crt; ssl_certificate_key key; location / { proxy_pass https://ground; } }
}`, strings.Join(s.hosts(), "; server "), address))
	launch(t, []string{nginx}, nil, "-p", dir, "-c", config, "-e", "stderr")
	eventually(t, "nginx", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	return s.with("LODESTAR_ADDR=https://" + address)
}

// wire carries connections to the replicas. pass is called, by one at a time,
// for the bytes that go up, and breaks their connection by returning false.
func (s *station) wire(pass func(bytes int) bool) *station {
	var line sync.Mutex
	carry := func(near, far net.Conn) {
		defer near.Close()
		defer far.Close()
		go func() { _, _ = io.Copy(near, far); near.Close() }()
		for buffer := make([]byte, 4096); ; {
			n, err := near.Read(buffer)
			line.Lock()
			passed := pass(n)
			line.Unlock()
			if _, writeErr := far.Write(buffer[:n]); err != nil || writeErr != nil || !passed {
				return
			}
		}
	}
	var urls []string
	for _, replica := range s.hosts() {
		host, _, _ := net.SplitHostPort(replica)
		listener := must(net.Listen("tcp", host+":0"))
		s.t.Cleanup(func() { listener.Close() })
		urls = append(urls, "https://"+listener.Addr().String())
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				if far, err := net.Dial("tcp", replica); err == nil {
					go carry(near, far)
				} else {
					near.Close()
				}
			}
		}()
	}
	return s.with("LODESTAR_ADDR=" + strings.Join(urls, ","))
}

// pace takes as long as a line does to pass some bytes.
func pace(bytes, perSecond int) bool {
	time.Sleep(time.Duration(bytes) * time.Second / time.Duration(perSecond))
	return true
}

func noise(size int) string {
	data := make([]byte, size)
	rand.Read(data)
	return string(data)
}

// bulkyApp is an app with a file of a size that nothing compresses.
func bulkyApp(t *testing.T, size int) string {
	t.Helper()
	app := script(t, "exec sleep 600", "")
	write(t, filepath.Join(filepath.Dir(app), "files", "model"), noise(size))
	return app
}

func TestCommandsWorkThroughADefaultNginx(t *testing.T) {
	t.Parallel()
	direct := newStationOf(t, "1GB")
	direct.startMoon()
	s := direct.behindNginx()
	s.run("deploy --cluster moon -f "+bulkyApp(t, 1000), 0)
	s.run("wait hello", 0, "running")

	// Both the release and its manifest are over nginx's limit on a body.
	app := bulkyApp(t, 3<<20)
	for number := range 5000 {
		write(t, filepath.Join(filepath.Dir(app), "files", fmt.Sprintf("%d-%x", number, noise(110))), "")
	}
	s.run("deploy --cluster mars -f "+app, 0, "generation 2")
	plan := strings.Repeat("# a plan of over a megabyte\n", 40_000) + "a contact +0 +86400 1 2 1000\na range +0 +86400 1 2 0\n"
	s.run("contacts apply --dry-run "+write(t, filepath.Join(t.TempDir(), "plan.ionrc"), plan), 0)
	s.run("backup "+filepath.Join(t.TempDir(), "backup"), 0)

	direct.killGround(1)
	s.awaitReplicas("the two that are left, each in its place", func(replicas []api.Replica) bool {
		if replicas[1].Error == "" {
			t.Fatalf("the dead replica was answered for: %+v", replicas)
		}
		return replicas[0].Index == 0 && replicas[2].Index == 2
	})
	for range 3 {
		s.run("deploy --cluster mars -f "+bulkyApp(t, 100_000), 0)
	}
	s.shows("alerts", "ground/1", string(api.ReplicaDown))
	s.shows("version", "Client:", "Ground:")
}

func TestADeployCrossesASlowUplink(t *testing.T) {
	t.Parallel()
	// The release takes longer than a connection may leave a ping unanswered.
	const size, bytesPerSecond = 600_000, 20_000
	var sent atomic.Int64
	newStationOf(t, "1GB").wire(func(bytes int) bool {
		sent.Add(int64(bytes))
		return pace(bytes, bytesPerSecond)
	}).run("deploy --cluster mars -f "+bulkyApp(t, size), 0)
	if sent.Load() > size*12/10 {
		t.Errorf("%d bytes went up for %d", sent.Load(), size)
	}
}

func TestABrokenUploadGoesOnWhereItWas(t *testing.T) {
	t.Parallel()
	const size, breakEvery = 48 << 20, 16 << 20
	var sent atomic.Int64
	s, app := newStationOf(t, "1GB"), bulkyApp(t, size)
	s.run("clusters", 0)
	s = s.wire(func(bytes int) bool { return sent.Add(int64(bytes))%breakEvery >= int64(bytes) })
	// The operator interrupts it too, and repeats the command.
	first := start(t, s.env, "deploy", "--cluster", "mars", "-f", app)
	eventually(t, "half the upload", func() bool { return sent.Load() > size/2 })
	<-first.interrupt().Done
	s.run("deploy --cluster mars -f "+app, 0)
	if sent.Load() > size*14/10 {
		t.Errorf("%d bytes went up for %d", sent.Load(), size)
	}
}

func TestAForeignCertificateAtOneAddressIsPassedOver(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	stranger := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a stranger was sent a request") }))
	defer stranger.Close()
	tinyDeploy(t, s.with("LODESTAR_ADDR="+stranger.URL+","+strings.Join(s.hosts()[1:], ",")).client(), "hello", "one", "mars")
	s.with("LODESTAR_ADDR="+stranger.URL).run("clusters", 1, "LODESTAR_CACERT")
}
