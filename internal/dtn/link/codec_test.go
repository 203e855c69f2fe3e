package link

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/world"
)

func sameKey(contact.Node) ([32]byte, bool) { return [32]byte{1}, true }

func codecs(from, to contact.Node) (*Codec, *Codec) {
	stopped := func() time.Duration { return 0 }
	return NewCodec(from, sameKey, stopped), NewCodec(to, sameKey, stopped)
}

func randomBytes(random *rand.Rand, n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

// wholeCode is a run of every symbol of one bundle's block.
func wholeCode(bundle []byte) *Run {
	shape := shapeFor(contentOverhead(0, 1) + chunkSize(len(bundle)))
	return &Run{
		From: 1, To: 2, Count: codeLength, incarnation: 77, stamp: uint32(world.Epoch.Unix()),
		lanes: []lane{{shape: shape, whole: &content{parts: 1, chunks: [][]byte{bundle}}}},
	}
}

func TestAnySufficientSymbolsRestoreABlock(t *testing.T) {
	t.Parallel()
	sealer, opener := codecs(1, 2)
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		bundle := randomBytes(random, 1+random.IntN(partSize>>random.IntN(12)))
		sent := wholeCode(bundle)
		datagrams, s := sealer.Seal(sent), stream{buffer: new(buffer)}
		opener.latest[source{node: 1}] = leftOut{incarnation: sent.incarnation, sequence: sent.sequence, oldest: sent.oldest, stamp: sent.stamp}
		var got [][]byte
		for _, i := range random.Perm(codeLength)[:sent.lanes[0].shape.sources] {
			run, _, err := opener.open(datagrams[i], Opened{})
			if err != nil || len(got) > 0 {
				t.Fatalf("seed %d: %v, or complete too soon", seed, err)
			}
			got = s.add(&run.lanes[0], symbolRange(run.lanes[0].first, 1))
		}
		if len(got) != 1 || !bytes.Equal(got[0], bundle) || s.buffer.bytes != 0 {
			t.Fatalf("seed %d: %d bytes were not restored", seed, len(bundle))
		}
	}
}

func TestDatagramsFitTheMTUAndTheirCharge(t *testing.T) {
	t.Parallel()
	run := wholeCode(make([]byte, maxSources*maxSymbol-5))
	run.From, run.To, run.sequence, run.oldest = math.MaxUint32, math.MaxUint32-1, maxSequence/2, maxSequence/2
	run.lanes[0].block = run.oldest + maxBlocks - 1
	sealer, _ := codecs(run.From, run.To)
	run.idle = true
	total, largest := int64(0), 0
	for _, d := range sealer.Seal(run) {
		total, largest = total+int64(len(d)+Headers), max(largest, len(d)+Headers)
	}
	if total != run.Bytes(run.Count) || largest != fullSize {
		t.Errorf("%d bytes were charged as %d; the largest datagram has %d", total, run.Bytes(run.Count), largest)
	}
}

func TestOnlyThePeersOwnDatagramsOpen(t *testing.T) {
	t.Parallel()
	sealer, opener := codecs(1, 2)
	secret := []byte("the release's secret settings")
	datagram := sealer.Seal(wholeCode(secret))[0]
	if bytes.Contains(datagram, secret) {
		t.Error("the bundle is readable")
	}
	for i := range datagram {
		damaged := slices.Clone(datagram)
		damaged[i] ^= 4
		_, _, flipped := opener.open(damaged, Opened{})
		if _, _, cut := opener.open(datagram[:i], Opened{}); flipped == nil || cut == nil {
			t.Fatalf("damage at byte %d passed", i)
		}
	}
	reflected := slices.Clone(datagram)
	reflected[1], reflected[2] = 2, 1
	if _, _, err := sealer.open(reflected, Opened{}); !errors.Is(err, ErrForeign) {
		t.Errorf("a reflected datagram gives %v", err)
	}
	datagram[0]++
	if _, _, err := opener.open(datagram, Opened{}); err == nil || !strings.Contains(err.Error(), "link format 2") {
		t.Errorf("a newer format gives %v", err)
	}
}

func TestARetiredPeerIsSoonShutOut(t *testing.T) {
	t.Parallel()
	var now time.Duration
	sealer, _ := codecs(1, 2)
	opener := NewCodec(2, func(contact.Node) ([32]byte, bool) { return [32]byte{1}, now == 0 }, func() time.Duration { return now })
	datagram := sealer.Seal(wholeCode([]byte("x")))[0]
	_, _, before := opener.open(datagram, Opened{})
	now = keyRefresh
	if _, _, after := opener.open(datagram, Opened{}); before != nil || after == nil {
		t.Errorf("before: %v; after: %v", before, after)
	}
}

