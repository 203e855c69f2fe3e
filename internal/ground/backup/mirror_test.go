package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/content/release"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// ground is a Source whose line breaks once it has sent so many bytes.
type ground struct {
	state     bytes.Buffer
	label     media.Label
	manifests map[string]*release.Manifest
	chunks    map[release.Chunk][]byte
	left      int
}

const plenty = 1 << 30

func newGround() *ground {
	g, w := &ground{manifests: map[string]*release.Manifest{}, chunks: map[release.Chunk][]byte{}}, world.New(1)
	w.NewSite("ground").Add(lan.Replica(0), func(p *world.Process) {
		must(replica.New(replica.Config{Loop: p, KV: p.KV(), Net: p.Net()})).Backup(&g.state, func(error) {})
	}).Start()
	w.Run(time.Minute)
	return g
}

func (g *ground) Put(chunk release.Chunk, data []byte) error {
	g.chunks[chunk] = bytes.Clone(data)
	return nil
}

// deploy adds a release with a file of 1,000 bytes for each letter.
func (g *ground) deploy(letters string) *release.Manifest {
	files := map[string][]release.Chunk{}
	for _, letter := range letters {
		files[string(letter)] = must(release.Split(bytes.Repeat([]byte{byte(letter)}, 1000), g))
	}
	m := must(release.OfFiles(files))
	g.manifests[m.ID().String()], g.label.Mirrored = m, append(g.label.Mirrored, m.ID())
	return m
}

func (g *ground) send(data []byte) (io.ReadCloser, error) {
	data = data[:min(len(data), g.left)]
	g.left -= len(data)
	return io.NopCloser(bytes.NewReader(data)), nil
}

func (g *ground) Ledger(ctx context.Context, _ string) (io.ReadCloser, error) {
	file := bytes.NewBuffer(bytes.Clone(g.state.Bytes()))
	must(0, media.Write(ctx, file, g.label, nil))
	return g.send(file.Bytes())
}

func (g *ground) Manifest(_ context.Context, id string) (io.ReadCloser, error) {
	return g.send(g.manifests[id].Encode())
}

func (g *ground) Chunks(_ context.Context, id string, positions []uint32) (io.ReadCloser, error) {
	var data []byte
	for _, position := range positions {
		data = append(data, g.chunks[g.manifests[id].Chunks()[position]]...)
	}
	return g.send(data)
}

// update is one run of the command.
func (g *ground) update(t *testing.T, m Mirror, bytes int) (Summary, error) {
	u := must(m.Update())
	defer u.Close()
	g.left = bytes
	return u.From(t.Context(), g)
}

func TestAMirrorThatIsCutOffStaysWholeAndGoesOn(t *testing.T) {
	t.Parallel()
	g, m := newGround(), Mirror(t.TempDir())
	g.deploy("ab")
	must(g.update(t, m, plenty))
	g.deploy("bcdefghi")
	g.deploy("ijklmnop")
	// No attempt has room for half of what is new.
	for bytes := 0; bytes < 7000; bytes += 97 {
		_, err := g.update(t, m, bytes)
		has := must(m.Verify(t.Context())).Releases
		if err == nil && has == 3 {
			return
		} else if api.KindOf(err) != api.Unavailable || has != 1 {
			t.Fatalf("cut off after %d bytes, it has %d releases: %v", bytes, has, err)
		}
	}
	t.Error("it never finished")
}

func TestDamageIsNamedAndMendedOnceDeleted(t *testing.T) {
	t.Parallel()
	g, m := newGround(), Mirror(t.TempDir())
	first := g.deploy("ab")
	must(g.update(t, m, plenty))
	for _, path := range []string{m.chunkPath(first.Chunks()[1].Sum), m.manifestPath(first.ID()), m.path(ledgerFile)} {
		rot(path)
		if _, err := m.Verify(t.Context()); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("with %s damaged: %v", path, err)
		}
		must(0, os.Remove(path))
		must(g.update(t, m, plenty))
		must(m.Verify(t.Context()))
	}
}

func TestAMirrorKeepsWhatTheGroundHasLostAndDropsWhatItHasLetGo(t *testing.T) {
	t.Parallel()
	g, m := newGround(), Mirror(t.TempDir())
	kept, lost := g.deploy("ab"), g.deploy("bc")
	g.deploy("cd")
	must(g.update(t, m, plenty))
	g.label = media.Label{Mirrored: []digest.Sum{kept.ID()}, Absent: []digest.Sum{lost.ID(), {1}}}
	for _, want := range []int{4, 3} { // someone may be copying the ledger before
		summary := must(g.update(t, m, plenty))
		chunks := must(filepath.Glob(m.path(storeDir, "*", "*")))
		if summary != (Summary{Releases: 2, Lacking: 1}) || summary != must(m.Verify(t.Context())) || len(chunks) != want {
			t.Errorf("it has %+v, in %d chunks and not %d", summary, len(chunks), want)
		}
	}
}

func TestAFollowerCopiesAgainWhatIsDeleted(t *testing.T) {
	t.Parallel()
	g, m := newGround(), Mirror(t.TempDir())
	first := g.deploy("ab")
	must(g.update(t, m, plenty))
	u := must(m.Update())
	defer u.Close()
	for _, path := range []string{m.chunkPath(first.Chunks()[1].Sum), m.manifestPath(first.ID()), m.path(ledgerFile), m.path(storeDir)} {
		must(0, os.Chtimes(filepath.Dir(path), time.Time{}, time.Now().Add(-time.Minute))) // a file system's clock is coarse
		must(u.From(t.Context(), idle{g}))
		must(0, os.RemoveAll(path))
		must(u.From(t.Context(), idle{g}))
		if _, err := m.Verify(t.Context()); err != nil {
			t.Errorf("after deleting %s: %v", path, err)
		}
	}
}

