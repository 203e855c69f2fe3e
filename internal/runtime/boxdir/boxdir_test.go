package boxdir

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/outbox"
	"lodestar/internal/content/crate"
	"lodestar/internal/content/depot/ondisk"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop/looptest"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/protocol/message"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var box = message.Box{App: "backup", Name: "dumps"}

type machine struct {
	Dir
	loop   looptest.Loop
	folder string
}

func newMachine(t *testing.T) machine {
	l, top := looptest.New(t, 1), filepath.Join(t.TempDir(), "volumes", "%outbox")
	config := func() ondisk.Config { return ondisk.Config{Dir: t.TempDir(), Loop: l, Self: lan.Machine(0)} }
	own := must(ondisk.Open(config()))
	crates := must(ondisk.OpenCrates(config(), own))
	t.Cleanup(func() { must(0, errors.Join(crates.Close(), own.Close())) })
	must(0, os.MkdirAll(filepath.Join(top, box.Name), 0o700))
	d := Dir{Context: t.Context(), Seen: &Seen{Dir: t.TempDir()}, Loop: l, Path: func(string) string { return top }, Crates: func() (*ondisk.Crates, error) { return crates, nil }}
	return machine{d, l, filepath.Join(top, box.Name)}
}

func (m machine) path(name string) string { return filepath.Join(m.folder, name) }

// put gives every file one time, so that only its bytes tell it from another.
func (m machine) put(name, content string) {
	at := time.Unix(1e9, 0)
	must(0, errors.Join(os.WriteFile(m.path(".draft"), []byte(content), 0o600), os.Chtimes(m.path(".draft"), at, at), os.Rename(m.path(".draft"), m.path(name))))
}

func (m machine) look() (found outbox.Found) {
	done := false
	m.Look(box, 100, func(f outbox.Found, _ outbox.OpenFiles) { found, done = f, true })
	m.loop.Await(func() bool { return done })
	return found
}

func (m machine) pack(most int64) (id digest.Sum, names []string, err error) {
	done := false
	m.Pack(outbox.Packing{Label: message.Crate{Box: box, Generation: 7}, Most: most}, func(made digest.Sum, failure error) { id, err, done = made, failure, true })
	if m.loop.Await(func() bool { return done }); err != nil {
		return id, nil, err
	}
	_, files, err := crate.Open(must(m.Crates()).Source(), id)
	for _, file := range slices.Backward(files) {
		names = append(names, file.Name)
	}
	return id, names, err
}

func (m machine) left() (names []string) {
	for _, entry := range must(os.ReadDir(m.folder)) {
		names = append(names, entry.Name())
	}
	return names
}

func TestOnlyTheBytesThatWerePackedAreDeleted(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	// Files are packed as they came, so the link must come before the one that is to be left.
	m.put("a-linked", "one")
	must(0, os.Link(m.path("a-linked"), m.path("a-linked-too")))
	for _, name := range []string{"b-replaced", "c-withdrawn", "d-plain", "z-beyond"} {
		m.put(name, "one")
	}
	id, names, err := m.pack(15)
	if err != nil || len(names) != 5 || len(m.left()) != 6 {
		t.Fatalf("the crate has %v, and the folder %v: %v", names, m.left(), err)
	}
	m.put("b-replaced", "two")
	must(0, os.Remove(m.path("c-withdrawn")))
	for range 2 {
		if err := m.remove(id); err != nil || !slices.Equal(m.left(), []string{"b-replaced", "z-beyond"}) {
			t.Fatalf("the folder has %v: %v", m.left(), err)
		}
	}
}

func TestAFileThatIsOpenForWritingWaits(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	copying := must(os.Create(m.path("dump")))
	must(copying.WriteString("half"))
	if _, names, err := m.pack(100); !errors.Is(err, outbox.ErrUnsettled) {
		t.Errorf("the crate has %v: %v", names, err)
	}
	must(0, os.WriteFile(m.path("later"), []byte("whole"), 0o600))
	if _, names, err := m.pack(m.look().First); !slices.Equal(names, []string{"later"}) {
		t.Errorf("behind it, the crate has %v: %v", names, err)
	}
	must(0, copying.Close())
	if _, names, err := m.pack(100); len(names) != 2 {
		t.Errorf("once it is closed, the crate has %v: %v", names, err)
	}
}

