package udp_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/udp"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/platform/loop/realloop"
)

// courier sends a list of bundles, again if they are Lost, and passes on what
// it receives.
type courier struct {
	links    *udp.Links
	bundles  [][]byte
	waiting  []uint64
	received chan []byte
}

func (c *courier) Next(peer contact.Node, worst link.Class) (link.Outgoing, bool) {
	if len(c.waiting) == 0 || worst < link.Routine {
		return link.Outgoing{}, false
	}
	tag := c.waiting[0]
	c.waiting = c.waiting[1:]
	return c.Again(peer, tag)
}

func (c *courier) Again(_ contact.Node, tag uint64) (link.Outgoing, bool) {
	return link.Outgoing{Tag: tag, Class: link.Routine, Bytes: c.bundles[tag-1]}, true
}

func (c *courier) Lost(peer contact.Node, tag uint64) {
	c.waiting = append(c.waiting, tag)
	c.links.Wake(peer)
}

func (c *courier) Receive(_ contact.Node, bundle []byte) { c.received <- bundle }
func (*courier) Sent(contact.Node, uint64, time.Time)    {}
func (*courier) Revised(contact.Node, contact.Contact)   {}
func (*courier) Opened(contact.Node, contact.Contact)    {}
func (*courier) Closed(contact.Node)                     {}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type network struct {
	speed   float64
	rate    int64
	delay   time.Duration
	weather emulator.LinkWeather
	// stranger is set if node 2 has no key for node 1 until it is introduced.
	stranger bool
}

// carry sends bundles from node 1 to both replicas of node 2, through the
// emulator, and returns the link's bytes and the fleet time taken.
func (n network) carry(t testing.TB, bundles [][]byte) (int64, time.Duration) {
	epoch, began := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), time.Now()
	now := func() time.Time { return epoch.Add(time.Duration(float64(time.Since(began)) * n.speed)) }
	plan := must(contact.NewPlan(contact.Schedule{Contacts: []contact.Contact{
		contact.Always(1, 2, n.rate, n.delay), contact.Always(2, 1, 32_000, n.delay),
	}}))
	loopback := netip.MustParseAddrPort("127.0.0.1:0")
	nodes := []contact.Node{1, 2, 2}
	var conns []udp.Conn
	sites := map[contact.Node][]netip.AddrPort{}
	for i, node := range nodes {
		conns = append(conns, must(udp.Listen(loopback.String())))
		sites[node] = append(sites[node], conns[i].LocalAddr().(*net.UDPAddr).AddrPort())
	}
	radio := must(emulator.Start(emulator.Config{
		Plan: plan, Weather: emulator.Weather{Links: []emulator.LinkWeather{n.weather}}, Epoch: epoch, Now: now, Speed: n.speed,
		Radios: map[contact.Node]netip.AddrPort{1: loopback, 2: loopback}, Sites: sites,
	}))
	defer radio.Close()

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	couriers, start := make([]*courier, len(nodes)), now()
	for i := len(nodes) - 1; i >= 0; i-- {
		lp := realloop.New(realloop.Config{Now: now, Speed: n.speed, Log: slog.Default()})
		c := &courier{received: make(chan []byte, 4*len(bundles))}
		known := !n.stranger || i == 0
		introductions := link.Introductions{Meet: func(_ contact.Node, text []byte) bool {
			known = string(text) == "node 1"
			return known
		}}
		if n.stranger && i == 0 {
			introductions.Own = []byte("node 1")
		}
		c.links = udp.Open(lp, link.Config{Self: nodes[i], Ground: 1, Plan: plan}, udp.Config{
			Conn:          conns[i],
			Addresses:     func(contact.Node) []netip.AddrPort { return []netip.AddrPort{radio.Address(nodes[i])} },
			Keys:          func(contact.Node) ([32]byte, bool) { return [32]byte{1}, known },
			Introductions: introductions,
		})
		defer c.links.Close()
		if couriers[i] = c; i == 0 {
			c.bundles = bundles
			for j := range bundles {
				c.waiting = append(c.waiting, uint64(j+1))
			}
		}
		c.links.Start(c)
		c.links.SetActive(i < 2)
		running.Go(func() { lp.Run(ctx) })
	}

	expect(ctx, t, couriers[1], bundles)
	took := now().Sub(start)
	// The follower asks for no repair, so if its own socket overflows it may lack some.
	expect(ctx, t, couriers[2], bundles[:1])
	return radio.Bytes()[contact.Link{From: 1, To: 2}], took
}

