// Package spread times how long a release takes to get from a cluster's
// controllers onto one machine, and onto all of them, on real processes.
package spread

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"lodestar/internal/lab/live"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/stage"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/units"
)

const (
	cluster = "site"
	// group is the label that sets one machine apart from the others.
	group = "group"
	// one and all are its values, and the apps that choose them.
	one, all = "one", "all"
	// speed shortens the waits of the set-up. Fetching goes by the wall clock.
	speed = 10
	// longest bounds a whole measurement.
	longest = time.Hour
)

// Options say what to spread. Scenario and Speed are not used.
type Options struct {
	live.Options
	Machines int
	Size     units.Size
	// Rate, unless 0, limits each controller and machine to so many bytes a second, each way.
	Rate units.Size
}

// Result gives seconds from a rollout's opening, with the release whole on
// every controller, until its files are verified and its program has started.
type Result struct {
	One float64 `json:"one"`
	// First, Median and Last are among all the machines.
	First  float64 `json:"first"`
	Median float64 `json:"median"`
	Last   float64 `json:"last"`
}

// Measure runs this host's share of the fleet. Only the host of the first
// controller gets a result.
func Measure(ctx context.Context, options Options) (*Result, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, longest, fmt.Errorf("no result within %v", longest))
	defer cancel()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	fleet, err := options.fleet()
	if err != nil {
		return nil, err
	}
	s, err := stage.New(stage.Options{
		Scenario: fleet, Dir: options.Dir, Hosts: options.Hosts, Authority: options.Authority(), Fail: fail,
		Died: func(p *stage.Process, how string) {
			fail(fmt.Errorf("%s ended by itself (%s); see %s", p.Target(), how, p.LogPath()))
		},
	})
	if err != nil {
		return nil, err
	}
	result, err := options.measure(ctx, s)
	s.Close()
	return result, errors.Join(err, s.Delete())
}

// fleet has one machine more than is measured, and its one contact is long over.
func (o Options) fleet() (*scenario.Scenario, error) {
	return scenario.Files{
		scenario.FleetFile: fmt.Appendf(nil, "{ground: {node: 1}, clusters: [{name: %s, node: 2, machines: %d, quota: %d}]}",
			cluster, o.Machines+1, 8*int64(o.Size)+1<<20),
		scenario.HeaderFile:   []byte("{name: spread, duration: 1h}"),
		scenario.ContactsFile: []byte("a contact +0 +1 1 2 32000\na range +0 +1 1 2 3\n"),
		scenario.WeatherFile:  []byte("links: []"),
	}.Parse("spread")
}

func (o Options) measure(ctx context.Context, s *stage.Stage) (result *Result, err error) {
	for _, p := range s.WithRole(config.Controller, config.Agent) {
		o.equip(p)
	}
	present, err := s.Barrier.Meet(ctx, "present")
	if err != nil {
		return nil, err
	}
	if err := s.SetClock(config.Clock{Epoch: scenario.Epoch.Add(time.Hour), Start: present.UTC(), Speed: speed}); err != nil {
		return nil, err
	}
	if err := stage.Start(ctx, s.Processes); err != nil {
		return nil, err
	}
	if _, err := s.Barrier.Meet(ctx, "started"); err != nil {
		return nil, err
	}
	for _, p := range s.WithRole(config.Controller) {
		if p.Index == 0 {
			if result, err = (timekeeper{o, s, p, time.Now()}).run(ctx); err != nil {
				return nil, err
			}
		}
	}
	_, err = s.Barrier.Meet(ctx, "measured")
	return result, err
}

func (o Options) equip(p *stage.Process) {
	if o.Rate > 0 {
		p.LimitRate(int64(o.Rate))
	}
	if p.Role != config.Agent {
		return
	}
	p.Labels = map[string]string{group: all}
	if p.Index == o.Machines {
		p.Labels[group] = one
	}
	p.AppUser = strconv.Itoa(os.Geteuid()) // another user may not be able to enter the lab's directory
}
