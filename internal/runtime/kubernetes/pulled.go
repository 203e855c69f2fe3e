package kubernetes

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/image"
	"lodestar/internal/runtime/kubernetes/plan"
)

// Pods may come back with the image of a release that the agent has no more use for. So a file
// for each app names such releases, and they stay installed, also through a restart of the agent.

const pulledDir = "pulled"

// releasesWith names a release for each of an app's images that its own lacks.
func (r *Runtime) releasesWith(app string, own digest.Sum, images []string) (names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ids := slices.SortedFunc(maps.Keys(r.mu.served), digest.Sum.Compare)
	for _, wanted := range images {
		has := func(id digest.Sum) bool {
			return slices.ContainsFunc(r.mu.served[id], func(served *image.Image) bool { return plan.Pinned(app, served) == wanted })
		}
		if at := slices.IndexFunc(ids, has); at >= 0 && !has(own) {
			names = append(names, ids[at].String())
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (r *Runtime) notePulled(app string, releases []string) {
	path, text := r.Own(pulledDir, app), strings.Join(releases, "\n")
	var err error
	switch was, _ := os.ReadFile(path); { // most apps have none
	case string(was) == text:
	case text == "":
		err = os.Remove(path)
	default:
		err = errors.Join(os.MkdirAll(r.Own(pulledDir), 0o700), r.Replace(path, []byte(text), 0o600))
	}
	r.Warn("cannot note which images an app's pods still need", err)
}

// stillPulled lists the installed releases that any app's file names.
func (r *Runtime) stillPulled() (releases []digest.Sum) {
	apps, _ := os.ReadDir(r.Own(pulledDir)) // most machines have none
	for _, app := range apps {
		text, _ := os.ReadFile(r.Own(pulledDir, app.Name())) // it may just have been removed
		for id := range r.Installed {
			if strings.Contains(string(text), id.String()) {
				releases = append(releases, id)
			}
		}
	}
	return releases
}