func TestWhatCannotBeTakenIsNamedAndHoldsNothingUp(t *testing.T) {
	t.Parallel()
	secret := filepath.Join(t.TempDir(), "keys")
	must(0, os.WriteFile(secret, []byte("secret"), 0o600))
	for want, put := range map[string]func(machine){
		`"link" is not a regular file`: func(m machine) { must(0, os.Symlink(secret, m.path("link"))) },
		`"sub" is not a regular file`:  func(m machine) { must(0, os.Mkdir(m.path("sub"), 0o700)) },
		"not plain UTF-8":              func(m machine) { m.put("\xff", "") },
		"the limit is 100 B":           func(m machine) { m.put("large", strings.Repeat("x", 101)) },
	} {
		m := newMachine(t)
		put(m)
		m.put("sound", "one")
		m.put(".hidden", "one")
		if found := m.look(); found.Files != 1 || found.First != 3 || !strings.Contains(found.Problem, want) {
			t.Errorf("found %+v, and not %q", found, want)
		}
	}
	m := newMachine(t)
	must(0, errors.Join(os.Remove(m.folder), os.Symlink(filepath.Dir(secret), m.folder)))
	if found := m.look(); found.Files != 0 || found.Problem == "" {
		t.Errorf("a folder that is a link has %+v", found)
	}
}

func TestAFileThatACrashLeftInTheBinIsPutBack(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	bin := filepath.Join(m.Path(box.App), binName(box))
	m.put("dump", "new")
	must(0, errors.Join(os.Mkdir(bin, 0o700), os.Rename(m.path("dump"), filepath.Join(bin, "dump"))))
	if found := m.look(); found.Files != 1 {
		t.Errorf("found %+v", found)
	}
	id, _, _ := m.pack(100)
	must(0, os.Rename(m.path("dump"), filepath.Join(bin, "dump")))
	if err := m.remove(id); err != nil || m.look().Files != 0 {
		t.Errorf("once it is packed, the folder still has %v: %v", m.left(), err)
	}
}

func TestAFileThatIsOpenedAgainAfterItsPackingIsNotDeleted(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"readings", strings.Repeat("n", 255)} {
		m := newMachine(t)
		m.put(name, "one")
		id, _, _ := m.pack(100)
		again := must(os.OpenFile(m.path(name), os.O_WRONLY|os.O_APPEND, 0))
		must(0, m.remove(id))
		must(again.WriteString(" two"))
		must(0, again.Close())
		if text, err := os.ReadFile(m.path(name)); string(text) != "one two" {
			t.Fatalf("the file has %q: %v", text, err)
		}
		id, _, _ = m.pack(100)
		if err := m.remove(id); err != nil || len(m.left()) != 0 {
			t.Errorf("once it is closed, the folder has %v: %v", m.left(), err)
		}
	}
}

func TestAFileThatIsOpenedJustAsItIsHiddenIsPutBackBesideItsSuccessor(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.put("readings", "one")
	id, _, _ := m.pack(100)
	_, files, _ := crate.Open(must(m.Crates()).Source(), id)
	folder := &boxFolder{File: must(os.Open(m.folder))}
	defer folder.Close()
	hidden := must(m.hide(folder, files[0]))
	late := must(os.OpenFile(m.path(hidden.name), os.O_WRONLY|os.O_APPEND, 0))
	must(0, hidden.delete(folder))
	must(late.WriteString(" two"))
	must(0, late.Close())
	m.put("readings", "three")
	for _, want := range []int64{5, 7} {
		if found := m.look(); found.Files != 1 || found.Bytes != want {
			t.Fatalf("found %+v in %v, and not %d bytes", found, m.left(), want)
		}
		id, _, _ = m.pack(100)
		must(0, m.remove(id))
	}
}

func TestABoxOnADiskOfItsOwnIsEmptied(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	if err := syscall.Mount("none", m.folder, "tmpfs", 0, "size=1m"); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	defer func() { must(0, syscall.Unmount(m.folder, syscall.MNT_DETACH)) }()
	must(0, os.Mkdir(m.path(lostAndFound), 0o700))
	m.put("scan", "one")
	id, _, _ := m.pack(100)
	if err := m.remove(id); err != nil || m.look() != (outbox.Found{}) {
		t.Errorf("the folder has %v, and %+v is found: %v", m.left(), m.look(), err)
	}
}

