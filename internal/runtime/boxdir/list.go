package boxdir

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/crate"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
)

// lostAndFound is in a folder that is a disk of its own.
const lostAndFound = "lost+found"

// Boxes implements outbox.Folders.
func (d Dir) Boxes(app string) (boxes []message.Box) {
	entries, _ := os.ReadDir(d.Path(app)) // most apps have no outbox
	for _, entry := range entries {
		if box, err := message.ParseBox(app + "/" + entry.Name()); err == nil && entry.IsDir() {
			boxes = append(boxes, box)
		}
	}
	return boxes
}

// boxFolder is a box's own folder, or one that a purge has made in that.
type boxFolder struct {
	*os.File
	purged bool
	// place is its index in its openedBox.
	place int
	// stuck is why a hidden file could not be put back in it.
	stuck   error
	writers writers
}

// openedBox has a box's folders, and ends with its own.
type openedBox []*boxFolder

func (b openedBox) own() *os.File { return b[len(b)-1].File }

func (b openedBox) close() {
	for _, folder := range b {
		folder.Close()
	}
}

func (d Dir) open(app, name string) (*os.File, error) {
	return os.OpenFile(filepath.Join(d.Path(app), name), unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
}

func openFolder(parent *os.File, name string) (*os.File, error) {
	fd, err := unix.Openat(int(parent.Fd()), name, unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// openBox also puts back any file that a crash has left hidden.
func (d Dir) openBox(name message.Box) (box openedBox, err error) {
	own, err := d.open(name.App, name.Name)
	if err != nil {
		return nil, err
	}
	stuck := d.emptyBin(name, own)
	names, _ := namesIn(own) // a failure comes again when its files are listed
	for _, name := range names {
		if !strings.HasPrefix(name, purgedPrefix) {
			continue
		}
		if purged, err := openFolder(own, name); err == nil { // or it is the app's, or has just gone
			box = append(box, &boxFolder{File: purged, purged: true, place: len(box)})
		}
	}
	box = append(box, &boxFolder{File: own, place: len(box)})
	for _, folder := range box {
		folder.stuck = cmp.Or(putBack(folder.File), stuck)
	}
	return box, nil
}

// namesIn lists a folder in order, however often it has been read before.
func namesIn(folder *os.File) ([]string, error) {
	if _, err := folder.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	names, err := folder.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

// candidate is a file that waits. Its times are in Unix nanoseconds.
type candidate struct {
	folder         *boxFolder
	name           string
	inode          uint64
	size, modified int64
	// came is when it was put in the box. A rename sets that, and an app cannot, as it can modified with `cp -p`.
	came int64
	// withheld is set while it is too large, or is hidden since another file has its name.
	withheld bool
	// order is 0 unless a later file has been packed before it.
	order int64
	// inPlace is set if the last thing that happened to it was a write, and not a rename. Seen clears it once the file has stood still.
	inPlace bool
}

// isOpen is also true of a file that may have a writer whom this machine cannot see.
func (c candidate) isOpen() bool {
	return c.folder.isOpen(c.name) || c.inPlace && c.folder.writers.mayBeUnseen
}

// list gives the files that wait, and what is wrong with any that cannot be taken.
func (b openedBox) list(largest int64) (found []candidate, problem string, err error) {
	for _, folder := range b {
		if folder.stuck != nil {
			problem = folder.stuck.Error()
		}
		names, failure := namesIn(folder.File)
		err = cmp.Or(err, failure)
		var own unix.Stat_t
		err = cmp.Or(err, unix.Fstat(int(folder.Fd()), &own))
		for _, entry := range names {
			name, hidden := unhidden(entry)
			if strings.HasPrefix(name, ".") {
				continue
			}
			switch stat, err := statAt(folder.File, entry); {
			case err != nil: // the app has taken it back
			case name == lostAndFound && stat.Mode&unix.S_IFMT == unix.S_IFDIR:
			case stat.Mode&unix.S_IFMT != unix.S_IFREG:
				problem = fmt.Sprintf("%q is not a regular file, and is left where it is", name)
			case !crate.IsName(name):
				problem = fmt.Sprintf("the name %q is not plain UTF-8 text, so the file is left where it is", name)
			default:
				if stat.Size > largest {
					problem = fmt.Sprintf("%q has %s, and is left where it is, since the limit is %s", name, units.Size(stat.Size), units.Size(largest))
				}
				// A chown, or a backup that is put back, renews a file's change time but not its folder's last entry.
				came := min(stat.Ctim.Nano(), max(stat.Mtim.Nano(), own.Mtim.Nano()))
				if folder.purged || hidden { // the agent has renamed it since
					came = min(stat.Mtim.Nano(), stat.Ctim.Nano())
				}
				found = append(found, candidate{
					folder: folder, name: name, inode: stat.Ino, size: stat.Size, modified: stat.Mtim.Nano(), came: came, withheld: hidden || stat.Size > largest,
					inPlace: stat.Ctim == stat.Mtim,
				})
			}
		}
	}
	return found, problem, err
}
