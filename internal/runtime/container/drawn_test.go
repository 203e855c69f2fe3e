package container

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/agent/agenttest"
	"lodestar/internal/cluster/agent/appdir"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/process"
)

var drawnPaths = []string{"/d", "/d/a", "/d/a/b", "/d/c", "/e"}

// volumeHistory starts images that have no files, and runs no container: it follows the mounts itself.
type volumeHistory struct {
	*launcher
	app, root string
	// rows has what a good image last wrote at each path.
	rows map[string]string
	told []string
}

// start writes a file of one name at each path that the declared volumes cover. A good image first looks for its rows.
func (h *volumeHistory) start(start agent.Instance, declared []string, fails bool) error {
	start.ID, start.App, start.Spec.Stateful = fmt.Sprint(len(h.told)), h.app, true
	h.told = append(h.told, fmt.Sprintf("%d %v fails:%v", start.Generation, declared, fails))
	launch, config := process.Launch{Instance: start}, oci.ImageConfig{Volumes: map[string]struct{}{}}
	for _, target := range declared {
		config.Volumes[target] = struct{}{}
	}
	before := h.keptVolumes(launch)
	volumes := must(h.imageVolumes(launch, config, h.root))
	if after := h.keptVolumes(launch); !slices.Equal(before, after) { // the agent would take that for a loss
		return fmt.Errorf("the volumes %v have become %v", before, after)
	}
	must(0, h.seedVolumes(launch, config, func(look func(string) error) error { return look(h.root) }, volumes, user{}))
	for _, dir := range drawnPaths {
		if !slices.ContainsFunc(declared, func(target string) bool { return strings.HasPrefix(dir+"/", target+"/") }) {
			continue
		}
		volume, inner := around(volumes, dir+"/rows")
		file := filepath.Join(volume.dir, volume.inner, inner)
		if found, _ := os.ReadFile(file); !fails && h.rows[dir] != "" && !strings.Contains(string(found), h.rows[dir]) {
			return fmt.Errorf("%s lacks %s, and has %s", dir, h.rows[dir], found)
		}
		row := "<" + start.ID + ">"
		must(0, os.MkdirAll(filepath.Dir(file), 0o755))
		old, _ := os.ReadFile(file) // it may be the first
		must(0, os.WriteFile(file, append(old, row...), 0o600))
		if !fails {
			h.rows[dir] = row
		}
	}
	return nil
}

func (h *volumeHistory) play(draw *rand.Rand) (err error) {
	var good []string
	for generation := uint64(1); generation <= 8 && err == nil; generation++ {
		var declared []string
		for _, at := range draw.Perm(len(drawnPaths))[:1+draw.IntN(2)] {
			declared = append(declared, drawnPaths[at])
		}
		fails := generation > 1 && draw.IntN(5) < 2
		if err = h.start(agent.Instance{Generation: generation}, declared, fails); !fails {
			good = declared
		} else if err == nil {
			err = h.start(agent.Instance{Generation: generation, Reverts: true}, good, false)
		}
	}
	return err
}

func TestDrawnHistoriesOfVolumesHideNoFile(t *testing.T) {
	t.Parallel()
	rig := agenttest.New(t)
	l := &launcher{sync: func(string) error { return nil }}
	l.Tree = must(appdir.Open(rig.Loop, rig.Dir, string(spec.Container), l.install))
	seeds := []uint64{288, 937, 1125, 1306, 1401, 1437, 2665, 3631} // each hid a file in a way of its own
	for seed := range uint64(70) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		h := &volumeHistory{launcher: l, app: fmt.Sprint("app", seed), root: t.TempDir(), rows: map[string]string{}}
		if err := h.play(rand.New(rand.NewPCG(seed, 0))); err != nil {
			t.Errorf("seed %d: %v after %s", seed, err, strings.Join(h.told, "; "))
		}
	}
}
