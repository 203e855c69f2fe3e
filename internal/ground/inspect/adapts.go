package inspect

import (
	"maps"
	"slices"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/kube"
)

// Chart is what decides whether a Kubernetes release needs spec.Derived.Adapts.
type Chart struct {
	// namesMoreImages is set if it names one of its images outside a field, or one with builds for several processors.
	namesMoreImages bool
	// variables are those that its containers set themselves.
	variables map[string]bool
}

// ReadChart is empty for a release of another runtime, or one that is not sound.
func ReadChart(app spec.App, manifest *release.Manifest, chunks release.Source) (c Chart) {
	if app.Runtime != spec.Kubernetes {
		return c
	}
	opened, err := kube.Open(filetree.Release(manifest, chunks))
	if err != nil {
		return c
	}
	objects, _ := opened.Objects() // Release has reported a fault
	c.variables = map[string]bool{}
	for _, object := range slices.DeleteFunc(objects, kube.Object.IsTest) {
		for _, mention := range kube.Mentions(object) {
			served, _ := opened.Served(mention.Name) // likewise
			isPlain := mention.Place == kube.InField && slices.Contains(opened.Images, served)
			c.namesMoreImages = c.namesMoreImages || served != nil && !isPlain
		}
		kube.MendLists(object)
		for _, variable := range kube.Overriding(kube.PodOf(object)) {
			c.variables[variable.Text("name")] = true
		}
	}
	return c
}

// Replaced lists the chart's variables that an app sets too, with some further secrets.
func (c Chart) Replaced(app spec.App, secrets []string) []string {
	names := slices.Concat(slices.Collect(maps.Keys(app.Env)), slices.Collect(maps.Keys(app.Sealed)), secrets)
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return !c.variables[name] })
}

// Adapts reports whether spec.Derived.Adapts would change what an app runs.
func (c Chart) Adapts(app spec.App, secrets []string) bool {
	return c.namesMoreImages || len(c.Replaced(app, secrets)) > 0
}
