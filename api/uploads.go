package api

import (
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// AppFile is an app's YAML file, as the ground read it for a caller that cannot.
type AppFile struct {
	App      string   `json:"app"`
	Version  string   `json:"version,omitempty"`
	Spec     spec.App `json:"spec"`
	Required bool     `json:"required,omitempty"`
	Targets  Targets  `json:"targets,omitzero"`
	Waves    *Waves   `json:"waves,omitempty"`
	// Release is set if the file names one that the ground has.
	Release digest.Sum `json:"release,omitzero"`
	// ArtifactBy is set if no one archive can stand for the file's artifacts, since it has one for each cluster or architecture.
	ArtifactBy string `json:"artifactBy,omitempty" enum:"cluster,architecture"`
	// Secrets names those whose values the submission must give.
	Secrets []string `json:"secrets,omitempty"`
}

// Archive is the release that the ground found in an archive, and now holds.
type Archive struct {
	Release digest.Sum `json:"release"`
	// Size is the bytes of its chunks.
	Size int64 `json:"size"`
	// Inflated is there if the archive has images with compressed layers.
	Inflated *Inflated `json:"inflated,omitempty"`
}

// Inflated is a release of an archive's images with their layers decompressed, which the
// ground holds too. Its upgrades cost far less. It suits clusters from level 2.
type Inflated struct {
	Release digest.Sum `json:"release"`
	Size    int64      `json:"size"`
	// Runtime is the one that reads the archive as images.
	Runtime spec.Runtime `json:"runtime"`
}