func TestAChunkThatIsDeletedDuringAnUpdateIsCopiedAgain(t *testing.T) {
	t.Parallel()
	g, m := newGround(), Mirror(t.TempDir())
	first := g.deploy("ab")
	g.left = plenty
	u := must(m.Update())
	defer u.Close()
	must(u.From(t.Context(), g))
	g.deploy("cd")
	must(u.From(t.Context(), meddled{g, sync.OnceFunc(func() { must(0, os.Remove(m.chunkPath(first.Chunks()[0].Sum))) })}))
	if _, err := m.Verify(t.Context()); err != nil {
		t.Error(err)
	}
}

// meddled is a ground during whose answers something happens.
type meddled struct {
	*ground
	meanwhile func()
}

func (g meddled) Chunks(ctx context.Context, id string, positions []uint32) (io.ReadCloser, error) {
	g.meanwhile()
	return g.ground.Chunks(ctx, id, positions)
}

// idle is a ground whose ledger never changes.
type idle struct{ *ground }

func (g idle) Ledger(ctx context.Context, since string) (io.ReadCloser, error) {
	if since != "" {
		return nil, nil
	}
	return g.ground.Ledger(ctx, since)
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestAFullDiskIsNotTakenForABadBackup(t *testing.T) {
	t.Parallel()
	g := newGround()
	g.left = plenty
	if _, err := Copy(t.Context(), fullDisk{}, must(g.Ledger(t.Context(), ""))); !errors.Is(err, syscall.ENOSPC) {
		t.Error(err)
	}
}

func rot(path string) {
	data := must(os.ReadFile(path))
	data[len(data)/3]++
	must(0, os.WriteFile(path, data, 0o600))
}

func TestAReleaseThatTheGroundLacksCountsOnlyIfItIsWhole(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(string){"rotted": rot, "deleted": func(path string) { must(0, os.Remove(path)) }} {
		g, m := newGround(), Mirror(t.TempDir())
		lost := g.deploy("ab")
		must(g.update(t, m, plenty))
		g.label = media.Label{Absent: []digest.Sum{lost.ID()}}
		harm(m.chunkPath(lost.Chunks()[0].Sum))
		if summary := must(g.update(t, m, plenty)); summary != (Summary{Lacking: 1}) {
			t.Errorf("with a chunk %s, it has %+v", name, summary)
		}
	}
}

func TestANewReleaseIsWholeThoughAChunkThatItSharesHasRotted(t *testing.T) {
	t.Parallel()
	g, m := newGround(), Mirror(t.TempDir())
	shared := m.chunkPath(g.deploy("a").Chunks()[0].Sum)
	must(g.update(t, m, plenty))
	u := must(m.Update())
	defer u.Close()
	for _, letters := range []string{"ab", "ac", "ad"} { // as a new process, and as one that follows
		rot(shared)
		g.deploy(letters)
		must(u.From(t.Context(), g))
		if _, err := m.Verify(t.Context()); err != nil {
			t.Errorf("after %s: %v", letters, err)
		}
	}
}

func TestADamagedLedgerIsReplacedOnlyIfNoReleaseGoesWithIt(t *testing.T) {
	t.Parallel()
	g, m := newGround(), Mirror(t.TempDir())
	g.deploy("ab")
	later := g.deploy("cd")
	must(g.update(t, m, plenty))
	rot(m.path(ledgerFile))
	must(g.update(t, m, plenty))
	must(m.Verify(t.Context()))

	rot(m.path(ledgerFile))
	g.label.Mirrored = g.label.Mirrored[:1]
	_, err := g.update(t, m, plenty)
	if damaged, _ := m.damaged(t.Context(), []digest.Sum{later.ID()}); api.KindOf(err) != api.Conflict || len(damaged) > 0 {
		t.Errorf("it has lost %d releases that a restored ground lacks: %v", len(damaged), err)
	}
}

// filling is a ground with a large release, which does not fit on the mirror's disk.
type filling struct {
	*ground
	large digest.Sum
}

func (g filling) Manifest(ctx context.Context, id string) (io.ReadCloser, error) {
	if id == g.large.String() {
		return nil, syscall.ENOSPC
	}
	return g.ground.Manifest(ctx, id)
}

func TestAnUpdateThatFillsTheDiskDeletesWhatItHasAdded(t *testing.T) {
	t.Parallel()
	g, m := newGround(), Mirror(t.TempDir())
	g.deploy("ab")
	must(g.update(t, m, plenty))
	g.deploy("bcde")
	u := must(m.Update())
	defer u.Close()
	_, err := u.From(t.Context(), filling{g, g.deploy("fg").ID()})
	if chunks := must(filepath.Glob(m.path(storeDir, "*", "*"))); err == nil || len(chunks) != 2 || must(m.Verify(t.Context())).Releases != 1 {
		t.Errorf("it has %d chunks: %v", len(chunks), err)
	}
	if summary := must(u.From(t.Context(), g)); summary.Releases != 3 || must(m.Verify(t.Context())).Releases != 3 {
		t.Errorf("with room, it has %+v", summary)
	}
}

func TestALedgerThatListsMillionsOfCratesCanBeRead(t *testing.T) {
	t.Parallel()
	g := newGround()
	g.left, g.label.Mirrored = plenty, make([]digest.Sum, 2_100_000)
	if label, err := Check(t.Context(), must(g.Ledger(t.Context(), ""))); err != nil || len(label.Mirrored) != len(g.label.Mirrored) {
		t.Errorf("it lists %d: %v", len(label.Mirrored), err)
	}
}
