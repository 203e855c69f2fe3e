package custody

import (
	"errors"
	"slices"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/protocol/message"
)

// watchedTrust calls used after each signature that it has checked.
type watchedTrust struct {
	message.Trust
	used func()
}

func (w *watchedTrust) Verify(from contact.Node, data, signature []byte) bool {
	defer w.used()
	return w.Trust.Verify(from, data, signature)
}

func TestAWideGroundsWorkersPassOnlyWhatThePresentKeysSigned(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 1e9, []window{{a: ground, b: 10, start: 100, end: 101}})
	net.runUntil(1)
	config, site := net.nodes[ground].config, net.nodes[10]
	trust := &watchedTrust{config.Trust, func() {}}
	config.Trust, config.Bounds = trust, fleet.Bounds{Joined: 1, Crowded: 1}
	n := New(config)
	var got []string
	n.Handle(message.KindReport, func(notice message.Notice, _ func()) { got = append(got, string(notice.Body)) })
	n.Activate(1, 1000)
	report := func(body string) []byte {
		return site.flood.SignOnce(message.Slot{Kind: message.KindReport, From: 10, To: ground}, []byte(body))
	}
	var outcomes []error
	receive := func(signed []byte) {
		n.endpoint.Checker.Receive(signed, n.fleet.Sites[10], func(err error) { outcomes = append(outcomes, err) })
	}
	first, forged := report("first"), report("forged")
	forged[len(forged)-1]++
	for _, signed := range [][]byte{first, first, forged, forged} {
		receive(signed)
	}
	if len(outcomes) > 0 {
		t.Fatal("the loop has checked a notice itself")
	}
	net.runUntil(2)

	// The key is replaced after a worker has used it, and before the loop takes its word.
	receive(report("stolen"))
	trust.used = func() {
		trust.used = func() {}
		next := net.installed[ground]
		next.Version, next.Members = next.Version+1, slices.Clone(next.Members)
		next.Members[1].Keys = next.Members[0].Keys
		n.recharter(n.decode(next))
	}
	net.runUntil(3)
	want := []error{nil, nil, message.ErrUnverified, message.ErrUnverified, message.ErrUnverified}
	if !slices.EqualFunc(outcomes, want, errors.Is) || !slices.Equal(got, []string{"first"}) {
		t.Errorf("the outcomes are %v, and the ground has got %q", outcomes, got)
	}
}

func TestAWideGroundsLoopChecksNoneOfASiblingsNotices(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 1e9, []window{{a: ground, b: 10, start: 100, end: 101}})
	net.runUntil(1)
	n, taken := net.nodes[ground], 0
	n.fleet.Bounds.Crowded = 1
	signed := net.nodes[10].flood.SignOnce(message.Slot{Kind: message.KindReport, From: 10, To: ground}, []byte("report"))
	const many = 10_000
	for range many {
		n.endpoint.Checker.Receive(signed, nil, func(error) { taken++ })
	}
	if taken > 0 {
		t.Errorf("the loop has checked %d itself", taken)
	}
	if net.runUntil(2); taken != many {
		t.Errorf("%d were taken in", taken)
	}
}
