package ledger

import (
	"maps"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// inPlay are the records that decisions are made from. History follows from them.
var inPlay = []string{metaKey, fleetKey, signOnKey, appPrefix, sitePrefix, pairPrefix, pagePrefix, tokenPrefix, sessionPrefix, alertPrefix, webhookPrefix, claimPrefix}

// Fields with these numbers are remarks: they are written at any format, and
// older replicas drop them, so no command's effect may depend on one.
const firstRemark, lastRemark = 46, 49

// stateDigest keeps the hash of each record in play, from the first question on.
type stateDigest struct {
	format Format
	hashes map[string]digest.Short
	stale  map[string]bool
}

func (d *stateDigest) touch(key string) {
	if d.hashes != nil && slices.ContainsFunc(inPlay, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
		d.stale[key] = true
	}
}

// Digest is the same on all replicas that have applied the same commands alike.
// It costs as much as the records that have changed since the last call.
func (l *Ledger) Digest() digest.Short {
	d := &l.digest
	if d.hashes == nil || d.format != l.Format() {
		*d = stateDigest{format: l.Format(), hashes: map[string]digest.Short{}, stale: map[string]bool{}}
		for _, prefix := range inPlay {
			l.state.Scan(prefix, func(key string, data []byte) bool {
				d.hashes[key] = hashRecord(key, data)
				return true
			})
		}
	}
	for key := range d.stale {
		delete(d.hashes, key)
		if data, ok := l.state.Get(key); ok {
			d.hashes[key] = hashRecord(key, data)
		}
	}
	clear(d.stale)
	var sum digest.Short
	for _, hash := range d.hashes {
		sum += hash
	}
	return sum
}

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
