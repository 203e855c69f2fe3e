package ground

import (
	"cmp"
	"io"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/crate"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
)

// A page of a box's files ends once it has so many of them, or of crates.
const filesAPage, cratesAPage = 20_000, 1000

// boxed is the ids of the crates that the ledger keeps, by cluster and box. A collection then need not read them all.
type boxed map[string]map[message.Box]*keptCrates

type keptCrates struct {
	// last is the number of the last that has been read.
	last uint64
	ids  []digest.Sum
}

// follow reads what has changed in the boxes of one cluster, or with "" of all. It returns the crates that may be new.
func (b boxed) follow(l *ledger.Ledger, cluster string) (fresh []digest.Sum, changed bool) {
	for box := range l.Boxes(cluster) {
		if b[box.Cluster] == nil {
			b[box.Cluster] = map[message.Box]*keptCrates{}
		}
		kept := b[box.Cluster][box.Name()]
		if kept == nil {
			kept = &keptCrates{}
			b[box.Cluster][box.Name()] = kept
		}
		if kept.last == box.Last.Number && len(kept.ids) == box.Crates {
			continue
		}
		for c := range l.Crates(box.Cluster, box.Name(), kept.last) {
			kept.ids, fresh = append(kept.ids, c.Label.Release), append(fresh, c.Label.Release)
		}
		kept.last, changed = box.Last.Number, true
		if len(kept.ids) != box.Crates {
			kept.ids = kept.ids[:0]
			for c := range l.Crates(box.Cluster, box.Name(), 0) {
				kept.ids = append(kept.ids, c.Label.Release)
			}
		}
	}
	return fresh, changed
}

// all yields them in no order.
func (b boxed) all(yield func(digest.Sum) bool) {
	for _, boxes := range b {
		for _, kept := range boxes {
			slices.Values(kept.ids)(yield)
		}
	}
}

func (b boxed) set() map[digest.Sum]bool {
	ids := map[digest.Sum]bool{}
	for id := range b.all {
		ids[id] = true
	}
	return ids
}

// crateBases are the last crates of the boxes whose apps may send more. A replica keeps one that it has, even if it
// was discarded: the next patch starts from it, and would otherwise be sent for nothing. No backup holds it, and nobody can read it.
func crateBases(l *ledger.Ledger) (ids []digest.Sum) {
	for box := range l.Boxes("") {
		if pair := l.Pair(box.Cluster, box.Name().App); pair != nil && !pair.Newest().Purge {
			ids = append(ids, box.Last.Label.Release)
		}
	}
	return ids
}

// OutboxFiles lists a page of the files that have come from a box, oldest first.
func (g *Ground) OutboxFiles(caller api.Caller, query api.OutboxQuery, done func(api.OutboxPage, error)) {
	Read(g, caller, func(view status.View) (api.OutboxPage, error) {
		page, count := api.OutboxPage{Files: []api.OutboxFile{}}, 0
		box, err := view.Box(query.OutboxName)
		if err != nil {
			return page, err
		}
		last, lost := query.After, view.Lost()
		for kept := range view.Ledger.Crates(query.Cluster, box, query.After) {
			if query.Through != 0 && kept.Number > query.Through {
				break
			}
			count++
			if len(page.Files) >= filesAPage || count > cratesAPage {
				page.Next = last
				break
			}
			last = kept.Number
			if lost[kept.Label.Release] {
				page.Lost = append(page.Lost, api.LostCrate{Crate: kept.Number, Files: kept.Label.Files, Taken: api.Unix(kept.Label.Taken)})
				continue
			}
			files, err := g.openCrate(kept)
			if err != nil {
				return page, err
			}
			for _, file := range slices.Backward(files) {
				page.Files = append(page.Files, api.OutboxFile{
					ID: file.ID(kept.Label.Machine).String(), Name: file.Name, Size: file.Size(), Modified: time.Unix(0, file.Modified).UTC(),
					Machine: kept.Label.Machine, Crate: kept.Number, Taken: api.Unix(kept.Label.Taken), Came: api.Unix(kept.Came), Order: kept.Label.Order,
				})
			}
		}
		page.Files = api.WithoutRepeats(page.Files)
		return page, nil
	}, done)
}

// openCrate blocks.
func (g *Ground) openCrate(kept ledger.Crate) ([]crate.File, error) {
	if last := g.crates.opened.Load(); last != nil && last.id == kept.Label.Release {
		return last.files, nil
	}
	_, files, err := crate.Open(g.config.Crates, kept.Label.Release)
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "ground replica %d cannot read crate %d: %v", g.number(), kept.Number, err)
	}
	g.crates.opened.Store(&openedCrate{kept.Label.Release, files})
	return files, nil
}

// openedCrate spares the download of each of a crate's files from reading the whole index.
type openedCrate struct {
	id    digest.Sum
	files []crate.File
}

// OutboxDownload is a file of a box. Write blocks, and is called off the loop.
type OutboxDownload struct {
	Size  int64
	Write func(io.Writer) error
}

// OutboxDownload finds a file by its crate and its name.
func (g *Ground) OutboxDownload(caller api.Caller, name api.OutboxName, number uint64, fileName string, done func(OutboxDownload, error)) {
	Read(g, caller, func(view status.View) (OutboxDownload, error) {
		box, err := view.Box(name)
		if err != nil {
			return OutboxDownload{}, err
		}
		var files []crate.File
		for kept := range view.Ledger.Crates(name.Cluster, box, number-1) {
			if kept.Number == number {
				files, err = g.openCrate(kept)
			}
			break
		}
		at := slices.IndexFunc(files, func(f crate.File) bool { return f.Name == fileName })
		if at < 0 {
			return OutboxDownload{}, cmp.Or(err, error(api.Errorf(api.NotFound, "the ground keeps no %q in crate %d of %s", fileName, number, box)))
		}
		return OutboxDownload{files[at].Size(), func(w io.Writer) error { return files[at].Copy(w, g.config.Crates) }}, nil
	}, done)
}

// DiscardCrates deletes the files that have come from a box, up to one crate.
func (g *Ground) DiscardCrates(caller api.Caller, discard api.OutboxDiscard, done func(api.OutboxDiscarded, error)) {
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, discard.RequestID, discard), Unbox: &discard}, func(files uint64, err error) {
		gone := api.OutboxDiscarded{Files: int(files)}
		for left := range g.ledger.Crates(discard.Cluster, message.Box{App: discard.App, Name: discard.Box}, 0) {
			if err == nil && left.Number <= discard.Through {
				gone.Kept = left.Number
			}
			break
		}
		done(gone, err)
	})
}
