package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"lodestar/internal/release"
	"lodestar/internal/upload"
	"lodestar/internal/wait"
)

const uploadsPath = "/v1/uploads"

// uploadRounds bounds how often a release is sent to replicas that then lose it.
const uploadRounds = 3

// slowestCopy, in bytes a second, allows for the copy to a second replica that
// a submission waits for.
const slowestCopy = 5_000_000

// Deploy uploads what the ground lacks of an artifact, and saves a generation.
// A deploy that would be refused is refused before any upload. progress may be nil.
func (c *Client) Deploy(ctx context.Context, submission Submission, artifact *release.Artifact, progress func(sent, total int64)) (Saved, error) {
	submission.Action, submission.Release = Deploy, artifact.ID()
	submission.RequestID = cmp.Or(submission.RequestID, rand.Text())
	if _, err := c.tryDeploy(ctx, submission, artifact, true); err != nil {
		return Saved{}, err
	}
	patient := *c
	patient.patience += time.Duration(artifact.UniqueSize()/slowestCopy) * time.Second
	for round := 1; ; round++ {
		if err := c.upload(ctx, artifact, progress); err != nil {
			return Saved{}, err
		}
		saved, err := patient.Submit(ctx, submission)
		if KindOf(err) != Incomplete || round == uploadRounds {
			return saved, err
		}
	}
}

// TryDeploy answers as Deploy would, and neither uploads nor saves anything.
func (c *Client) TryDeploy(ctx context.Context, submission Submission, artifact *release.Artifact) (Saved, error) {
	return c.tryDeploy(ctx, submission, artifact, false)
}

func (c *Client) tryDeploy(ctx context.Context, submission Submission, artifact *release.Artifact, earnest bool) (Saved, error) {
	submission.Action, submission.Release = Deploy, artifact.ID()
	if err := submission.Validate(); err != nil {
		return Saved{}, err
	}
	missing, err := hedge(ctx, c, func(ctx context.Context, base string) (int64, error) {
		missing, err := c.uploader(base).Missing(ctx, artifact.Manifest)
		return missing, uploadError(err)
	})
	if err != nil {
		return Saved{}, err
	}
	return c.Try(ctx, Trial{Submission: submission, Size: artifact.UniqueSize(), Missing: missing, Earnest: earnest})
}

// upload goes to one replica at a time, for as long as any makes progress.
func (c *Client) upload(ctx context.Context, artifact *release.Artifact, progress func(sent, total int64)) error {
	moved := time.Now()
	for {
		err := uploadError(c.uploader(c.urls[c.preferred.Load()]).Send(ctx, artifact.Manifest, artifact, func(sent, total int64) {
			if sent > 0 {
				moved = time.Now()
			}
			if progress != nil {
				progress(sent, total)
			}
		}))
		if KindOf(err) != Unavailable || time.Since(moved) > c.patience {
			return err
		}
		c.preferred.Store((c.preferred.Load() + 1) % int32(len(c.urls)))
		if !wait.For(ctx, retryAfter) {
			return ctx.Err()
		}
		if _, err := c.Caller(ctx); err != nil {
			return err
		}
	}
}

func (c *Client) uploader(base string) upload.Client {
	return upload.Client{HTTP: strict{c}, URL: base + uploadsPath}
}

// strict turns every failure into an Error before the uploader sees it.
type strict struct{ client *Client }

func (s strict) Do(request *http.Request) (*http.Response, error) { return s.client.do(request) }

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
