// Package live plays scenarios on real processes, sockets, disks and bytes.
package live

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"lodestar/internal/lab/play"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/stage"
	"lodestar/internal/lab/witness"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/keys"
)

// Options say what to play, where and how fast.
type Options struct {
	Scenario *scenario.Scenario
	Dir      string
	Speed    float64
	Hosts    stage.Hosts
	// Secret is what a shared run's keys come from, and Start the earliest wall
	// time at which its scenario may begin. Each is the same on every host.
	Secret string
	Start  time.Time
	// Kubeconfig is given to the first cluster's agents, by Up.
	Kubeconfig string
	// Progress gets a line now and then.
	Progress io.Writer
}

func (o Options) shared() bool { return o.Secret != "" }

func (o Options) mayLosePower() bool {
	return o.shared() && slices.Contains(o.Hosts.Cut, o.Hosts.Names[o.Hosts.Self])
}

// Authority is the same on every host of a shared run.
func (o Options) Authority() keys.Authority {
	if o.shared() {
		return keys.SharedAuthority(fmt.Sprint(o.Secret, o.Start.Unix()))
	}
	return keys.NewAuthority()
}

// run is this host's part in one run.
type run struct {
	Options
	// id tells this run's apps from another's on the same computer.
	id     string
	stage  *stage.Stage
	clock  *clock
	log    record.Log
	board  *play.Board
	saying sync.Mutex
	// firstDeath is that of a node that no fault struck.
	firstDeath atomic.Pointer[error]
}

// Run plays this host's share of a scenario, and stops all that it started. It
// returns what it witnessed, even with an error, if the scenario began. tidy
// deletes the nodes' data.
func Run(ctx context.Context, options Options) (events []record.Event, tidy func() error, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r := &run{Options: options, clock: &clock{ctx: ctx}}
	r.board = play.NewBoard(&r.log)
	authority := options.Authority()
	r.id = authority.Name()
	var notebook []byte
	if options.mayLosePower() {
		notebook, _ = os.ReadFile(r.notebookPath()) // without one, the run is new
	}
	r.stage, err = stage.New(stage.Options{
		Returning: notebook != nil,
		Scenario:  options.Scenario, Dir: options.Dir, Hosts: options.Hosts, Authority: authority, Fail: fail, Died: r.died,
	})
	if err != nil {
		return nil, nil, err
	}
	r.Hosts, r.clock.offset = r.stage.Hosts, r.stage.Barrier.Offset
	defer r.stage.Close()
	defer r.deafen()
	diary, err := os.Create(r.stage.LogPath("lab"))
	if err != nil {
		return nil, nil, err
	}
	defer diary.Close()
	defer func() {
		if err != nil {
			fmt.Fprintln(diary, err)
		}
	}()
	r.Progress = io.MultiWriter(diary, r.Progress)

	operators, err := r.newOperators(ctx, fail)
	if err != nil {
		return nil, nil, err
	}
	faults := r.localFaults()
	if r.stage.Returning {
		err = r.rejoin(ctx, notebook)
	} else {
		err = r.setUp(ctx, operators)
	}
	if err != nil {
		return nil, nil, err
	}
	if options.mayLosePower() {
		stop, err := r.keepNotebook(ctx)
		if err != nil {
			return nil, nil, err
		}
		defer stop()
		faults = slices.DeleteFunc(faults, func(f scenario.Fault) bool { return r.stage.Returning && f.At < r.clock.Now() })
	}
	err = r.play(ctx, operators, faults)
	if death := r.firstDeath.Load(); death != nil {
		err = errors.Join(err, *death)
	}
	for _, p := range r.stage.WithRole(config.Agent) {
		err = errors.Join(err, p.Witness.EndedEarly())
	}
	return r.log.Events(), r.stage.Delete, err
}

