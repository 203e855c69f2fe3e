package inspect

import (
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
)

// noteBytecode finds Python's compiled files that are tied to their sources'
// times, which a release does not keep. Giving a source the time that its .pyc
// names would be no remedy: a stale one would then run in its place.
func noteBytecode(manifest *release.Manifest, chunks release.Source) []string {
	// A release may have thousands, nearly always made in one way.
	const mostRead, header, hashBased = 16, 8, 1
	read := 0
	for _, entry := range manifest.Entries() {
		if path.Ext(entry.Path) != ".pyc" || path.Base(path.Dir(entry.Path)) != "__pycache__" || len(entry.Chunks) == 0 {
			continue
		}
		if start, err := chunks.Append(nil, entry.Chunks[0]); err == nil && len(start) >= header && binary.LittleEndian.Uint32(start[4:])&hashBased == 0 {
			return []string{fmt.Sprintf("Python will not use .pyc files such as %q, since a release keeps no times. "+
				"To start sooner, make them with python -m compileall -f --invalidation-mode checked-hash.", entry.Path)}
		}
		read++
		if read == mostRead {
			break
		}
	}
	return nil
}

// noteImages says where a container will not be as it is under Docker.
func noteImages(app spec.App, images []*image.Image) (notes []string) {
	for _, found := range images {
		notes = append(notes, noteCapabilities(app, found)...)
		for _, volume := range slices.Sorted(maps.Keys(found.Config.Config.Volumes)) {
			if !app.Stateful && !app.HasVolumeAt(volume) {
				notes = append(notes, fmt.Sprintf("What is written in the image's volume %q lasts for one start. To keep it, set stateful: true.", volume))
			}
		}
		if name := found.Config.Config.StopSignal; name != "" && app.Stop.Signal == "" {
			if _, err := spec.ParseSignal(name); err != nil {
				notes = append(notes, fmt.Sprintf("The image's stop signal %q is unknown, so it gets SIGTERM.", name))
			}
		}
	}
	slices.Sort(notes)
	const mostNotes = 10
	notes = slices.Compact(notes)
	return notes[:min(len(notes), mostNotes)]
}

func noteCapabilities(app spec.App, found *image.Image) (notes []string) {
	for program, numbers := range found.FileCapabilities {
		if lacking := lackingCapabilities(app, numbers, true); lacking != nil {
			notes = append(notes, fmt.Sprintf("%q runs without its file capabilities. If the app needs them, set capabilities: [%s].", program, strings.Join(lacking, ", ")))
		}
	}
	return notes
}

// lackingCapabilities names those of a program's that its app is not given.
func lackingCapabilities(app spec.App, numbers []int, bindsLowPorts bool) (lacking []string) {
	for _, number := range numbers {
		name := spec.CapabilityNumbered(number).Name()
		listed := slices.ContainsFunc(app.Capabilities, func(c spec.Capability) bool { return c.Number() == number })
		implied := name == "NET_BIND_SERVICE" && bindsLowPorts
		if name != "" && !listed && !implied {
			lacking = append(lacking, name)
		}
	}
	return lacking
}

// noteSetID finds a program that counts on a bit which no machine installs.
func noteSetID(manifest *release.Manifest) []string {
	const setID, anyoneRuns = 0o6000, 0o111
	for _, entry := range manifest.Entries() {
		if entry.Kind == release.File && entry.Mode&setID != 0 && entry.Mode&anyoneRuns != 0 {
			return []string{fmt.Sprintf("Programs such as %q lose their set-user-id or set-group-id bit. If the app needs rights, set capabilities.", entry.Path)}
		}
	}
	return nil
}

// noteReference is for Kubernetes, whose containers get env from a Secret.
func noteReference(app spec.App) []string {
	if name, text := app.EnvReference(); name != "" {
		return []string{fmt.Sprintf("%s in spec.env.%s reaches the containers as typed, unless it names one of env or secrets and the site runs 3.1 or later. The manifest's own env can refer to any variable.", text, name)}
	}
	return nil
}