func TestLongAcknowledgementsAreSplitAndSurviveTheWire(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	s := stream{buffer: new(buffer), incarnation: 9, next: 1 << 30, oldest: 1000}
	for block := range uint64(3000) {
		for range random.IntN(3) * random.IntN(100) {
			s.add(&lane{block: s.oldest + block, shape: shape{maxSources, 1}, whole: &content{parts: 1}}, symbolRange(random.IntN(250), 1+random.IntN(6)))
		}
	}
	sealer, opener := codecs(1, 2)
	next := s.oldest
	for _, a := range s.acks(channel{20, 3}) {
		datagram := sealer.Seal(&Run{From: 1, To: 2, Count: 1, status: &status{ack: a}})[0]
		run, _, err := opener.open(datagram, Opened{})
		if err != nil || !reflect.DeepEqual(run.status.ack, a) || len(datagram)+Headers > fullSize || a.base != next || a.final != (a.top == s.top()) {
			t.Fatalf("the acknowledgement from block %d, of %d bytes: %v", a.base, len(datagram), err)
		}
		next = a.top
	}
}

func TestUnfinishedBlocksHaveBoundedMemory(t *testing.T) {
	t.Parallel()
	s := stream{buffer: new(buffer)}
	for block := range uint64(7000) { // 22 minutes at 10 Mbit/s
		s.add(&lane{block: block, shape: shape{maxSources, maxSymbol}}, symbolRange(0, 100))
	}
	if first := s.acks(channel{})[0].holes[0]; s.buffer.bytes > bufferLimit || first.absent < 6000 {
		t.Errorf("%d bytes are held, and %d blocks reported absent", s.buffer.bytes, first.absent)
	}
}

func TestTheMeterErrsOnTheBadSideAndIgnoresReordering(t *testing.T) {
	t.Parallel()
	var m meter
	s := stream{}
	for sequence := uint64(0); sequence < 150_000; sequence += 400 {
		for _, part := range [][2]uint64{{4, 100}, {105, 2}, {104, 1}, {107, 293}} { // 1% lost, in fours
			s.admit(sequence+part[0], int(part[1]), true, &m)
		}
	}
	if c := m.estimate(); c.loss() < 0.01 || c.loss() > 0.014 || c.burst != 5 {
		t.Errorf("estimated %.4f in bursts of %d", c.loss(), c.burst)
	}
}

func TestParityMatchesTheBinomialWithoutBursts(t *testing.T) {
	t.Parallel()
	c := channel{level: 40, burst: 4}
	fails := func(n, parity int) float64 {
		chance, term := 1.0, math.Pow(1-c.loss(), float64(n))
		for lost := range parity + 1 {
			chance -= term
			term *= float64(n-lost) / float64(lost+1) * c.loss() / (1 - c.loss())
		}
		return chance
	}
	for _, sources := range []int{2, 10, 100, maxSources} {
		parity := parities.need(c, sources, 1000, false, false)
		if fails(sources+parity, parity) > residual || fails(sources+parity-1, parity-1) < residual {
			t.Errorf("%d sources get %d parity", sources, parity)
		}
	}
}

// probe is a radio that drops everything, and a user with endless work.
type probe struct{ received, tags uint64 }

func (*probe) Addresses(contact.Node, contact.BearerID) []netip.AddrPort { return nil }
func (*probe) Tunnels(contact.Node, contact.BearerID) []netip.AddrPort   { return nil }
func (*probe) Transmit(*Run, []netip.AddrPort)                           {}
func (*probe) Behind() bool                                              { return false }
func (*probe) Timing() Timing                                            { return Timing{Lead: time.Second} }
func (p *probe) Receive(contact.Node, []byte)                            { p.received++ }
func (*probe) Sent(contact.Node, uint64, time.Time)                      {}
func (*probe) Lost(contact.Node, uint64)                                 {}
func (*probe) Opened(contact.Node, contact.Contact)                      {}
func (*probe) Revised(contact.Node, contact.Contact)                     {}
func (*probe) Closed(contact.Node)                                       {}
func (*probe) Again(_ contact.Node, tag uint64) (Outgoing, bool) {
	return Outgoing{Tag: tag, Phantom: 70_000}, true
}

func (p *probe) Next(peer contact.Node, _ Class) (Outgoing, bool) {
	p.tags++
	return p.Again(peer, p.tags)
}

