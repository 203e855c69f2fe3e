package standin

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"lodestar/api"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/wire"
)

// A real site binds its samples this often, and has one of each series for every minute.
const (
	samplesSpan    = 10 * time.Minute
	appsPerMachine = 4
)

// diarist writes a cluster's logbook. Each span has one exit, and every sixth has the extremes too.
type diarist struct {
	*cluster
	gap    time.Duration
	writer uint64
	next   [logbook.Tiers]int
	// spans counts those whose parcels are posted, and waiting the parcels that no neighbour has taken.
	spans   atomic.Int64
	waiting int
}

func (r *run) startLogbooks() {
	r.diarists = map[string]*diarist{}
	for name, c := range r.sites {
		if r.Logbooks > 0 {
			d := &diarist{cluster: c, gap: time.Duration(float64(samplesSpan) / r.Logbooks), writer: logbook.NewWriter(time.Now().Unix(), 0)}
			r.diarists[name] = d
			c.loop.Post(func() { c.loop.After(time.Duration(c.loop.Rand().Float64()*float64(d.gap)), d.tick) })
		}
	}
}

func (d *diarist) tick() {
	const mostWaiting = 256
	d.loop.After(d.gap, d.tick)
	if d.waiting < mostWaiting {
		d.write()
	}
}

func (d *diarist) write() {
	now, span, series := d.loop.Now().Unix(), d.spans.Load(), d.samples()
	exit := logbook.Event{Epoch: 1, Number: uint64(span), Time: now, Kind: logbook.Exit, Source: "machine/0", App: commonApp(0), Text: "exit status 1"}
	exit.Tail = strconv.AppendInt(nil, span, 10)
	d.post(logbook.Events, logbook.EventPages([]logbook.Event{exit}))
	d.post(logbook.Minutes, series.Pages())
	if span%6 == 5 {
		for key, samples := range series {
			series[key] = logbook.Extremes(samples)
		}
		d.post(logbook.Hours, series.Pages())
	}
	d.spans.Add(1)
}

func (d *diarist) samples() logbook.Series {
	now, random, series := d.loop.Now().Unix(), d.loop.Rand(), logbook.Series{}
	for machine := range d.member.Machines {
		add := func(app, name string, usual float64) {
			key, level := logbook.KeyOf(lan.Machine(machine).String(), app, name, nil), usual*math.Exp(random.NormFloat64())
			for at := now - int64(samplesSpan.Seconds()) + int64(machine%60); at < now; at += 60 {
				series[key] = append(series[key], logbook.Sample{Time: at, Value: logbook.Round(level*(1+random.Float64()/20), 3)})
			}
		}
		add("", logbook.MachineCPU, 0.2)
		add("", logbook.MachineMemory, 8e9)
		add("", logbook.DiskFree, 200e9)
		for app := range appsPerMachine {
			add(commonApp(app), logbook.AppCPU, 0.5)
			add(commonApp(app), logbook.AppMemory, 300e6)
		}
	}
	return series
}

func (d *diarist) post(tier logbook.Tier, pages []logbook.Page) {
	for _, page := range pages {
		page.ID = logbook.ID{Stream: logbook.Stream{Site: d.member.Node, Writer: d.writer, Tier: tier}, Number: d.next[tier]}
		parcel := logbook.Parcel{Pages: []logbook.Page{page}}
		d.next[tier]++
		if tier == logbook.Events {
			parcel.Contents = &logbook.Contents{Time: page.To, Streams: []logbook.Extent{{Stream: page.ID.Stream, End: d.next[tier]}}}
		}
		d.waiting++
		d.node.PostParcel(int(tier), wire.Encode(parcel), func() { d.waiting-- })
	}
}

// logbooks waits until some sites' events have all come, and the largest site's samples.
func (r *run) logbooks(ctx context.Context) error {
	const checked = 20
	var some []*diarist
	for _, d := range r.diarists {
		if len(some) < checked {
			some = append(some, d)
		}
		if d.member.Machines > some[0].member.Machines {
			some[0] = d
		}
	}
	began := time.Now()
	for _, d := range some {
		d.loop.Visit(d.write)
	}
	for _, d := range some {
		if err := r.awaitEvents(ctx, d, began); err != nil {
			return err
		}
	}
	for i := 0; i < r.Repeats && len(some) > 0; i++ {
		began := time.Now()
		if _, err := r.client.Samples(ctx, api.LogbookQuery{Targets: api.Targets{Clusters: []string{some[0].member.Name}}}); err != nil {
			return err
		}
		r.result.since("the plots of the largest site", began)
	}
	r.result.add("logbooks on one replica's disk", bytes, sizeOf(filepath.Join(filepath.Dir(r.ground.nodes[0].Path()), "data", "logbooks")))
	return nil
}

// awaitEvents lets the oldest be missing, since the ground's store is bounded.
func (r *run) awaitEvents(ctx context.Context, d *diarist, began time.Time) error {
	written := int(d.spans.Load())
	for time.Since(began) < r.Patience && wait.For(ctx, healthGap) {
		asked := time.Now()
		books, err := r.client.Events(ctx, api.LogbookQuery{Targets: api.Targets{Clusters: []string{d.member.Name}}, Source: "machine/0", Each: true})
		if err != nil {
			return err
		}
		r.result.since("a site's events", asked)
		seen, gaps := map[string]bool{}, false
		for _, event := range books[0].Events {
			gaps = gaps || event.Kind == string(logbook.Gap)
			if seen[event.Tail] && !gaps {
				r.truth.find("event %s of %s is shown twice", event.Tail, d.member.Name)
			}
			seen[event.Tail] = true
		}
		if !gaps && seen[strconv.Itoa(written-1)] {
			return nil
		}
	}
	return fmt.Errorf("the events of %s have not all come", d.member.Name)
}

func sizeOf(dir string) (total float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, _ error) error { // the replica deletes files meanwhile
		if info != nil {
			total += float64(info.Size())
		}
		return nil
	})
	return total
}