// died fails the run in the end. Meanwhile it starts the node again, as a
// supervisor would, so that a long run still shows what else it can.
func (r *run) died(p *stage.Process, how string) {
	err := fmt.Errorf("%s ended by itself (%s); see %s", p.Target(), how, p.LogPath())
	if r.clock.Now() < 0 {
		r.stage.Fail(err)
		return
	}
	if r.firstDeath.CompareAndSwap(nil, &err) {
		r.say("%v", err)
	}
	if wait.For(r.clock.ctx, shortestFault) {
		p.Revive()
	}
}

// listen gives each machine an ear. Its apps keep the lab's own user, even
// root, since they are the lab's program, which another may not be able to read.
func (r *run) listen() (err error) {
	for _, p := range r.stage.WithRole(config.Agent) {
		p.AppUser = strconv.Itoa(os.Geteuid())
		if p.Witness, err = witness.Listen(r.id, p.Site, p.Index, &r.log, r.clock.Now); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) deafen() {
	for _, p := range r.stage.Processes {
		if p.Witness != nil {
			p.Witness.Close()
		}
	}
}

func (r *run) play(ctx context.Context, o *operators, faults []scenario.Fault) error {
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	var watchers sync.WaitGroup
	for _, relay := range r.stage.WithRole(config.Relay) {
		watchers.Go(func() { r.weighRelay(watching, relay) })
	}
	if r.Hosts.Owns(0) {
		for replica, url := range r.stage.Installation.URLs() {
			client, err := r.stage.Client(url)
			if err != nil {
				return err
			}
			watchers.Go(func() { r.watchReplica(watching, replica, client) })
		}
	}
	ops := &play.Operators{Clock: r.clock, Log: &r.log, Board: r.board, Submit: o.submit}
	o.buildAhead()
	o.playOffers()
	ops.Play(o.ops)
	r.playFaults(ctx, faults)
	r.tellTime(r.Scenario.End() / 12)

	quiet, settled := r.quiet(), r.board.Settled
	if r.shared() {
		settled = r.settledEverywhere(watching, o.client)
	}
	err := wait.Until(ctx, func() bool {
		now := r.clock.Now()
		return now >= r.Scenario.End() || (now >= quiet && ops.Done() && settled())
	})
	if err == nil && r.shared() {
		err = r.awaitOthers(ctx)
	}

	if r.shared() {
		r.say("the first host's clock is %v ahead of this one's, which the record allows for", r.stage.Barrier.Offset())
	}
	r.deafen()
	covered := min(r.clock.Now(), r.Scenario.End())
	stopWatching()
	watchers.Wait()
	for link, bytes := range r.stage.LinkBytes() {
		r.log.Add(record.Event{Kind: record.Link, From: uint64(link.From), To: uint64(link.To), Bytes: bytes})
	}
	for _, count := range append(scenario.BillEvents(r.stage.Bills()), scenario.CarrierEvents(r.stage.Carriers())...) {
		r.log.Add(count)
	}
	r.log.Add(record.Event{Kind: record.Run, Mode: record.Processes, Speed: r.Speed, Seconds: record.Seconds(covered)})
	if err == nil {
		// The nodes stay up until every other host has ended its record too.
		ctx, cancel := context.WithTimeout(ctx, longestEnding)
		defer cancel()
		_, err = r.stage.Barrier.Meet(ctx, "recorded")
	}
	return err
}

// quiet is when the last op is due and the last fault that ever ends has ended,
// with a moment for its victim to come back.
func (r *run) quiet() (t time.Duration) {
	for _, op := range r.Scenario.Ops {
		t = max(t, op.At)
	}
	for _, fault := range r.Scenario.Faults {
		t = max(t, fault.At)
		if fault.At+fault.For < r.Scenario.End() {
			t = max(t, fault.At+fault.For+2*r.shortestFault())
		}
	}
	return t
}

// tellTime reports progress at every step of fleet time.
func (r *run) tellTime(step time.Duration) {
	for at := step; step > 0 && at < r.Scenario.End(); at += step {
		r.clock.At(at, func() {
			counts := map[record.Kind]int{}
			for _, event := range r.log.Events() {
				counts[event.Kind]++
			}
			r.say("%d ops saved, %d hooks run, %d instances started", counts[record.Saved], counts[record.Hook], counts[record.Start])
		})
	}
}
