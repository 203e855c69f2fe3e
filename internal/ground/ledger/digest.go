package ledger

import (
	"maps"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger/ahead"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// inPlay are the records that decisions are made from. History follows from them.
var inPlay = []string{metaKey, fleetKey, signOnKey, appPrefix, sitePrefix, pairPrefix, pagePrefix, tokenPrefix, sessionPrefix, alertPrefix, webhookPrefix, claimPrefix, calendarPrefix, ahead.Prefix, rollPrefix}

// Fields with these numbers are remarks: they are written at any format, and
// older replicas drop them, so no command's effect may depend on one.
const firstRemark, lastRemark = 46, 49

func isInPlay(key string) bool {
	return slices.ContainsFunc(inPlay, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// Unhashed is the keys in play that have been written. It is nil if any may have been.
type Unhashed map[string]bool

// TakeUnhashed is called between commands. Each result must go to one Digester, in order.
func (l *Ledger) TakeUnhashed() Unhashed {
	keys := l.unhashed
	l.unhashed = Unhashed{}
	return keys
}

// Digester keeps the hash of each record in play. It needs nothing of the loop.
type Digester struct {
	hashes map[string]digest.Short
	sum    digest.Short
}

// Digest is the same on all replicas that have applied the same commands alike.
// state is the key space as it was when the keys were taken.
func (d *Digester) Digest(state disk.Reader, keys Unhashed) digest.Short {
	take := func(key string, data []byte) bool {
		d.hashes[key] = hashRecord(key, data)
		d.sum += d.hashes[key]
		return true
	}
	if keys == nil {
		*d = Digester{hashes: map[string]digest.Short{}}
		for _, prefix := range inPlay {
			state.Scan(prefix, take)
		}
	}
	for key := range keys {
		d.sum -= d.hashes[key]
		delete(d.hashes, key)
		if data, ok := state.Get(key); ok {
			take(key, data)
		}
	}
	return d.sum
}

// Digest reads every record in play.
func (l *Ledger) Digest() digest.Short { return new(Digester).Digest(l.state, nil) }

// hashRecord leaves out what an older replica would have dropped in storing the
// record, since that may lie unchanged long after the ground's level is raised:
// its copies of reports, and remarks.
func hashRecord(key string, data []byte) digest.Short {
	switch {
	case strings.HasPrefix(key, sitePrefix):
		site := read[Site](data)
		site.Report, site.Recovering = message.Report{Epoch: site.Report.Epoch, Index: site.Report.Index}, nil
		data = wire.Encode(site)
	case strings.HasPrefix(key, pairPrefix):
		pair := read[Pair](data)
		if pair.Shown != nil {
			pair.Shown.Status = message.AppStatus{Generation: pair.Shown.Status.Generation, State: pair.Shown.Status.State}
		}
		data = wire.Encode(pair)
	}
	return digest.Of(wire.Encode([]any{key, withoutRemarks(read[any](data))})).Short()
}

// withoutRemarks drops them at any depth.
func withoutRemarks(value any) any {
	switch value := value.(type) {
	case map[any]any:
		maps.DeleteFunc(value, func(key, _ any) bool {
			number, ok := key.(uint64)
			return ok && number >= firstRemark && number <= lastRemark
		})
		for key, field := range value {
			value[key] = withoutRemarks(field)
		}
	case []any:
		for i, item := range value {
			value[i] = withoutRemarks(item)
		}
	}
	return value
}
