package shelf

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/wire"
)

// Each page has two cards: one by site and time for readers, and one by age for making room.
const (
	pagePrefix     = "logbook/p/"
	timePrefix     = "logbook/t/"
	agePrefix      = "logbook/a/"
	statePrefix    = "logbook/s/"
	contentsPrefix = "logbook/c/"
	usedKey        = "logbook/used"
)

type card struct {
	_        struct{} `cbor:",toarray"`
	ID       logbook.ID
	From, To int64
	Size     int
}

func streamName(s logbook.Stream) string { return fmt.Sprintf("%d/%x/%d", s.Site, s.Writer, s.Tier) }

func pageName(id logbook.ID) string { return fmt.Sprintf("%s/%08x", streamName(id.Stream), id.Number) }

func pageKey(id logbook.ID) string { return pagePrefix + pageName(id) }

func stateKey(s logbook.Stream) string { return statePrefix + streamName(s) }

func contentsKey(site contact.Node) string { return fmt.Sprintf("%s%d", contentsPrefix, site) }

func timesOf(site contact.Node, tier logbook.Tier) string {
	return fmt.Sprintf("%s%d/%d/", timePrefix, site, tier)
}

func sortable(time int64) string { return fmt.Sprintf("%09x/", max(0, time)) }

func (c card) timeKey() string {
	return timesOf(c.ID.Stream.Site, c.ID.Stream.Tier) + sortable(c.To) + pageName(c.ID)
}

func (c card) ageKey() string {
	return fmt.Sprintf("%s%d/%s%s", agePrefix, c.ID.Stream.Tier, sortable(c.To), pageName(c.ID))
}

// get and scan pass over what they cannot read, since no node should stop for its logbook.
func get[T any](kv disk.Reader, key string) (T, bool) {
	data, _ := kv.Get(key)
	value, err := wire.DecodeOwn[T](data)
	return value, err == nil
}

func scan[T any](kv disk.Reader, prefix, start string) iter.Seq[T] {
	return func(yield func(T) bool) {
		kv.ScanFrom(prefix, start, func(_ string, data []byte) bool {
			value, err := wire.DecodeOwn[T](data)
			return err != nil || yield(value)
		})
	}
}

// LastBreak goes back from some time to the latest stretch with no samples that is longer than
// shortest. from is 0 if there are none before it, and to is 0 if that is because they were dropped for room.
func (s *Shelf) LastBreak(site contact.Node, time, shortest int64) (from, to int64) {
	near := slices.Collect(scan[card](s.config.KV, timesOf(site, logbook.Near), ""))
	cards := slices.AppendSeq(near, scan[card](s.config.KV, timesOf(site, logbook.Minutes), ""))
	slices.SortFunc(cards, func(a, b card) int { return cmp.Compare(b.To, a.To) })
	for _, filed := range cards {
		if time-filed.To > shortest {
			from = filed.To
			break
		}
		time = min(time, filed.From)
	}
	for stream, state := range s.sites[site] {
		isBefore := func(c card) bool { return c.ID.Stream.Tier == stream.Tier && c.To <= from }
		if stream.Tier == logbook.Minutes && state.Had.Count() > state.Held.Count() && !slices.ContainsFunc(cards, isBefore) {
			return 0, 0
		}
	}
	return from, time
}

// The functions below take a shelf's KV, or a frozen copy of it.

// Read is false for a page that is not held.
func Read(kv disk.Reader, id logbook.ID) (logbook.Page, bool) {
	return get[logbook.Page](kv, pageKey(id))
}

// Listed names a site's pages of one tier that reach into a span of time, the earliest first.
func Listed(kv disk.Reader, site contact.Node, tier logbook.Tier, from, to int64) (ids []logbook.ID) {
	for filed := range scan[card](kv, timesOf(site, tier), timesOf(site, tier)+sortable(from)) {
		if filed.From <= to {
			ids = append(ids, filed.ID)
		}
	}
	return ids
}

// Between yields a site's pages of one tier that reach into a span of time, the latest first.
func Between(kv disk.Reader, site contact.Node, tier logbook.Tier, from, to int64) iter.Seq[logbook.Page] {
	return func(yield func(logbook.Page) bool) {
		for _, id := range slices.Backward(Listed(kv, site, tier, from, to)) {
			if page, ok := Read(kv, id); ok && !yield(page) {
				return
			}
		}
	}
}

// StartSlack, in seconds, passes over the first pages of controllers that started together.
const StartSlack = 5 * 60

// LastSampleBefore is the end of the latest page that began a StartSlack before some time, or 0.
func LastSampleBefore(kv disk.Reader, site contact.Node, time int64) (last int64) {
	for tier := logbook.Events + 1; tier < logbook.Tiers; tier++ {
		for page := range Between(kv, site, tier, 0, time-StartSlack) {
			last = max(last, min(page.To, time))
			break
		}
	}
	return last
}

// StatesOf lists a site's.
func StatesOf(kv disk.Reader, site contact.Node) []State {
	return slices.Collect(scan[State](kv, fmt.Sprintf("%s%d/", statePrefix, site), ""))
}

// ContentsOf are a site's latest, or empty.
func ContentsOf(kv disk.Reader, site contact.Node) logbook.Contents {
	contents, _ := get[logbook.Contents](kv, contentsKey(site))
	return contents
}

// OldestKept is the end of a tier's oldest page of any site, or 0. No page that was dropped for room ends later.
func OldestKept(kv disk.Reader, tier logbook.Tier) int64 {
	for oldest := range scan[card](kv, fmt.Sprintf("%s%d/", agePrefix, tier), "") {
		return oldest.To
	}
	return 0
}