func expect(ctx context.Context, t testing.TB, c *courier, bundles [][]byte) {
	missing := map[[32]byte]bool{}
	for _, b := range bundles {
		missing[sha256.Sum256(b)] = true
	}
	for len(missing) > 0 {
		select {
		case b := <-c.received:
			delete(missing, sha256.Sum256(b))
		case <-ctx.Done():
			t.Fatalf("%d of %d bundles did not arrive", len(missing), len(bundles))
		}
	}
}

func randomBundles(count int, size func(i int) int) (bundles [][]byte, total int64) {
	random := rand.NewChaCha8([32]byte{})
	for i := range count {
		bundles = append(bundles, make([]byte, size(i)))
		total += int64(must(random.Read(bundles[i])))
	}
	return bundles, total
}

func TestRealBytesCrossAFoulLinkAtItsRate(t *testing.T) {
	sizes := []int{20, 1400, 1500, 30_000, 256 << 10, 700_000}
	bundles, total := randomBundles(60, func(i int) int { return sizes[i%len(sizes)] })
	for _, delay := range []time.Duration{3 * time.Second, 40 * time.Second} {
		n := network{speed: 100, rate: 100_000, delay: delay, weather: emulator.LinkWeather{
			Loss: 0.03, Burst: 8, Corrupt: 0.01, Duplicate: 0.02, Reorder: 0.02,
		}}
		sent, took := n.carry(t, bundles)
		if least := delay + time.Duration(total/n.rate)*time.Second; took < least || sent < total {
			t.Errorf("%d bytes took %v and %d on the link, which the plan does not allow", total, took, sent)
		}
	}
}

// BenchmarkLink sends 400 MiB over a link that is ten gigabits by the plan, so
// that the sockets and the processor set the pace.
func BenchmarkLink(b *testing.B) {
	for name, size := range map[string]int{"pieces": 256 << 10, "1kB": 1000} {
		b.Run(name, func(b *testing.B) {
			bundles, total := randomBundles(400<<20/size, func(int) int { return size })
			for b.Loop() {
				sent, took := network{speed: 100, rate: 12_500_000}.carry(b, bundles)
				b.ReportMetric(float64(sent)/float64(total), "bytes/byte")
				b.ReportMetric(float64(total)/1e4/took.Seconds(), "MB/s")
			}
		})
	}
}

func TestASmallReceiveBufferIsMentioned(t *testing.T) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err = errors.Join(err, conn.SetReadBuffer(100_000)); err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	lp := realloop.New(realloop.Config{Log: slog.New(slog.NewTextHandler(&log, nil))})
	defer udp.Open(lp, link.Config{Self: 1}, udp.Config{Conn: conn}).Close()
	if !strings.Contains(log.String(), "rmem_max allows 100 kB") {
		t.Errorf("the log has %q", log.String())
	}
}

func TestAStrangerIsHeardOnceItHasIntroducedItself(t *testing.T) {
	network{speed: 20, rate: 250_000, delay: time.Second, stranger: true}.carry(t, [][]byte{[]byte("charter")})
}

// pickyRoute refuses trains to one address, and counts those that it takes.
type pickyRoute struct {
	udp.Conn
	refuses netip.AddrPort
	trains  map[netip.AddrPort]int
}

func (p pickyRoute) WriteMsgUDPAddrPort(data, control []byte, to netip.AddrPort) (size, controlSize int, err error) {
	if control == nil {
		return len(data), 0, nil
	}
	p.trains[to]++
	if to == p.refuses {
		return 0, 0, errors.ErrUnsupported
	}
	return len(data), len(control), nil
}

func TestARouteThatRefusesTrainsCostsNoOtherItsOwn(t *testing.T) {
	picky, sound := netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.2:1")
	conn := pickyRoute{refuses: picky, trains: map[netip.AddrPort]int{}}
	socket := udp.NewSocket(conn)
	for range 3 {
		if err := socket.Write([][]byte{{1}, {2}}, []netip.AddrPort{picky, sound}); err != nil {
			t.Fatal(err)
		}
	}
	if conn.trains[picky] != 1 || conn.trains[sound] != 3 {
		t.Errorf("it tried these trains: %v", conn.trains)
	}
}
