package keeper

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// A program below its site's level is given the site's value and its upgrade's, and counts in full for those, or
// the site could never upgrade it. For every other app it counts as an empty disk. So does the disk that it
// leaves to the upgraded program, until a look that counted in that way has filled it.

const (
	levelKey = "known/level"
	// completeKey is wholeKey for the other apps. It holds the level of the program that was filled, or 1 for the fourth.
	completeKey = "known/complete"
)

func markComplete(batch *disk.Batch) { batch.Set(completeKey, []byte{byte(level.Top)}) }

// Standing is what a node says of its program, and of the apps that an older one is not shown.
type Standing struct {
	Program level.Level `cbor:"820,keyasint,omitempty"`
	// Site is the highest level that the node has heard its site to have.
	Site level.Level `cbor:"821,keyasint,omitempty"`
	// Complete is its trust in its copy of those apps.
	Complete known.Trust `cbor:"822,keyasint,omitempty"`
}

func storedStanding(kv disk.Reader) Standing {
	standing := Standing{Program: level.Top}
	if data, _ := kv.Get(levelKey); len(data) == 1 {
		standing.Site = level.Level(data[0])
	}
	// A program below its site's level takes a look of its own to have filled it, though it was shown no app.
	if data, _ := kv.Get(completeKey); len(data) == 1 && !standing.Site.HidesFrom(max(level.Level(data[0]), level.Hiding)) {
		standing.Complete = known.Unsure
	}
	return standing
}

// NoteLevel takes word of the site's level, which never falls, and passes it on.
func NoteLevel(k *Keeper, site level.Level) {
	if site <= k.standing.Site || !site.Hides() {
		return
	}
	k.standing.Site = site
	var batch disk.Batch
	batch.Set(levelKey, []byte{byte(site)})
	if k.standing.Complete != known.Empty {
		markComplete(&batch)
	}
	k.save(&batch, func() {})
	k.startOver()
	for _, p := range k.peers {
		k.send(p, packet{})
	}
}

// Level is the highest that this node has heard its site to have, or First if that is below the fourth.
func Level(k *Keeper) level.Level { return k.standing.Site }

// Hides reports whether a program is shown only its upgrade.
func Hides(k *Keeper, program level.Level) bool { return k.standing.Site.HidesFrom(program) }

// HidesFrom reports whether a node in reach is known to run such a program.
func HidesFrom(k *Keeper, node lan.Peer) bool {
	p := k.peer(node)
	return p != nil && p.speaks && Hides(k, p.standing.Program)
}

func isHidden(app string) bool { return !message.Public(app) }

// hasHidden reports whether a value has an app that an older program is not shown.
func hasHidden(value known.Value) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(value.Apps)), isHidden)
}

// screen takes a packet's standing, and leaves out what an older program cannot know.
func screen(k *Keeper, from *peer, m *packet) {
	NoteLevel(k, m.Site)
	from.standing = m.Standing
	if Hides(k, m.Program) {
		m.Completes = false
		maps.DeleteFunc(m.Value.Apps, func(app string, _ known.App) bool { return isHidden(app) })
	}
}

// forHidden is a keeper's answer as it counts for those apps.
func forHidden(k *Keeper, answer known.Answer, standing Standing) known.Answer {
	switch {
	case Hides(k, standing.Program):
		return known.Answer{Trust: known.Empty}
	case k.standing.Site.Hides():
		answer.Trust = min(answer.Trust, standing.Complete)
	}
	return answer
}

// incomplete reports whether a look that counts for those apps would make a peer sure of them.
func (p *peer) incomplete() bool {
	shown := p.standing.Program >= max(p.standing.Site, level.Hiding)
	return shown && p.standing.Complete != known.Sure && !p.completed
}

// gapPatience is how long silent keepers have to return, before the ground is asked in their place.
const gapPatience = 10 * time.Minute

// hasGap reports whether the keepers can record, and yet too few of them were filled with the hidden apps for any look to count.
func hasGap(k *Keeper, a *asking, reached reach) bool {
	if reached != (reach{shown: recorded}) || !a.quiet() || !slices.ContainsFunc(a.asked, (*peer).incomplete) {
		return false
	}
	atBest := k.judge(func(node lan.Peer) (known.Answer, bool) {
		if answer, answered := a.hiddenAnswer(node); answered {
			return answer, true
		}
		return known.Answer{Trust: known.Sure}, true
	})
	if atBest != nothing && k.gapAt == 0 {
		k.gapAt = k.loop.Elapsed() + gapPatience
		k.loop.After(gapPatience, k.wake)
	}
	return atBest == nothing || k.loop.Elapsed() >= k.gapAt
}

// TooManyOlder names the keepers that run an older program, if no hidden app can be recorded without some of them.
func TooManyOlder(k *Keeper) (older []lan.Peer) {
	for _, node := range k.site.Newest().Members() {
		if node != k.config.Self && HidesFrom(k, node) {
			older = append(older, node)
		}
	}
	withoutThem := func(node lan.Peer) (known.Answer, bool) {
		answer, ok := k.expected(node)
		answer.Stored = answer.Stored && !slices.Contains(older, node)
		return answer, ok
	}
	if len(older) == 0 || k.judge(withoutThem) == recorded {
		return nil
	}
	return older
}
