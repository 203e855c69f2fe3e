package pebblekv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestar/internal/platform/disk/ballast"
)

// The directory holds:
//
//	format-1/          Pebble. The version is in a name, where damage cannot change it.
//	format-1/witness   the count of syncs, written after each: 8 bytes and their CRC-32
//	damaged            if it exists, format-1 is to be set aside
//	set-aside/         the last format-1 that was found damaged. It may be deleted.
//	ballast            space to give up when the disk fills
const (
	formatPrefix = "format-"
	formatDir    = formatPrefix + "1"
	witnessFile  = "witness"
	damagedFile  = "damaged"
	asideDir     = "set-aside"
	ballastFile  = "ballast"
)

// Pebble's keys are the user's, the count of syncs, and the trail.
const (
	userPrefix = "k"
	syncsKey   = "syncs"
)

// Options fits a KV to its node.
type Options struct {
	// Small keeps the log, the ballast and the cache to about 1 MB each, for a
	// node with little storage or little state.
	Small bool
	// Wide has the cache grow to 256 MB with the data. Every report of a wide fleet reads its site's records.
	Wide bool
	// OnDamage is called once, from any goroutine, when an open KV is found to be
	// damaged. It must start the process again, and the next Open gives an empty
	// KV. Whatever found the damage never returns.
	OnDamage func(error)
	// OnFailure is called, from any goroutine, when the disk has failed or become read-only, so
	// that the KV cannot go on. It must end the process. If it is nil, the KV panics.
	OnFailure func(error)

	// adjust lets a test change Pebble's options.
	adjust func(*pebble.Options)
}

// database is Pebble with what it lacks: patience with a full disk, and the
// means to tell damage at the end of its log from a crash.
type database struct {
	dir       string
	log       *slog.Logger
	options   *pebble.Options
	db        *pebble.DB
	lock      *pebble.Lock
	files     *patientFS
	onDamage  func(error)
	onFailure failure
	damage    sync.Once

	witness  *os.File
	syncs    uint64
	commits  uint64
	unsynced bool
}

func openDatabase(dir string, options Options, log *slog.Logger) (*database, error) {
	memtable, cache, reserve := 8<<20, 32<<20, 16<<20
	if options.Small {
		memtable, cache, reserve = 256<<10, 2<<20, 1<<20
	} else if options.Wide {
		cache = 256 << 20
	}
	d := &database{dir: dir, log: log, onDamage: options.OnDamage, onFailure: options.OnFailure}
	d.files = &patientFS{FS: vfs.Default, log: log, onFailure: d.onFailure, ballast: ballast.At(filepath.Join(dir, ballastFile), reserve)}
	d.options = &pebble.Options{
		FS: d.files, Logger: logger{log, d.onFailure}, FormatMajorVersion: pebble.FormatWALSyncChunks,
		MemTableSize: uint64(memtable), CacheSize: int64(cache), LBaseMaxBytes: int64(8 * memtable),
		MaxManifestFileSize: int64(memtable),
		EventListener: &pebble.EventListener{
			DataCorruption: func(pebble.DataCorruptionInfo) {}, // the operation fails too
			BackgroundError: func(err error) {
				d.log.Error("pebble failed in the background", "error", err)
				if isDamage(err) {
					go d.must(err)
				}
			},
		},
	}
	d.options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	if options.adjust != nil {
		options.adjust(d.options)
	}
	d.options.EnsureDefaults()

	if err := d.files.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := checkFormat(dir); err != nil {
		return nil, err
	}
	var err error
	d.lock, err = pebble.LockDirectory(dir, d.files)
	if errors.As(err, new(*fs.PathError)) { // the lock's file cannot even be made
		d.onFailure.check(err)
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("another process may be using it: %w", err)
	}
	if err = d.open(); err != nil && isDamage(err) {
		log.Error("the node's state is damaged; starting with none", "dir", dir, "error", err)
		err = errors.Join(d.condemn(), d.open())
	}
	if err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	d.files.ballast.Restore()
	return d, nil
}

func checkFormat(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), formatPrefix) && e.Name() != formatDir {
			return fmt.Errorf("it holds %s, and this program reads only %s", e.Name(), formatDir)
		}
	}
	return err
}

// errMissing marks the gaps that this package finds in Pebble's history.
var errMissing = errors.New("missing")

// isDamage reports whether an error proves a fault in the stored bytes. Any
// other, such as a failed read, a wrong permission or a newer Pebble's format,
// is no reason to give them up.
func isDamage(err error) bool {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno == syscall.ENOENT
	}
	// Pebble does not mark a file that is gone, or a table that was cut short.
	lost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) || strings.Contains(err.Error(), "object size mismatch")
	return lost || pebble.IsCorruptionError(err) || errors.Is(err, errMissing)
}