func TestAPurgeSparesOnlyTheFilesThatWaitAndKeepsThemFromTheNextInstall(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.put("packed", "one")
	packed, _, _ := m.pack(100)
	m.put("dump", "old")
	m.put(".half", "one")
	m.put("core", "too large")
	m.put("\xff", "one")
	largest := map[string]int64{box.Name: 5}
	must(0, errors.Join(os.Mkdir(m.path("sub"), 0o700), os.Mkdir(filepath.Join(m.Path(box.App), "idle"), 0o700)))
	must(0, errors.Join(m.purge(box.App, largest), m.purge(box.App, largest), m.remove(packed)))
	if left := m.left(); len(left) != 1 || !strings.HasPrefix(left[0], purgedPrefix) || len(m.Boxes(box.App)) != 1 {
		t.Fatalf("the purge has left %v, of the boxes %v", left, m.Boxes(box.App))
	}
	m.put("dump", "new")
	for _, generation := range []uint64{0, 7} {
		id, names, err := m.pack(100)
		if label, _, _ := crate.Open(must(m.Crates()).Source(), id); !slices.Equal(names, []string{"dump"}) || label.Generation != generation {
			t.Fatalf("the crate has %v, of generation %d and not %d: %v", names, label.Generation, generation, err)
		}
		must(0, m.remove(id))
	}
	if left := m.left(); len(left) != 0 {
		t.Errorf("the folder still has %v", left)
	}
	must(0, m.purge(box.App, largest))
	if _, err := os.Stat(filepath.Dir(m.Path(box.App))); err == nil {
		t.Error("a purge of an empty outbox has left its directory")
	}
}

func TestFilesAreOrderedByWhenTheyCameWhateverElseTouchesThem(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	changed := func(name string) int64 {
		var stat unix.Stat_t
		must(0, unix.Stat(m.path(name), &stat))
		return stat.Ctim.Nano()
	}
	m.put("first", "one")
	for m.put("second", "two"); changed("second") <= changed("first"); {
		m.put("second", "two")
	}
	must(0, os.Chtimes(m.path("second"), time.Time{}, time.Unix(1e8, 0)))
	if _, names, err := m.pack(100); !slices.Equal(names, []string{"first", "second"}) {
		t.Errorf("the crate has %v: %v", names, err)
	}

	for changed("first") <= changed("second") {
		must(0, os.Chmod(m.path("first"), 0o600))
	}
	m.put("third", "six")
	if _, names, err := m.pack(100); !slices.Equal(names, []string{"first", "second", "third"}) {
		t.Errorf("once the first was touched, the crate has %v: %v", names, err)
	}

	m.Seen = &Seen{Dir: m.Seen.Dir}
	m.put("first", "one") // as a copy of the disk would
	if _, names, err := m.pack(100); !slices.Equal(names, []string{"first", "second", "third"}) {
		t.Errorf("under the next agent, the crate has %v: %v", names, err)
	}
	m.put("first", "one")
	if _, names, err := m.pack(100); slices.Index(names, "first") < slices.Index(names, "second") {
		t.Errorf("once the app has replaced the first, the crate has %v: %v", names, err)
	}

	// So a backup from a week ago leaves the folder.
	const week = 7 * 24 * time.Hour
	must(0, os.Chtimes(m.folder, time.Time{}, time.Now().Add(-week)))
	opened := must(m.openBox(box))
	defer opened.close()
	if found, _, err := opened.list(100); err != nil || time.Since(time.Unix(0, found[1].came)) < week {
		t.Errorf("got %+v: %v", found, err)
	}
}

func TestALogThatIsRotatedIsNotTheSameOpenFile(t *testing.T) {
	t.Parallel()
	m, seen := newMachine(t), outbox.OpenFiles{}
	for _, rotated := range []string{"1.log", "2.log"} {
		log, done := must(os.Create(m.path("current.log"))), false
		m.Look(box, 100, func(_ outbox.Found, open outbox.OpenFiles) { maps.Copy(seen, open); done = true })
		m.loop.Await(func() bool { return done })
		must(0, errors.Join(os.Rename(log.Name(), m.path(rotated)), log.Close()))
	}
	if len(seen) != 2 {
		t.Errorf("the open files were %v", seen)
	}
}
