package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// SendAheadAction is what the audit log calls a Build.
const SendAheadAction = "send-ahead"

// Ahead is a release that a cluster is sent in idle time, before any deploy asks for it.
// The cluster can neither read nor run it until one does.
type Ahead struct {
	App     string `json:"app"`
	Cluster string `json:"cluster"`
	// Release is the start of its id.
	Release string `json:"release"`
	Version string `json:"version,omitempty"`
	// Bytes is the size of its patches, of which Arrived are known to be on the cluster.
	// Until they are made, it is the size of the release.
	Bytes   int64 `json:"bytes"`
	Arrived int64 `json:"arrived"`
	// Stopped is set if no more is sent, as after a failed canary.
	Stopped bool `json:"stopped,omitempty"`
	// Follows is set if the patch starts from another build, and so serves only if that is deployed there first.
	Follows string `json:"follows,omitempty"`
	// Hindrance is set while none of a Build is on its way, and Why is its Words.
	Hindrance Hindrance `json:"hindrance,omitempty"`
	Why       string    `json:"why,omitempty"`
}

// Hindrance is why a cluster is not being sent a Build.
type Hindrance string

// The hindrances. With the first three the build is not kept for that cluster, and the others may pass.
const (
	AheadOff       Hindrance = "turned-off"
	AheadDeployed  Hindrance = "deployed"
	AheadUnknown   Hindrance = "not-sent"
	AheadPaid      Hindrance = "paid-link"
	AheadNoQuota   Hindrance = "no-quota"
	AheadSilent    Hindrance = "silent"
	AheadSpent     Hindrance = "spent"
	AheadUnmade    Hindrance = "unmade"
	AheadNotStored Hindrance = "not-stored"
)

// Words is the hindrance as an operator reads it.
func (h Hindrance) Words() string {
	return cmp.Or(map[Hindrance]string{
		AheadOff:       "sendAhead is never",
		AheadDeployed:  "it is deployed there",
		AheadUnknown:   "it was not being sent",
		AheadPaid:      "a link on the way is paid for",
		AheadNoQuota:   "the unpromised quota is too small",
		AheadSilent:    "the cluster is silent or away",
		AheadSpent:     "twice the release's size has been sent ahead since the last deploy",
		AheadUnmade:    "its patch is not made yet",
		AheadNotStored: "the ground does not have the build",
	}[h], string(h))
}

// Build asks for a release to be sent ahead. It saves no generation, and nothing runs.
type Build struct {
	App     string  `json:"app"`
	Targets Targets `json:"targets"`
	// RequestID makes a retry take effect once. The client draws one if it is empty.
	RequestID string `json:"requestId,omitempty"`
	// These are as in the Submission that is expected to follow, but Secrets has only their names.
	Release   digest.Sum            `json:"release,omitzero"`
	Releases  map[string]digest.Sum `json:"releases,omitempty"`
	Version   string                `json:"version,omitempty"`
	Spec      spec.App              `json:"spec,omitzero"`
	Secrets   []string              `json:"secrets,omitempty"`
	Signature []byte                `json:"signature,omitempty" cbor:"-"`
	// ClusterSecrets has every value empty.
	ClusterSecrets spec.ClusterSecrets `json:"clusterSecrets,omitzero" cbor:"-"`
	// Withdraw recalls the release instead, or with none, every build of the app. It needs no spec.
	Withdraw bool `json:"withdraw,omitempty"`
	// CheckOnly saves nothing, and the release need not be uploaded.
	CheckOnly bool `json:"checkOnly,omitempty"`
}

// Deploy is the submission that is expected to follow, with every secret empty.
func (b Build) Deploy() Submission {
	deploy := Submission{
		Action: Deploy, App: b.App, Targets: b.Targets, RequestID: b.RequestID,
		Release: b.Release, Releases: b.Releases, Version: b.Version, Spec: b.Spec, Signature: b.Signature, ClusterSecrets: b.ClusterSecrets,
	}
	if len(b.Secrets) > 0 {
		deploy.Secrets = spec.Secrets{}
	}
	for _, name := range b.Secrets {
		deploy.Secrets[name] = ""
	}
	return deploy
}

// Validate returns a build's first mistake, as an Invalid error.
func (b Build) Validate() error {
	switch {
	case b.App == spec.SelfApp:
		return Errorf(Invalid, "Lodestar's own upgrades are not sent ahead, since their patches have no key to keep back")
	case b.Withdraw:
		return Submission{Action: Remove, App: b.App, Targets: b.Targets, RequestID: b.RequestID}.Validate()
	}
	return b.Deploy().Validate()
}

// SentAhead is the answer to a Build.
type SentAhead struct {
	App      string        `json:"app"`
	Version  string        `json:"version,omitempty"`
	Clusters []AheadTarget `json:"clusters"`
}

// AheadTarget is what a Build means for one cluster.
type AheadTarget struct {
	Name string `json:"name"`
	// Release is empty if every build was withdrawn.
	Release   string    `json:"release,omitempty"`
	Hindrance Hindrance `json:"hindrance,omitempty"`
}

// Kept reports whether the Build has taken effect for the cluster, even if it must wait.
func (t AheadTarget) Kept() bool {
	return t.Hindrance != AheadOff && t.Hindrance != AheadDeployed && t.Hindrance != AheadUnknown
}

// Ahead lists what is being sent ahead, in order of app and then cluster, and then the oldest first.
func (c *Client) Ahead(ctx context.Context, query Query) ([]Ahead, error) {
	return get[[]Ahead](ctx, c, "/v1/ahead", query.values())
}

// SendAhead uploads what the ground lacks of some artifacts, and has their targets sent them in idle time. Nothing is
// uploaded for a build that is refused or withdrawn, or that no target takes. artifacts is empty if the build names
// a release that the ground has, and progress may be nil.
func (c *Client) SendAhead(ctx context.Context, build Build, artifacts Artifacts, progress func(sent, total int64)) (SentAhead, error) {
	build.RequestID = cmp.Or(build.RequestID, rand.Text())
	deploy := build.Deploy()
	distinct := artifacts.name(&deploy, nil)
	build.Release, build.Releases = deploy.Release, deploy.Releases
	if err := build.Validate(); err != nil {
		return SentAhead{}, err
	}
	send := func(c *Client, build Build) (SentAhead, error) {
		return call[SentAhead](ctx, c, http.MethodPost, "/v1/ahead", build)
	}
	if build.Withdraw || build.CheckOnly {
		return send(c, build)
	}
	trial := build
	trial.CheckOnly = true
	if sent, err := send(c, trial); err != nil || !slices.ContainsFunc(sent.Clusters, AheadTarget.Kept) {
		return sent, err
	}
	for round := 1; ; round++ {
		if err := c.uploadAll(ctx, distinct, round-1, progress); err != nil {
			return SentAhead{}, err
		}
		sent, err := send(c.patientFor(distinct), build)
		if KindOf(err) != Incomplete || round == uploadRounds {
			return sent, err
		}
	}
}
