package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/upload"
)

const uploadsPath = "/v1/uploads"

// uploadRounds bounds how often a release is sent to replicas that then lose it.
const uploadRounds = 3

// slowestCopy, in bytes a second, allows for the copy to a second replica that
// a submission waits for.
const slowestCopy = 5_000_000

// tinyUpload is the bytes up to which it is quicker to upload than to ask whether that is of any use.
const tinyUpload = 32 << 10

// Artifacts gives each of a deploy's targets its release, by the target's name.
type Artifacts map[string]*release.Artifact

// name fills in a submission's releases, and returns each of them once, in the order of Uploads.
func (a Artifacts) name(submission *Submission, fixes Artifacts) (distinct []*release.Artifact) {
	byID := map[digest.Sum]*release.Artifact{}
	submission.Action = Deploy
	if len(a) > 0 {
		submission.Release, submission.Releases = a.releases(byID)
	}
	if len(fixes) > 0 {
		fix := new(*cmp.Or(submission.Hotfix, &Hotfix{}))
		fix.Release, fix.Releases = fixes.releases(byID)
		if fix.Releases != nil {
			fix.Release = digest.Sum{}
		}
		submission.Hotfix = fix
	}
	for _, id := range submission.Uploads() {
		if byID[id] != nil {
			distinct = append(distinct, byID[id])
		}
	}
	return distinct
}

// releases gives the first target's release, and each target's unless one is for all. It adds them to an index.
// A release that was chosen for some targets must not reach a cluster that gains their label meanwhile.
func (a Artifacts) releases(byID map[digest.Sum]*release.Artifact) (first digest.Sum, each map[string]digest.Sum) {
	each = map[string]digest.Sum{}
	for _, cluster := range slices.Sorted(maps.Keys(a)) {
		id := a[cluster].ID()
		first = cmp.Or(first, id)
		each[cluster], byID[id] = id, a[cluster]
	}
	if _, forAll := a[""]; forAll && len(a) == 1 {
		return first, nil
	}
	return first, each
}

// Deploy uploads what the ground lacks of an artifact, and saves a generation.
// A deploy that would be refused is refused before any but a tiny upload. progress may be nil.
func (c *Client) Deploy(ctx context.Context, submission Submission, artifact *release.Artifact, progress func(sent, total int64)) (Saved, error) {
	return c.DeployEach(ctx, submission, Artifacts{"": artifact}, progress)
}

// DeployEach is Deploy for targets whose releases may differ.
func (c *Client) DeployEach(ctx context.Context, submission Submission, artifacts Artifacts, progress func(sent, total int64)) (Saved, error) {
	return c.DeployHotfix(ctx, submission, artifacts, nil, progress)
}

// DeployHotfix is DeployEach with the releases of its Hotfix too. artifacts is empty if the submission names a release that the ground has.
func (c *Client) DeployHotfix(ctx context.Context, submission Submission, artifacts, fixes Artifacts, progress func(sent, total int64)) (Saved, error) {
	submission.RequestID = cmp.Or(submission.RequestID, rand.Text())
	distinct := artifacts.name(&submission, fixes)
	if err := submission.Validate(); err != nil {
		return Saved{}, err
	}
	if len(distinct) != 1 || !isTiny(distinct[0]) {
		tried := submission
		tried.Brief = true // only a refusal matters
		if _, _, err := c.tryDeploy(ctx, tried, artifacts, fixes, trialOf{earnest: true}); err != nil {
			return Saved{}, err
		}
	}
	for round := 1; ; round++ {
		if err := c.uploadAll(WithPurpose(ctx, submission), distinct, round-1, progress); err != nil {
			return Saved{}, err
		}
		saved, err := c.patientFor(distinct).Submit(withWorkOn(ctx, distinct), submission)
		if KindOf(err) != Incomplete || round == uploadRounds {
			return saved, err
		}
	}
}

func isTiny(artifact *release.Artifact) bool {
	size := artifact.UniqueSize()
	return size <= tinyUpload && size+int64(len(artifact.Encode())) <= tinyUpload
}

// uploadAll takes another replica in each round, since one that has lost a release once may be unable to read what it stores.
func (c *Client) uploadAll(ctx context.Context, artifacts []*release.Artifact, round int, progress func(sent, total int64)) error {
	for _, artifact := range artifacts {
		if err := c.upload(ctx, c.home(artifact)+round, artifact, progress); err != nil {
			return err
		}
	}
	for _, artifact := range artifacts {
		if err := artifact.CheckSteady(); err != nil {
			return Errorf(Invalid, "%v", err)
		}
	}
	return nil
}

