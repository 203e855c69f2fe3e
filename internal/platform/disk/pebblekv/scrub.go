package pebblekv

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// scrubInterval is the fleet time between checks of every table. Damage that lay
// unnoticed would surface when a peer, having lost its own disk, took a copy.
const scrubInterval = 20 * time.Minute

// scrubRest keeps scrubbing to 1% of a core, however large the tables are.
const scrubRest = 100

func (d *database) scrubEvery(interval time.Duration, stop <-chan struct{}) {
	for wait := interval; ; {
		select {
		case <-stop:
			return
		case <-time.After(wait):
		}
		began := time.Now()
		if err := d.scrub(stop); err != nil && isDamage(err) {
			d.must(err)
		} else if err != nil {
			d.log.Warn("the node's state could not be checked", "dir", d.dir, "error", err)
		}
		wait = max(interval, scrubRest*time.Since(began))
	}
}

func (d *database) scrub(stop <-chan struct{}) error {
	levels, err := d.db.SSTables()
	for _, tables := range levels {
		for _, table := range tables {
			select {
			case <-stop:
				return nil
			default:
			}
			err := d.checkTable(filepath.Join(d.dir, formatDir, table.BackingSSTNum.String()+".sst"))
			if err != nil && !errors.Is(err, fs.ErrNotExist) { // it may have been compacted away
				return err
			}
		}
	}
	return err
}

// checkTable reads the file, not Pebble's cache of it.
func (d *database) checkTable(path string) error {
	file, err := d.files.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, d.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
