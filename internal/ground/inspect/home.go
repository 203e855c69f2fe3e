package inspect

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
)

// Home is checkHome for a release that has been found sound before.
func Home(app spec.App, manifest *release.Manifest, chunks release.Source, layers image.Memory) error {
	images, _ := image.Check(filetree.Release(manifest, chunks), slices.Concat(app.Command, app.Args), layers) // damage is no fault of the settings
	return checkHome(app, images)
}

// Image reads what a release's images say of where their data is.
func Image(manifest *release.Manifest, chunks release.Source) spec.Image {
	said := spec.Image{Env: map[string]string{}}
	images, _ := image.Read(filetree.Release(manifest, chunks)) // Release reports damage
	for _, found := range images {
		for _, name := range slices.Sorted(maps.Keys(found.Config.Config.Volumes)) {
			said.Volumes = append(said.Volumes, path.Join("/", name))
		}
		for _, pair := range found.Config.Config.Env {
			name, value, _ := strings.Cut(pair, "=")
			said.Env[name] = value
		}
	}
	return said
}

// checkHome refuses a stateful container whose HOME is not kept, unless its spec chose that.
// Only its author knows whether that directory holds the image's programs or the app's data.
func checkHome(app spec.App, images []*image.Image) error {
	if _, chosen := app.Env["HOME"]; chosen || !app.Stateful {
		return nil
	}
	for _, found := range images {
		if home := homeIn(found, app); !isKept(home, found, app) {
			return fmt.Errorf("the app is stateful, but its image makes HOME %q, which lasts for one start; "+
				"set env: {HOME: %s} to keep what it writes there, or env: {HOME: %[1]q} if nothing there must last", home, spec.ContainerData)
		}
	}
	return nil
}

func homeIn(found *image.Image, app spec.App) (home string) {
	who, _, _ := strings.Cut(cmp.Or(app.User, found.Config.Config.User), ":")
	// An image that names root runs as nobody, who has no home, unless the spec names it too.
	if account, ok := found.Accounts.Find(who); ok && (account.UID != "0" || app.User != "") {
		home = account.Home
	}
	for _, pair := range found.Config.Config.Env {
		if value, ok := strings.CutPrefix(pair, "HOME="); ok {
			home = value
		}
	}
	return cmp.Or(home, spec.ContainerData)
}

// isKept is true too of the homes that stand for none, where a write fails.
func isKept(home string, found *image.Image, app spec.App) bool {
	under := func(dir string) bool { return strings.HasPrefix(path.Clean(home)+"/", path.Join("/", dir)+"/") }
	if slices.ContainsFunc(slices.AppendSeq(spec.OwnVolumes(app), maps.Keys(found.Config.Config.Volumes)), under) {
		return true
	}
	none := home == "/nonexistent" || home == "/dev/null"
	return none || under(spec.ContainerData) || app.HasVolumeAt(home)
}
