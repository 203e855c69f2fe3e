package ondisk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

// BenchmarkTrees times an agent's work on 112,000 files of 700 bytes in four directories, of which 200 change.
func BenchmarkTrees(b *testing.B) {
	agent, top := newSite(b, 1)[3], b.TempDir()
	plant := func(version int) digest.Sum {
		var entries []release.Entry
		for i := range 112_000 {
			if i%28_000 == 0 {
				entries = append(entries, release.Entry{Path: fmt.Sprint(i / 28_000), Kind: release.Dir, Mode: 0o755})
			}
			chunks, err := release.Split(fmt.Appendf(nil, "%700d", i+version*1e6*max(0, 1-i%560)), agent.store)
			ok(b, err)
			entries = append(entries, release.Entry{Path: fmt.Sprintf("%d/icon-%06d.svg", i/28_000, i), Mode: 0o644, Chunks: chunks})
		}
		m, err := release.New(entries)
		ok(b, err)
		ok(b, agent.commit(m))
		return m.ID()
	}
	old, next, kept, dir := plant(0), plant(1), filepath.Join(top, "kept"), filepath.Join(top, "next")
	ok(b, agent.Install(old, kept, -1, -1))
	for _, c := range []struct {
		name string
		work func() error
	}{
		{"write", func() error { return agent.Install(next, dir, -1, -1) }},
		{"derive", func() error {
			return agent.Derive(next, dir, release.Laid{Release: old, Dir: kept}, release.Laid{}, -1, -1)
		}},
		{"verify", func() error { return agent.Install(old, kept, -1, -1) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				ok(b, c.work())
				b.StopTimer()
				ok(b, os.RemoveAll(dir))
				b.StartTimer()
			}
		})
	}
}

// BenchmarkModel times an upgrade that changes one line beside 512 MB of weights.
func BenchmarkModel(b *testing.B) {
	agent, top := newSite(b, 1)[3], b.TempDir()
	weights, err := release.Split(noise(1, 512<<20), agent.store)
	ok(b, err)
	plant := func(version int) digest.Sum {
		code, err := release.Split(fmt.Append(nil, version), agent.store)
		ok(b, err)
		m, err := release.New([]release.Entry{{Path: "run", Mode: 0o755, Chunks: code}, {Path: "weights", Mode: 0o644, Chunks: weights}})
		ok(b, errors.Join(err, agent.commit(m)))
		return m.ID()
	}
	old, next, kept, dir := plant(0), plant(1), filepath.Join(top, "kept"), filepath.Join(top, "next")
	ok(b, agent.Install(old, kept, -1, -1))
	for b.Loop() {
		ok(b, errors.Join(agent.Derive(next, dir, release.Laid{Release: old, Dir: kept}, release.Laid{}, -1, -1), agent.Install(next, dir, -1, -1)))
		b.StopTimer()
		ok(b, os.RemoveAll(dir))
		b.StartTimer()
	}
}