// patientFor is the client for a request that waits until some artifacts are on a second replica.
func (c *Client) patientFor(artifacts []*release.Artifact) *Client {
	patient := *c
	for _, artifact := range artifacts {
		patient.patience += time.Duration(artifact.UniqueSize()/slowestCopy) * time.Second
	}
	return &patient
}

// TryDeployEach answers as DeployEach would, and neither uploads nor saves anything.
func (c *Client) TryDeployEach(ctx context.Context, submission Submission, artifacts Artifacts) (Saved, error) {
	return c.TryDeployHotfix(ctx, submission, artifacts, nil)
}

// TryDeployHotfix does the same for DeployHotfix.
func (c *Client) TryDeployHotfix(ctx context.Context, submission Submission, artifacts, fixes Artifacts) (Saved, error) {
	saved, _, err := c.tryDeploy(ctx, submission, artifacts, fixes, trialOf{forecast: true})
	return saved, err
}

// trialOf says what a trial is for. forecast samples the artifacts, and the others are as in Trial.
type trialOf struct {
	forecast, earnest bool
	with              []string
}

// tryDeploy also returns the sizes that its answer rests on.
func (c *Client) tryDeploy(ctx context.Context, submission Submission, artifacts, fixes Artifacts, kind trialOf) (Saved, []Sizes, error) {
	distinct := artifacts.name(&submission, fixes)
	if err := submission.Validate(); err != nil {
		return Saved{}, nil, err
	}
	ctx = WithPurpose(ctx, submission)
	sizes := make([]Sizes, len(distinct))
	for i, artifact := range distinct {
		sizes[i] = Sizes{Release: artifact.ID(), Size: artifact.UniqueSize()}
		if err := c.steadily(ctx, c.home(artifact), func(l line) (err error) {
			sizes[i].Missing, err = l.uploader().Missing(ctx, artifact.Manifest)
			return uploadError(err)
		}); err != nil {
			return Saved{}, nil, err
		}
	}
	try := func(sizes []Sizes, earnest bool) (Saved, []Sizes, error) {
		trial := Trial{Submission: submission, Further: sizes, Earnest: earnest, With: kind.with}
		if len(artifacts) > 0 { // otherwise only the hotfix is to be uploaded
			trial.Size, trial.Missing, trial.Added, trial.Guess, trial.Further = sizes[0].Size, sizes[0].Missing, sizes[0].Added, sizes[0].Guess, sizes[1:]
		}
		saved, err := c.Try(ctx, trial)
		return saved, sizes, err
	}
	// What one replica lacks is only a guess at what a cluster lacks. It will do to let an upload begin.
	guessed, _, err := try(sizes, false)
	switch {
	case err == nil && !kind.forecast, KindOf(err) == Unavailable, KindOf(err) == Forbidden:
		return guessed, sizes, err
	case KindOf(err) == OverQuota:
		least := slices.Clone(sizes)
		for i := range least {
			least[i].Missing = 0
		}
		guessed, _, _ = try(least, false)
	}
	for i, artifact := range distinct {
		sizes[i].Added = map[string]int64{}
		bases := guessed.Bases
		if len(guessed.OwnBases) > 0 {
			bases = guessed.OwnBases[artifact.ID().String()]
		}
		for _, base := range bases {
			if sizes[i].Added[base], err = c.added(ctx, artifact, base); err != nil {
				return Saved{}, nil, err
			}
		}
	}
	if !kind.forecast {
		return try(sizes, kind.earnest)
	}
	sampled := slices.Clone(sizes)
	for i, artifact := range distinct {
		sampled[i].Guess = c.guess(ctx, artifact, sizes[i].Added, guessed.Rivals)
	}
	measured, _, err := try(sampled, false)
	return measured, sampled, err
}

// Sampler reads a little of an artifact, so that a dry run can tell how small its patches will be. Package sampler has it.
type Sampler interface {
	// Sample is for the ground, of the chunks at some positions.
	Sample(artifact *release.Artifact, lacked []uint32) ([]byte, error)
	// GuessInstall is about the size of a patch from nothing.
	GuessInstall(ctx context.Context, artifact *release.Artifact) (int64, error)
}

