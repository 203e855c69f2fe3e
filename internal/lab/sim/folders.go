package sim

import (
	"fmt"
	"path"
	"slices"
	"time"

	"lodestar/internal/cluster/outbox"
	"lodestar/internal/content/crate"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const foldersVolume = "folders"

// openCrates opens a depot for the crates of a node's controller, or of its agent.
func (r *run) openCrates(n *node, p *world.Process, self lan.Peer) (*simdepot.Crates, outbox.Store) {
	crates := n.depot.Site().OpenCrates(p, self, func(place int) int { return n.voters.Holder(place) })
	n.crates = append(slices.DeleteFunc(n.crates, func(c *simdepot.Crates) bool { return c.Process() != p }), crates)
	return crates, outbox.Store{Exists: !crates.IsEmpty(), Open: func() (depot.Crates, error) { return crates, nil }}
}

// folders is outbox.Folders, for one start of an agent.
type folders struct {
	run      *run
	cluster  string
	process  *world.Process
	crates   *simdepot.Crates
	watchers map[message.Box]func()
}

// dropped is a file in a folder. Its name is unique in the run, and sorts by age.
type dropped struct {
	Name string
	At   time.Duration
	Size int
	// Purged is set if it waited there at a purge.
	Purged bool `cbor:",omitempty"`
}

func folderKey(box message.Box, name string) string { return fmt.Sprint(box, "/", name) }

// put is an app's doing. It fails on a full disk.
func (f *folders) put(box message.Box, file dropped) error {
	err := f.process.WriteThrough(foldersVolume, disk.Change{Key: folderKey(box, file.Name), Value: wire.Encode(file)})
	if changed := f.watchers[box]; changed != nil {
		f.process.Post(changed)
	}
	return err
}

func (f *folders) list(box message.Box) (files []dropped) {
	f.process.Volume(foldersVolume).Scan(folderKey(box, ""), func(_ string, value []byte) bool {
		if file, err := wire.Decode[dropped](value); err == nil {
			files = append(files, file)
		}
		return true
	})
	return files
}

// Boxes leaves out those that are empty, since the model has only files.
func (f *folders) Boxes(app string) (boxes []message.Box) {
	f.process.Volume(foldersVolume).Scan(app+"/", func(key string, _ []byte) bool {
		if box, err := message.ParseBox(path.Dir(key)); err == nil {
			boxes = append(boxes, box)
		}
		return true
	})
	return slices.Compact(boxes)
}

func (f *folders) Purge(app string, _ map[string]int64, done func(error)) {
	for _, box := range f.Boxes(app) {
		for _, file := range f.list(box) {
			file.Purged = true
			if err := f.put(box, file); err != nil {
				done(err)
				return
			}
		}
	}
	done(nil)
}

func (f *folders) Watch(box message.Box, changed func()) (stop func()) {
	f.watchers[box] = changed
	return func() { delete(f.watchers, box) }
}

func (f *folders) Look(box message.Box, _ int64, done func(outbox.Found, outbox.OpenFiles)) {
	var found outbox.Found
	for _, file := range slices.Backward(f.list(box)) {
		found.Files, found.Bytes, found.First = found.Files+1, found.Bytes+int64(file.Size), int64(file.Size)
	}
	f.process.After(stopTime, func() { done(found, nil) })
}

func (f *folders) Pack(order outbox.Packing, done func(digest.Sum, error)) {
	var files []crate.File
	var orders []int64
	waiting := f.list(order.Label.Box)
	for _, file := range waiting {
		order.Most -= int64(file.Size)
		if order.Most < 0 || len(files) == crate.MostFiles || file.Purged != waiting[0].Purged {
			break
		}
		files, orders = append(files, simdepot.SizedFile(file.Name, int64(file.At), file.Size)), append(orders, order.OrderOf(f.run.now()-file.At))
	}
	slices.Reverse(files)
	if len(files) == 0 {
		f.process.Post(func() { done(digest.Sum{}, outbox.ErrUnsettled) })
		return
	}
	f.crates.Pack(order.LabelOf(orders, waiting[0].Purged), files, done)
}

func (f *folders) Remove(id digest.Sum, done func(error)) {
	label, files, err := crate.Open(&f.run.catalog.Shelf, id)
	var batch disk.Batch
	volume := f.process.Volume(foldersVolume)
	for _, file := range files {
		if _, there := volume.Get(folderKey(label.Box, file.Name)); there {
			batch.Delete(folderKey(label.Box, file.Name))
		}
	}
	if len(batch.Changes) > 0 {
		f.run.witnessTaking(f.cluster, label, files)
	}
	for _, deletion := range batch.Changes {
		_ = f.process.WriteThrough(foldersVolume, deletion) // a deletion cannot fail
	}
	f.process.After(stopTime, func() { done(err) })
}

func (f *folders) WriteNewest(id digest.Sum, _ string, done func(name string, err error)) {
	f.process.After(readyTime, func() {
		if _, files, err := crate.Open(&f.run.catalog.Shelf, id); err == nil && f.crates.Has(id) {
			done(files[0].Name, nil)
		} else {
			done("", depot.ErrAbsent)
		}
	})
}
