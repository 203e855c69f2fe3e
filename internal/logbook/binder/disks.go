package binder

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/logbook"
	"lodestar/internal/logbook/shelf"
	"lodestar/internal/protocol/message"
)

// Times in this file are in seconds.
const (
	// pointGap is the least between two samples that a disk's history keeps, but for its last.
	pointGap = 5 * 60
	// reach is how many times its own length a trend is carried forward.
	reach = 24
)

// trendSpans are the lengths of the trends that are looked for.
var trendSpans = [...]int64{hour / 2, 2 * hour, 6 * hour}

// disks has the recent past of each disk's free space.
type disks map[logbook.Key]*history

type history struct {
	samples []logbook.Sample
	// full is when it will be, or 0 if that is not in sight.
	full int64
}

// recallDisks reads what an earlier process knew.
func (b *Binder) recallDisks() {
	if b.config.OnDisks == nil || b.shelf.Used() == 0 {
		return
	}
	now := b.now()
	coarse := shelf.Between(b.config.KV, b.config.Link.Self(), logbook.Hours, now-trendSpans[len(trendSpans)-1], now)
	for _, page := range slices.AppendSeq(b.finePages(now-hour, now), coarse) {
		b.disks.read(page)
	}
}

// read takes up a page's samples, and reports whether a disk has begun or ceased to fill.
func (d disks) read(page logbook.Page) (changed bool) {
	_ = page.Samples(func(key logbook.Key, samples []logbook.Sample) { // one that cannot be read adds nothing
		if _, _, name := key.Parts(); name != logbook.DiskFree || key.Labels()[logbook.SharedLabel] != "" {
			return
		}
		if d[key] == nil {
			d[key] = &history{}
		}
		h := d[key]
		was := h.full != 0
		h.add(samples)
		h.full = h.forecast(was)
		changed = changed || was != (h.full != 0)
	})
	return changed
}

func (h *history) add(samples []logbook.Sample) {
	all := logbook.InOrder(append(h.samples, samples...))
	last := all[len(all)-1]
	h.samples = all[:0]
	for _, s := range all {
		spaced := len(h.samples) == 0 || s.Time-h.last().Time >= pointGap
		if s == last || spaced && last.Time-s.Time <= trendSpans[len(trendSpans)-1]+hour {
			h.samples = append(h.samples, s)
		}
	}
}

func (h *history) last() logbook.Sample { return h.samples[len(h.samples)-1] }

// forecast believes a trend only if each third of it would fill the disk in time. So one
// large file, such as a release, foretells nothing. A disk that is filling gets more slack, or its alert would flap.
func (h *history) forecast(filling bool) int64 {
	last, horizon := h.last(), float64(reach)
	if last.Value <= message.FullDisk {
		return last.Time
	}
	if filling {
		horizon *= 2
	}
	for _, length := range trendSpans {
		if rates, known := h.rates(length); known && rates[0]*horizon*float64(length) >= last.Value {
			return last.Time + int64(last.Value/rates[1])
		}
	}
	return 0
}

// rates are the bytes lost each second in the thirds of the latest span of some length, the lowest first.
func (h *history) rates(length int64) (rates [3]float64, known bool) {
	end := len(h.samples) - 1
	for third := range rates {
		start := end
		for start >= 0 && h.samples[end].Time-h.samples[start].Time < length/3 {
			start--
		}
		if start < 0 {
			return rates, false
		}
		from, to := h.samples[start], h.samples[end]
		rates[third], end = (from.Value-to.Value)/float64(to.Time-from.Time), start
	}
	slices.Sort(rates[:])
	return rates, true
}

// Disks lists those that are full or filling, the soonest first. One that has not been sampled for an hour is forgotten.
func (b *Binder) Disks() (filling []message.Disk) {
	now := b.now()
	maps.DeleteFunc(b.disks, func(_ logbook.Key, h *history) bool { return max(now-h.last().Time, h.last().Time-now) > hour })
	for key, h := range b.disks {
		if source, _, _ := key.Parts(); h.full != 0 {
			filling = append(filling, message.Disk{Source: source, Path: key.Labels()["path"], Free: int64(h.last().Value), Full: h.full})
		}
	}
	slices.SortFunc(filling, func(a, b message.Disk) int {
		return cmp.Or(cmp.Compare(a.Full, b.Full), cmp.Compare(a.Source, b.Source), cmp.Compare(a.Path, b.Path))
	})
	return filling
}
