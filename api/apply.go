package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"strconv"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// MaxBatch bounds the apps of one Comparison or Claims, since the ground does nothing else meanwhile.
const MaxBatch = 100

// Comparison asks where some deploys would change what is wanted.
type Comparison struct {
	Deploys []Submission `json:"deploys"`
}

// Difference is the answer for one deploy.
type Difference struct {
	App string `json:"app"`
	// Newest is the IfGeneration under which this answer holds.
	Newest uint64 `json:"newest"`
	// Generation is the newest that is wanted on any of the targets.
	Generation uint64 `json:"generation"`
	// Targeted are the clusters that the targets pick, and Differing those where something else is wanted.
	Targeted  []string `json:"targeted"`
	Differing []string `json:"differing,omitempty"`
	// TurnedBack are those of Differing whose newest generation is a rollback or a cancellation.
	TurnedBack []string `json:"turnedBack,omitempty"`
	// Unheard are those where it is the same as in a restored backup, and which have yet to report.
	Unheard []string `json:"unheard,omitempty"`
	// Widened are the targets that do not differ, but have gained an architecture since their release was made from the deploy's image.
	Widened []string `json:"widened,omitempty"`
	// Stranded has, for each target where the app waits for generations of others that have since been taken back,
	// those others. It should be sent again there if their files describe them as they are now.
	Stranded map[string][]string `json:"stranded,omitempty"`
	// Queued has the targets that do not differ and wait for a wave, earliest wave first.
	Queued []QueuedWave `json:"queued,omitempty"`
	// Unproven are the targets that do not differ and have yet to succeed, and Failed those where it has failed. They
	// are given only if another target has yet to be let run the release. Those of earlier waves belong in Waves.Standing.
	Unproven []string `json:"unproven,omitempty"`
	Failed   []string `json:"failed,omitempty"`
	// Waves are those in which the release waits already. They serve a deploy that has none of its own.
	Waves *Waves `json:"waves,omitempty"`
	// Warnings are those of the spec itself, which hold even if nothing differs.
	Warnings Warnings `json:"warnings,omitempty"`
	// Retired are the clusters that the targets name and that have left the fleet. They are not among Targeted.
	Retired []string `json:"retired,omitempty"`
	// Vacant is set beside Refusal if the only fault is that the targets pick no cluster now.
	Vacant bool `json:"vacant,omitempty"`
	// Refusal is what the deploy would meet, whatever its release holds.
	Refusal *Error `json:"refusal,omitempty"`
}

// QueuedWave is some clusters whose wave has not opened. A new generation on one of
// Behind could keep it shut for good, so that generation should go to Clusters too.
type QueuedWave struct {
	Clusters []string `json:"clusters"`
	Behind   []string `json:"behind"`
	// Shut is set if one of Behind has had such a generation already, so that Clusters need a new one in any case.
	Shut bool `json:"shut,omitempty"`
}

// Claim records that an app comes from a file that apply read. An app has one for each
// set that has it, and a cluster belongs to the set that targeted it last.
type Claim struct {
	App string `json:"app" cbor:"1,keyasint"`
	// Set names the apps that are applied together, and File is the app's path in their directory.
	Set  string `json:"set" cbor:"2,keyasint,omitempty"`
	File string `json:"file" cbor:"3,keyasint,omitempty"`
	// Targets are the file's. With none, the file is gone, and the claim ends once it has no Clusters.
	Targets Targets `json:"targets,omitzero" cbor:"4,keyasint,omitzero"`
	// Clusters are those that the file has ever targeted and where the app is still wanted. The ground works them out.
	Clusters []string `json:"clusters,omitempty" cbor:"5,keyasint,omitempty"`
	// Archives has the release in each of the file's archives, by the archive's SHA-256.
	// It spares the next apply the unpacking.
	Archives map[string]digest.Sum `json:"archives,omitempty" cbor:"6,keyasint,omitempty"`
}

// Claims replaces the claims that their sets have to some apps.
type Claims struct {
	Claims    []Claim `json:"claims" cbor:"1,keyasint"`
	RequestID string  `json:"requestId,omitempty" cbor:"2,keyasint,omitempty"`
}

// Wanted is an app's file, as some clusters should run it.
type Wanted struct {
	App        string     `json:"app"`
	Generation uint64     `json:"generation"`
	Clusters   []string   `json:"clusters"`
	Release    digest.Sum `json:"release"`
	// File is in the form that apply reads. It names the secrets, and has none of their values.
	File string `json:"file"`
}

// DeployOf is the submission that an app file describes.
func DeployOf(file spec.AppFile) Submission {
	return Submission{
		Action: Deploy, App: file.Metadata.Name, Targets: TargetsOf(file), Release: file.Spec.Release, Version: file.Metadata.Version,
		Spec: file.Spec.App, Required: file.Spec.Required, Secrets: file.Secrets, ClusterSecrets: file.ClusterSecrets, Waves: WavesOf(file),
	}
}

// TargetsOf gives an app file's.
func TargetsOf(file spec.AppFile) Targets { return Targets(file.Spec.Targets.Targets) }

// WavesOf gives an app file's, or nil.
func WavesOf(file spec.AppFile) *Waves {
	if len(file.Spec.Targets.Waves) == 0 {
		return nil
	}
	waves := &Waves{}
	for _, labels := range file.Spec.Targets.Waves {
		waves.First = append(waves.First, Targets{Labels: labels})
	}
	return waves
}

// Compare answers for each deploy in turn, and saves nothing.
func (c *Client) Compare(ctx context.Context, deploys []Submission) (differences []Difference, err error) {
	for _, batch := range batches(deploys) {
		found, err := call[[]Difference](ctx, c, http.MethodPost, "/v1/comparisons", Comparison{batch})
		if err != nil {
			return nil, err
		}
		differences = append(differences, found...)
	}
	return differences, nil
}

// Claims lists those of the apps that the caller may see.
func (c *Client) Claims(ctx context.Context) ([]Claim, error) {
	return get[[]Claim](ctx, c, "/v1/claims", nil)
}

// Claim replaces the claims that their sets have to some apps.
func (c *Client) Claim(ctx context.Context, claims []Claim) error {
	for _, batch := range batches(claims) {
		if _, err := call[struct{}](ctx, c, http.MethodPost, "/v1/claims", Claims{Claims: batch, RequestID: rand.Text()}); err != nil {
			return err
		}
	}
	return nil
}

// Wanted lists an app's files, the newest first: one for all the clusters that should run the same.
// With a generation, they are those that it stood for.
func (c *Client) Wanted(ctx context.Context, query Query, generation uint64) ([]Wanted, error) {
	values := query.values()
	values.Set("generation", strconv.FormatUint(generation, 10))
	return get[[]Wanted](ctx, c, "/v1/wanted", values)
}

// batches keeps each request well under the ground's limits.
func batches[T any](items []T) (all [][]T) {
	const mostBytes = 1 << 20
	bytes := 0
	for _, item := range items {
		encoded, _ := json.Marshal(item)
		bytes += len(encoded)
		if all == nil || bytes > mostBytes || len(all[len(all)-1]) == MaxBatch {
			all, bytes = append(all, nil), len(encoded)
		}
		all[len(all)-1] = append(all[len(all)-1], item)
	}
	return all
}
