package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/tooltest"
)

// sky is two network namespaces, joined by a bearer that carries any IP packet.
type sky struct {
	t           *testing.T
	rate        int64 // bytes a second, each way
	roundTrip   time.Duration
	loss        float64
	shore, ship string
	// billed is all that either end has given it.
	billed atomic.Int64
}

const shipAddress, skyQueue = "10.0.2.1", 200 * time.Millisecond

func (s *sky) ip(format string, args ...any) {
	launch(s.t, []string{tooltest.Path(s.t, "ip")}, nil, strings.Fields(fmt.Sprintf(format, args...))...).exits(0)
}

// inside runs f in a namespace. Its thread must come back, since the nodes that it has started would end with it.
func inside(namespace string, f func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	enter := func(file *os.File) {
		defer file.Close()
		must(0, unix.Setns(int(file.Fd()), unix.CLONE_NEWNET))
	}
	defer enter(must(os.Open("/proc/thread-self/ns/net")))
	enter(must(os.Open("/run/netns/" + namespace)))
	f()
}

func (s *sky) end(addresses ...string) (namespace string, device *os.File) {
	namespace = fmt.Sprint("lodestar-", rand.Uint32())
	s.ip("netns add %s", namespace)
	s.t.Cleanup(func() { s.ip("netns delete %s", namespace) })
	inside(namespace, func() {
		fd, request := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)), must(unix.NewIfreq("sky"))
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		must(0, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
		device = os.NewFile(uintptr(fd), "sky")
	})
	s.t.Cleanup(func() { device.Close() })
	s.ip("-n %s link set lo up", namespace)
	s.ip("-n %s link set sky up", namespace)
	for _, address := range addresses {
		s.ip("-n %s address add %s/16 dev sky", namespace, address)
	}
	return namespace, device
}

func (s *sky) carry(from, to *os.File) {
	type packet struct {
		data    []byte
		arrives time.Time
	}
	flying := make(chan packet, 1<<16)
	defer close(flying)
	go func() {
		for p := range flying {
			time.Sleep(time.Until(p.arrives))
			_, _ = to.Write(p.data) // it is closed at the end
		}
	}()
	crossing := func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / time.Duration(s.rate) }
	for free := time.Now(); ; {
		data := make([]byte, 1500)
		size, err := from.Read(data)
		if err != nil {
			return
		}
		s.billed.Add(int64(size))
		if queue := max(time.Until(free), 0); queue <= skyQueue+crossing(4*len(data)) {
			if free = time.Now().Add(queue + crossing(size)); rand.Float64() >= s.loss {
				flying <- packet{data[:size], free.Add(s.roundTrip / 2)}
			}
		}
	}
}

// sail installs a ground and a ship of one computer, which is not told its bearer's rate. Commands run ashore.
func (s *sky) sail(program string) *installation {
	tooltest.Root(s.t)
	var shore, ship *os.File
	s.shore, shore = s.end("10.0.1.1", "10.0.1.2", "10.0.1.3")
	s.ship, ship = s.end(shipAddress)
	go s.carry(shore, ship)
	go s.carry(ship, shore)
	in, _, plan := newInstallationOf(s.t, program)
	in.out, in.clock.Speed = s.t.TempDir(), 1
	must(0, os.Remove(plan))
	in.init("ground: {node: 1, addresses: [10.0.1.1, 10.0.1.2, 10.0.1.3]}\n" +
		"clusters: [{name: ship, node: 2, machines: 1, quota: 1GB, addresses: [" + shipAddress + "], bearers: [{name: sky}]}]\n")
	in.program = wrapped(s.t, tooltest.Path(s.t, "nsenter"), "--net=/run/netns/"+s.ship, program)
	in.place(firstComputer)
	in.program = wrapped(s.t, tooltest.Path(s.t, "nsenter"), "--net=/run/netns/"+s.shore, program)
	in.place(three("ground")...)
	eventually(s.t, "the ground", func() bool {
		asking := launch(s.t, []string{in.program}, environment(in.out), "clusters")
		<-asking.Done
		return asking.Status.ExitStatus() == 0
	})
	in.operate("deploy", "--cluster", "ship", "-f", noisyApp(s.t, "first", 100))
	in.operate("wait", "first")
	return in
}

// download times TCP with BBR.
func (s *sky) download(size int64) time.Duration {
	var listener net.Listener
	var sender *net.TCPConn
	inside(s.ship, func() { listener = must(net.Listen("tcp", shipAddress+":0")) })
	defer listener.Close()
	began := time.Now()
	inside(s.shore, func() { sender = must(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))) })
	defer sender.Close()
	must(0, must(sender.SyscallConn()).Control(func(fd uintptr) {
		must(0, unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"))
	}))
	go func() { must(sender.Write(make([]byte, size))) }()
	receiver := must(listener.Accept())
	defer receiver.Close()
	must(io.CopyN(io.Discard, receiver, size))
	return time.Since(began)
}

// Each cell sends a minute's bytes. Lodestar's time is from the save until the app starts.
func TestBearersBesideTCP(t *testing.T) {
	const kbit, leo, geo = 125, 50 * time.Millisecond, 600 * time.Millisecond
	program := measuredProgram(t)
	for _, loss := range []float64{0, 0.01, 0.1} {
		for _, s := range []*sky{{rate: 88 * kbit, roundTrip: geo}, {rate: 256 * kbit, roundTrip: leo}, {rate: 10_000 * kbit, roundTrip: leo}, {rate: 10_000 * kbit, roundTrip: geo}} {
			t.Run(fmt.Sprintf("%dkbit,%v,loss=%v", s.rate/kbit, s.roundTrip, loss), func(t *testing.T) {
				t.Parallel()
				s.t, s.loss = t, loss
				in, size := s.sail(program), 60*s.rate
				app := heavyApp(t, "maps", size)
				write(t, app, "metadata: {name: maps}\nspec: {artifact: files, command: [sh, -c, 'echo $$ >$LODESTAR_DATA/pid.1; exec sleep 600']}\n")
				before := s.billed.Load()
				in.operate("deploy", "--cluster", "ship", "-f", app)
				saved := time.Now()
				in.awaitInstances(1, 1)
				took, cost := time.Since(saved), float64(s.billed.Load()-before)/float64(size)
				share := func(took time.Duration) float64 { return 100 * 60 / took.Seconds() / (1 - loss) }
				t.Logf("%.0f%% of the limit, where TCP gets %.0f%%; %.2f times the release's bytes", share(took), share(s.download(size)), cost)
			})
		}
	}
}

// Each time is from the start of deploy until wait returns, with a trial of 1 s.
func TestOneLineChangesAreShown(t *testing.T) {
	in := (&sky{t: t, rate: 2_500_000, roundTrip: 50 * time.Millisecond}).sail(measuredProgram(t))
	app := write(t, noisyApp(t, "web", 100), "metadata: {name: web}\nspec: {artifact: files, command: [sleep, '600'], rollout: {minHealthy: 1s}}\n")
	var times []time.Duration
	for version := range 20 {
		write(t, filepath.Join(filepath.Dir(app), "files", "line"), fmt.Sprint(version))
		began := time.Now()
		for _, args := range [][]string{{"deploy", "--cluster", "ship", "--priority", "urgent", "-f", app}, {"wait", "web"}} {
			c := launch(t, []string{in.program}, environment(in.out), args...)
			<-c.Done
			c.exits(0)
		}
		times = append(times, time.Since(began).Round(10*time.Millisecond))
	}
	t.Logf("at worst %v, of %v", slices.Max(times), times)
}
