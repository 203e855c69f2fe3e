package compose_test

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/protocol/spec"
)

// sources have where Docker keeps each. The volumes data and twin have one name.
var sources = [][2]string{
	{"data", "/docker/one"}, {"twin", "/docker/one"}, {"logs", "/docker/logs"}, {"./data", "/up/shop/data"}, {"./data/db", "/up/shop/data/db"},
	{"./data/in", "/up/shop/data/in"}, {"./database", "/up/shop/database"}, {"../data", "/up/data"}, {"./html", "/up/shop/html"},
}

type drawnMount struct {
	service, target, kept string
	writes                bool
}

// way is that from one directory to another within it.
func way(outer, inner string) (string, bool) { return strings.CutPrefix(inner+"/", outer+"/") }

func TestInDrawnProjectsMountsShareExactlyWhatTheyDid(t *testing.T) {
	for seed := range uint64(120) {
		draw, text := rand.New(rand.NewPCG(seed, 0)), "volumes: {data: {name: one}, twin: {name: one}, logs: {}}\nservices:\n"
		var mounts []drawnMount
		for _, service := range []string{"a", "b", "c"} {
			var listed []string
			for n := range 1 + draw.IntN(2) {
				source := sources[draw.IntN(len(sources))]
				mount := drawnMount{service, fmt.Sprint("/m", n), source[1], draw.IntN(3) > 0}
				mounts, listed = append(mounts, mount), append(listed, fmt.Sprintf("'%s:%s:%s'", source[0], mount.target, map[bool]string{true: "rw", false: "ro"}[mount.writes]))
			}
			text += fmt.Sprintf("  %s: {image: a, volumes: [%s]}\n", service, strings.Join(listed, ", "))
		}
		apps := applied(project(t, map[string]string{"compose.yaml": text, "html/index": "a"}))
		keptAt := func(mount drawnMount) string {
			app := apps[mount.service].Spec
			at := slices.IndexFunc(app.Volumes, func(v spec.Volume) bool { return v.Target() == mount.target })
			if at >= 0 && app.Volumes[at].Host != "" {
				return app.Volumes[at].Host
			} else if mount.writes && (at < 0 || !app.Stateful) {
				t.Fatalf("what is written to %+v does not last in\n%s", mount, text)
			}
			return path.Join("/own", mount.service, mount.target)
		}
		for _, outer := range mounts {
			for _, inner := range mounts {
				was, held := way(outer.kept, inner.kept)
				is, holds := way(keptAt(outer), keptAt(inner))
				if isMoot := held && !outer.writes && !inner.writes; !isMoot && (held != holds || held && was != is) {
					t.Fatalf("%+v is in %s, and %+v in %s, in\n%s", outer, keptAt(outer), inner, keptAt(inner), text)
				}
			}
		}
	}
}