func probed() (*world.World, *Layer, *probe) {
	w, p := world.New(1), new(probe)
	plan, _ := contact.NewPlan(contact.Schedule{Contacts: []contact.Contact{contact.Always(1, 2, 32_000, 0), contact.Always(2, 1, 32_000, 0)}})
	var l *Layer
	w.NewHost("node", func(lp *world.Process) { l = New(lp, Config{Self: 2, Ground: 1, Plan: plan}, p) }).Start()
	l.Start(p)
	l.SetActive(true)
	w.Run(10 * time.Second)
	return w, l, p
}

func TestReplaysDoNothing(t *testing.T) {
	t.Parallel()
	w, l, p := probed()
	sealer, opener := codecs(1, 2)
	var recorded [][]byte
	for incarnation := range uint64(5) {
		run := wholeCode([]byte("intent"))
		run.incarnation, run.Count, run.stamp = incarnation+1, 3, uint32(l.Now().Unix())
		recorded = append(recorded, sealer.Seal(run)...)
	}
	var heard time.Time
	for round := range 2 {
		for _, d := range recorded {
			if _, err := opener.Hear(l, [][]byte{d}, nil, Arrival{}); err != nil {
				t.Fatal(err)
			}
		}
		if round == 0 {
			heard = l.Heard(1)
		}
		w.Run(time.Minute)
	}
	if p.received != 5 || !l.Heard(1).Equal(heard) || !l.Now().Equal(world.Epoch.Add(w.Now())) {
		t.Errorf("%d bundles were received; heard at %v; now %v", p.received, l.Heard(1), l.Now())
	}
}

func TestOldIncarnationsCannotSilenceALiveOne(t *testing.T) {
	t.Parallel()
	_, l, p := probed()
	for i, incarnation := range []uint64{9, 1, 2, 3, 9} {
		run := wholeCode([]byte("intent"))
		run.incarnation, run.sequence, run.lanes[0].block = incarnation, uint64(i), uint64(i)
		l.Hear(run, 0, 1, Arrival{})
	}
	if p.received != 5 {
		t.Errorf("%d of 5 bundles were received", p.received)
	}
}

func TestAnIncarnationEndsBeforeItsNoncesDo(t *testing.T) {
	t.Parallel()
	w, l, _ := probed()
	old := l.trunk(1).planned.sender
	old.sequence = maxSequence / 2
	w.Run(time.Minute)
	if s := l.trunk(1).planned.sender; s.incarnation == old.incarnation || s.sequence == 0 || s.sequence > 10_000 {
		t.Errorf("the link is at datagram %d", s.sequence)
	}
}

func TestASenderKeepsFewBytesOfWhatIsInFlight(t *testing.T) {
	t.Parallel()
	w, l, _ := probed()
	w.Run(24 * time.Hour)
	s, held := l.trunk(1).planned.sender, 0
	for _, b := range s.blocks {
		if b != nil && b.whole != nil {
			held += b.shape.size()
		}
	}
	if s.inFlight < 1600<<20 || held > 8<<20 {
		t.Errorf("%d bytes are held, of %d in flight", held, s.inFlight)
	}
}

// FuzzDatagrams plays a peer that has the key, and sends anything at all.
func FuzzDatagrams(f *testing.F) {
	_, l, _ := probed()
	a := &ack{incarnation: l.trunk(1).planned.sender.incarnation, heard: 100, channel: channel{9, 2}, top: 3, final: true,
		holes: []hole{{block: 0, missing: symbolRange(3, 4)}, {block: 1, absent: 1}}}
	symbols := wholeCode(make([]byte, 20))
	symbols.lanes[0].whole.cut(symbols.lanes[0].shape)
	f.Add(symbols.appendBody(nil, 0), symbols.appendBody(nil, 9), (&Run{Count: 1, status: &status{top: 4, ack: a}}).appendBody(nil, 0))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		w, l, _ := probed()
		_, opener := codecs(1, 2)
		if _, err := opener.Hear(l, [][]byte{first}, nil, Arrival{}); err == nil {
			t.Error("an unsealed datagram was accepted")
		}
		for i, body := range [][]byte{first, second, third} {
			if run := (&Run{From: 1, To: 2, Count: 1, incarnation: 1, sequence: uint64(i)}); run.readBody(body) {
				l.Hear(run, 0, 1, Arrival{})
			}
			w.Run(2 * time.Second)
		}
		if l.buffer.bytes < 0 || l.buffer.bytes > bufferLimit {
			t.Errorf("%d bytes are held", l.buffer.bytes)
		}
	})
}
