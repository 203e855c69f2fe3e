package link

import (
	"testing"
	"time"

	"lodestar/internal/dtn/link/linktest"
)

func TestAHelloIsSaidUntilThePeerIsHeardAndAgainIfItStopsAnswering(t *testing.T) {
	t.Parallel()
	var keys linktest.Keys
	var now time.Duration
	greeter := NewGreeter(&keys, func() time.Duration { return now })
	said := func(datagrams int, answered bool) (hellos int) {
		for range datagrams {
			now += time.Second / 2
			hellos += len(greeter.Due(2, 1)) / linktest.HelloSize
			if answered {
				greeter.Heard(2)
			}
		}
		return hellos
	}
	for _, step := range []struct {
		name            string
		before          func()
		datagrams, want int
		answered        bool
	}{
		{"with the first keys", func() {}, 1000, 0, false},
		{"with a new key", keys.Rotate, 1000, 1, true},
		{"after a day's pause", func() { now += 24 * time.Hour }, 1000, 0, true},
		{"with no answer for a minute", func() {}, 120, 0, false},
		{"with none for two more", func() {}, 240, 2, false},
		{"in the next window of a one-way link", func() { now += time.Hour }, 470, 2, false},
	} {
		step.before()
		if got := said(step.datagrams, step.answered); got != step.want {
			t.Errorf("%s, %d hellos were said, and not %d", step.name, got, step.want)
		}
	}
}

func TestRepeatsOfAHelloFillEachOthersGaps(t *testing.T) {
	t.Parallel()
	keys := make([]linktest.Keys, 2)
	keys[0].Rotate()
	elapsed := func() time.Duration { return 0 }
	from, to := NewCodec(1, keys[0].Key, elapsed), NewCodec(2, keys[1].Key, elapsed)
	to.Use(Introductions{Hellos: &keys[1]})
	pieces := from.cutHello(source{node: 2}, keys[0].Hello(2))
	for step, piece := range [][]byte{pieces[1], pieces[0][:9], pieces[1], pieces[0]} {
		if len(piece) > MTU || keys[1].Edition() != 0 {
			t.Fatalf("before piece %d, of %d bytes, the receiver has key %d", step, len(piece), keys[1].Edition())
		}
		_, _, _ = to.open(piece, Opened{}) // a hello is no run
	}
	if keys[1].Edition() != 1 {
		t.Error("the hello was not put together")
	}
}

func TestStrangersGetFewAnswers(t *testing.T) {
	t.Parallel()
	var keys linktest.Keys
	var now time.Duration
	keys.Rotate()
	greeter, answers := NewGreeter(&keys, func() time.Duration { return now }), 0
	for ; now < time.Second; now += time.Millisecond {
		answers += len(greeter.Answer(7)) / linktest.HelloSize
	}
	if answers != int(time.Second/meetGap) || len(greeter.peers) > 0 {
		t.Errorf("1000 datagrams got %d answers, and %d peers are remembered", answers, len(greeter.peers))
	}
}