func (d *database) open() (err error) {
	dir, mark := filepath.Join(d.dir, formatDir), filepath.Join(d.dir, damagedFile)
	if _, err := os.Stat(mark); err == nil {
		if err := d.setAside(dir); err != nil {
			return err
		}
		if err := os.Remove(mark); err != nil {
			return err
		}
	}
	// These only repeat d.options, and have no checksum to tell damage by.
	repeated, _ := fs.Glob(os.DirFS(dir), "OPTIONS-*")
	for _, name := range repeated {
		if err := os.Remove(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	// Pebble syncs the parent of a directory that it makes, and so the removals.
	if d.db, err = pebble.Open(dir, d.options); err != nil {
		return err
	}
	if err = d.checkTrail(); err == nil {
		err = d.checkWitness(filepath.Join(dir, witnessFile))
	}
	if err != nil {
		return errors.Join(err, d.db.Close())
	}
	return nil
}

// setAside keeps the last damaged state, for whoever must rescue something from it.
func (d *database) setAside(dir string) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	aside := filepath.Join(d.dir, asideDir)
	if err := os.RemoveAll(aside); err != nil {
		return err
	}
	return os.Rename(dir, aside)
}

// checkWitness fails if Pebble has fewer syncs than were once completed. Pebble takes damage
// at the end of its log for a crash, and would drop confirmed writes without a word. The
// witness is never synced, so after a power cut it may know too few.
func (d *database) checkWitness(path string) error {
	d.syncs = 0
	if value, closer, err := d.db.Get([]byte(syncsKey)); err == nil {
		d.syncs = binary.BigEndian.Uint64(value)
		_ = closer.Close() // it only releases memory
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	seen, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(seen) == 12 && binary.BigEndian.Uint32(seen[8:]) == crc32.ChecksumIEEE(seen[:8]) {
		if syncs := binary.BigEndian.Uint64(seen); syncs > d.syncs {
			return fmt.Errorf("the last %d syncs are %w", syncs-d.syncs, errMissing)
		}
	}
	return d.files.retry(func() (err error) {
		d.witness, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		return err
	})
}

// commit is called by one goroutine.
func (d *database) commit(changes []change, durable bool) {
	d.unsynced = d.unsynced || len(changes) > 0
	if !d.unsynced {
		return
	}
	b := d.db.NewBatch()
	for _, c := range changes {
		if c.Delete {
			d.must(b.Delete([]byte(userPrefix+c.Key), nil))
		} else {
			d.must(b.Set([]byte(userPrefix+c.Key), c.Value, nil))
		}
	}
	d.extendTrail(b)
	count := binary.BigEndian.AppendUint64(nil, d.syncs+1)
	if durable {
		d.must(b.Set([]byte(syncsKey), count, nil))
	}
	d.must(b.Commit(&pebble.WriteOptions{Sync: durable}))
	d.must(b.Close())
	if durable {
		d.syncs, d.unsynced = d.syncs+1, false
		// A witness that falls behind is weaker, not wrong.
		_, _ = d.witness.WriteAt(binary.BigEndian.AppendUint32(count, crc32.ChecksumIEEE(count)), 0)
		d.files.ballast.Restore()
	}
}

// condemn makes the next open set the state aside.
func (d *database) condemn() error {
	file, err := d.files.Create(filepath.Join(d.dir, damagedFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// must does not return if there is an error.
func (d *database) must(err error) {
	if err == nil {
		return
	}
	if !isDamage(err) {
		d.onFailure.check(err)
		panic(fmt.Sprintf("pebblekv: %s: %v", d.dir, err))
	}
	d.damage.Do(func() {
		d.log.Error("the node's state is damaged; starting again with none", "dir", d.dir, "error", err)
		d.onDamage(errors.Join(err, d.condemn()))
	})
	select {}
}

func (d *database) close() error {
	return errors.Join(d.db.Close(), d.witness.Close(), d.lock.Close())
}

// logger keeps Pebble's errors. Its fatal ones are failed syncs and broken
// invariants, after which nothing that it holds in memory can be trusted.
type logger struct {
	log       *slog.Logger
	onFailure failure
}

func (logger) Infof(string, ...any)             {}
func (l logger) Errorf(format string, v ...any) { l.log.Error("pebble: " + fmt.Sprintf(format, v...)) }

func (l logger) Fatalf(format string, v ...any) {
	for _, value := range v {
		if err, ok := value.(error); ok {
			l.onFailure.check(err)
		}
	}
	panic("pebble: " + fmt.Sprintf(format, v...))
}

// failure is Options.OnFailure.
type failure func(error)

// check passes on an error that is the disk's, where a stack trace would blame the program.
func (f failure) check(err error) {
	if f != nil && (errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EIO)) {
		f(err)
	}
}