// guess samples an artifact as the ground does a saved one, against the nearest of some bases and any rivals that tie.
// What cannot be guessed is left zero, which only makes the forecast cautious.
func (c *Client) guess(ctx context.Context, artifact *release.Artifact, added map[string]int64, rivals []string) (guessed Guess) {
	if c.sampler == nil {
		return guessed
	}
	var nearest string
	for _, base := range slices.Sorted(maps.Keys(added)) {
		if added[base] > 0 && (nearest == "" || added[base] < added[nearest]) {
			nearest = base
		}
	}
	sample := func(base string) (bytes int64, err error) {
		err = c.steadily(ctx, c.home(artifact), func(l line) (err error) {
			bytes, err = l.uploader().Guess(ctx, artifact.Manifest, base, func(lacked []uint32) ([]byte, error) { return c.sampler.Sample(artifact, lacked) })
			return uploadError(err)
		})
		return bytes, err
	}
	if nearest != "" {
		if bytes, err := sample(nearest); err == nil {
			guessed.Upgrade, guessed.Changed = bytes, added[nearest]
		}
	}
	from := map[string]int64{}
	for _, base := range rivals {
		ties := slices.ContainsFunc(rivals, func(other string) bool { return other != base && added[other] == added[base] })
		if !ties || added[base] == 0 || base == nearest {
			continue
		}
		if bytes, err := sample(base); err == nil {
			from[base] = bytes
		}
	}
	if len(from) > 0 {
		guessed.From = from
	}
	guessed.Install, _ = c.sampler.GuessInstall(ctx, artifact)
	return guessed
}

// added counts the bytes of an artifact that a release lacks.
func (c *Client) added(ctx context.Context, artifact *release.Artifact, base string) (bytes int64, err error) {
	err = c.steadily(ctx, c.home(artifact), func(l line) (err error) {
		bytes, err = l.uploader().Added(ctx, artifact.Manifest, base)
		return uploadError(err)
	})
	return bytes, err
}

// OverQuota gives the refusal of each target whose quota a deploy would pass, where TryDeployEach names the first.
func (c *Client) OverQuota(ctx context.Context, submission Submission, artifacts Artifacts) (map[string]error, error) {
	rows, err := c.Status(ctx, Query{App: submission.App, Targets: submission.Targets, NoForecast: true})
	if err != nil && KindOf(err) != NotFound {
		return nil, err
	}
	type group struct {
		release digest.Sum
		base    string
	}
	bases, groups := map[string]string{}, map[group][]string{}
	for _, row := range rows {
		bases[row.Cluster] = row.Desired.Release
	}
	for cluster, artifact := range artifacts {
		key := group{artifact.ID(), bases[cluster]}
		groups[key] = append(groups[key], cluster)
	}
	// Without its id and its condition, a deploy that is repeated after it was saved gets the answer that it had.
	submission.Action, submission.RequestID, submission.IfGeneration, submission.Waves = Deploy, "", nil, nil
	refusals := map[string]error{}
	for key, clusters := range groups {
		artifact := artifacts[clusters[0]]
		trial := Trial{Submission: submission, Size: artifact.UniqueSize()}
		trial.Submission.Release, trial.Missing = key.release, trial.Size
		if key.base != "" {
			if trial.Missing, err = c.added(ctx, artifact, key.base); err != nil {
				return nil, err
			}
		}
		// Any other refusal is left to the deploy itself.
		refusal := func(clusters ...string) error {
			trial.Submission.Targets = Targets{Clusters: clusters}
			if _, err := c.Try(ctx, trial); KindOf(err) == OverQuota {
				return err
			}
			return nil
		}
		if refusal(clusters...) != nil {
			for _, cluster := range clusters {
				refusals[cluster] = refusal(cluster)
			}
		}
	}
	return refusals, nil
}

// home is the route by which a release is uploaded first, so that a command
// that is repeated goes on with the replica that has its chunks. A tiny one stays
// with the replica that last answered, since another may be far away.
func (c *Client) home(artifact *release.Artifact) int {
	if last := c.answered.Load(); last != nil && isTiny(artifact) {
		return max(slices.IndexFunc(c.routes, last.isBy), 0)
	}
	return int(uint64(artifact.ID().Short()) % uint64(len(c.routes)))
}

func (c *Client) upload(ctx context.Context, first int, artifact *release.Artifact, progress func(sent, total int64)) error {
	// Bytes that a replica takes, loses and takes again are no progress.
	least := map[route]int64{}
	return c.steadily(ctx, first, func(l line) error {
		uploader := l.uploader()
		uploader.Whole = isTiny(artifact)
		return uploadError(uploader.Send(ctx, artifact.Manifest, artifact, func(sent, total int64) {
			if left, known := least[l.route]; !known || total-sent < left {
				least[l.route] = total - sent
				l.moved()
			}
			if progress != nil {
				progress(sent, total)
			}
		}))
	})
}

func (l line) uploader() upload.Client {
	return upload.Client{HTTP: l, Manifests: parted{l}, URL: l.url + uploadsPath}
}

// uploadError tells an answer that was cut short from a fault on this machine.
func uploadError(err error) error {
	if _, network := errors.AsType[net.Error](err); network || errors.Is(err, io.ErrUnexpectedEOF) {
		return Errorf(Unavailable, "uploading: %v", err)
	}
	if errors.Is(err, release.ErrMissing) {
		return fmt.Errorf("the artifact changed during the upload: %w", err)
	}
	return err
}
