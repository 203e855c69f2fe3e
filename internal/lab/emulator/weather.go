// Package emulator is the radios and IP networks between sites. It alone knows the weather, and
// applies it to real UDP datagrams or to the simulator's runs of them.
package emulator

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"lodestar/internal/dtn/contact"
)

// Weather is what links really do.
type Weather struct {
	Links     []LinkWeather `yaml:"links"` // the last matching row wins
	Outages   []Outage      `yaml:"outages"`
	Actual    []Opening     `yaml:"actual"` // where rows overlap, the last wins
	IP        []IPSite      `yaml:"ip"`
	Downloads []Download    `yaml:"downloads"`
	Bearers   []Bearer      `yaml:"bearers"`
	// Carriers come from the fleet file.
	Carriers []Carrier `yaml:"-"`
}

// LinkWeather gives fractions of a link's datagrams.
type LinkWeather struct {
	From      Selector `yaml:"from"`
	To        Selector `yaml:"to"`
	Loss      float64  `yaml:"loss"`
	Burst     float64  `yaml:"burst"` // the mean length of a run of losses
	Corrupt   float64  `yaml:"corrupt"`
	Duplicate float64  `yaml:"duplicate"`
	Reorder   float64  `yaml:"reorder"`
	// MTU, if set, is the largest packet that crosses, with its IP and UDP
	// headers. Larger ones are lost without a word.
	MTU int64 `yaml:"mtu"`
	// Queue, if set, is the longest that a packet waits for an IP site's link. One that would
	// wait longer is dropped. It is wall time, like the bursts that it must hold.
	Queue time.Duration `yaml:"queue"`
}

// Opening is a stretch in which a link is really open, whatever the plan says.
type Opening struct {
	From  contact.Node  `yaml:"from"`
	To    contact.Node  `yaml:"to"`
	Start time.Duration `yaml:"start"`
	End   time.Duration `yaml:"end"`
	Rate  int64         `yaml:"rate"`  // bytes a second
	Delay float64       `yaml:"delay"` // seconds
}

// Links lists every link that is ever open, planned or not, in order.
func Links(plan *contact.Plan, w Weather) (links []contact.Link) {
	for _, from := range plan.Nodes() {
		for _, to := range plan.Neighbours(from) {
			links = append(links, contact.Link{From: from, To: to})
		}
	}
	for _, o := range w.Actual {
		links = append(links, contact.Link{From: o.From, To: o.To})
	}
	slices.SortFunc(links, contact.Link.Compare)
	return slices.Compact(links)
}

// Outage loses everything sent from Start until End, which count from the epoch.
type Outage struct {
	From  Selector      `yaml:"from"`
	To    Selector      `yaml:"to"`
	Start time.Duration `yaml:"start"`
	End   time.Duration `yaml:"end"`
}

// Selector is a node's number, or Any.
type Selector contact.Node

// Any matches every node. It is written "*".
const Any Selector = 0

// Matches reports whether s selects a node.
func (s Selector) Matches(node contact.Node) bool { return s == Any || s == Selector(node) }

// UnmarshalText reads a node number or "*".
func (s *Selector) UnmarshalText(text []byte) error {
	if string(text) == "*" {
		*s = Any
		return nil
	}
	n, err := strconv.ParseUint(string(text), 10, 32)
	if err != nil || n == 0 {
		return fmt.Errorf(`%q is neither a node number nor "*"`, text)
	}
	*s = Selector(n)
	return nil
}

// Validate checks a row as it is read.
func (w *LinkWeather) Validate() error {
	for _, fraction := range []float64{w.Loss, w.Corrupt, w.Duplicate, w.Reorder} {
		if !(fraction >= 0 && fraction <= 1) {
			return errors.New("loss, corrupt, duplicate and reorder are fractions, from 0 to 1")
		}
	}
	if w.Burst != 0 && !(w.Burst >= 1) {
		return errors.New("burst is the mean length of a run of losses, so it is at least 1")
	}
	if w.Queue < 0 {
		return errors.New("queue is how long a packet may wait, so it cannot be negative")
	}
	if w.MTU < 0 {
		return errors.New("mtu is a packet's size in bytes, so it cannot be negative")
	}
	return nil
}

// Validate checks a row as it is read.
func (o *Outage) Validate() error {
	if o.End <= o.Start {
		return errors.New("an outage must start before it ends")
	}
	return nil
}

// Validate checks a row as it is read.
func (o *Opening) Validate() error {
	switch {
	case o.From == 0 || o.To == 0 || o.From == o.To:
		return errors.New("from and to must be two nodes' numbers")
	case o.End <= o.Start:
		return errors.New("a stretch must start before it ends")
	case o.Rate <= 0 || !(o.Delay >= 0):
		return errors.New("rate must be above 0, and delay at least 0")
	}
	return nil
}
