package api

import (
	"lodestar/internal/digest"
	"lodestar/internal/spec"
)

// AppFile is an app's YAML file, as the ground read it for a caller that cannot.
type AppFile struct {
	App      string   `json:"app"`
	Spec     spec.App `json:"spec"`
	Required bool     `json:"required,omitempty"`
	// Secrets names those whose values the submission must give.
	Secrets []string `json:"secrets,omitempty"`
}

// Archive is the release that the ground found in an archive, and now holds.
type Archive struct {
	Release digest.Sum `json:"release"`
	// Size is the bytes of its chunks.
	Size int64 `json:"size"`
}
