package spec

import (
	"encoding/json"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/yamlfile"
)

// Text is the file as ReadApp reads it, with every default written out.
func (f AppFile) Text() string {
	type metadata struct {
		Name    string `json:"name"`
		Version string `json:"version,omitempty"`
	}
	type body struct {
		Release  digest.Sum              `json:"release,omitzero"`
		Targets  Targets                 `json:"targets,omitzero"`
		Required bool                    `json:"required,omitempty"`
		Secrets  map[string]SecretSource `json:"secrets,omitempty"`
		App
		Overrides []writtenOverride `json:"overrides,omitempty"`
	}
	if f.Spec.Job {
		f.Kind, f.Spec.Job = jobKind, false
	}
	var written any = body{f.Spec.Release, f.Spec.Targets.Targets, f.Spec.Required, f.Spec.Secrets, f.Spec.App, asWritten(f.Spec.Overrides)}
	if f.Spec.IsFiles() {
		f.Kind, written = filesKind, f.filesBody()
	}
	// Plain data always encodes, and JSON is YAML.
	text, _ := json.Marshal(map[string]any{
		"apiVersion": f.APIVersion, "kind": f.Kind, "metadata": metadata{f.Metadata.Name, f.Metadata.Version},
		"spec": written,
	})
	if pretty, err := yamlfile.FromJSON(text); err == nil {
		return string(pretty)
	}
	return string(text) + "\n"
}

// filesBody has only the keys that kind: Files may set.
func (f AppFile) filesBody() any {
	type rollout struct {
		SendAhead SendAhead `json:"sendAhead"`
	}
	return struct {
		Release  digest.Sum `json:"release,omitzero"`
		Targets  Targets    `json:"targets,omitzero"`
		Required bool       `json:"required,omitempty"`
		Team     string     `json:"team,omitempty"`
		Rollout  rollout    `json:"rollout,omitzero"`
	}{f.Spec.Release, f.Spec.Targets.Targets, f.Spec.Required, f.Spec.Team, rollout{f.Spec.Rollout.SendAhead}}
}

// writtenOverride has an empty value where its Override has a flag for that.
type writtenOverride struct {
	Override
	Machines  *map[string]string `json:"machines,omitempty"`
	Resources *Resources         `json:"resources,omitempty"`
}

func asWritten(overrides []Override) (all []writtenOverride) {
	for _, o := range overrides {
		written := writtenOverride{Override: o}
		if len(o.Machines) > 0 {
			written.Machines = &o.Machines
		} else if o.AnyMachine {
			written.Machines = &map[string]string{}
		}
		if !o.Resources.IsZero() || o.NoResources {
			written.Resources = &o.Resources
		}
		written.AnyMachine, written.NoResources = false, false
		all = append(all, written)
	}
	return all
}
