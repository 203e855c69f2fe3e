package api

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"time"
)

// AlertKind says what is wrong.
type AlertKind string

// The kinds of alert.
const (
	GroundRestored    AlertKind = "ground-restored"
	ReplicaDown       AlertKind = "replica-down"
	ReplicaCopied     AlertKind = "replica-copied"
	ReplicaDiffers    AlertKind = "replica-differs"
	StandbyDown       AlertKind = "standby-down"
	ZoneShared        AlertKind = "zone-shared"
	NoContact         AlertKind = "no-contact"
	RelaySilent       AlertKind = "relay-silent"
	RelayProblem      AlertKind = "relay-problem"
	LinkDown          AlertKind = "link-down"
	LinkOneWay        AlertKind = "link-one-way"
	Budget            AlertKind = "budget"
	ClusterOverdue    AlertKind = "cluster-overdue"
	ClusterRecovering AlertKind = "cluster-recovering"
	ClusterProblem    AlertKind = "cluster-problem"
	ClusterWentBack   AlertKind = "cluster-went-back"
	HoldLost          AlertKind = "hold-lost"
	DataLost          AlertKind = "data-lost"
	DataInDoubt       AlertKind = "data-in-doubt"
	ControllerDown    AlertKind = "controller-down"
	MachineDown       AlertKind = "machine-down"
	RolloutFailed     AlertKind = "rollout-failed"
	RolloutStuck      AlertKind = "rollout-stuck"
	AppDegraded       AlertKind = "app-degraded"
	AppRestarting     AlertKind = "app-restarting"
	AppWasDown        AlertKind = "app-was-down"
	DiskFilling       AlertKind = "disk-filling"
	OutboxFull        AlertKind = "outbox-full"
	OutboxStuck       AlertKind = "outbox-stuck"
	OutboxLate        AlertKind = "outbox-late"
	JobFailed         AlertKind = "job-failed"
	MetricsMissing    AlertKind = "metrics-missing"
	AppMissing        AlertKind = "app-missing"
	GenerationLost    AlertKind = "generation-lost"
	ReleaseGone       AlertKind = "release-gone"
	AppLacking        AlertKind = "app-lacking"
	RolloutHalted     AlertKind = "rollout-halted"
	ClusterHeld       AlertKind = "cluster-held"
	PlanEnding        AlertKind = "plan-ending"
	ContactWanted     AlertKind = "contact-wanted"
	RelayFull         AlertKind = "relay-full"
	QuotaFull         AlertKind = "quota-full"
	BuilderDown       AlertKind = "builder-down"
	BuildersBehind    AlertKind = "builders-behind"
	KeyWaits          AlertKind = "key-pending"
	TicketNeeded      AlertKind = "ticket-needed"
	BackupOld         AlertKind = "backup-old"
	WebhookFailing    AlertKind = "webhook-failing"
)

// AlertKinds is the order of a list of alerts: a kind comes before those that
// it can cause, and what has gone wrong before what is about to.
var AlertKinds = []AlertKind{
	GroundRestored, ReplicaCopied, ReplicaDown, ReplicaDiffers, NoContact,
	RelayProblem, RelaySilent, LinkDown, LinkOneWay, Budget, ClusterOverdue, ClusterWentBack, ClusterRecovering, ClusterProblem, ControllerDown, MachineDown,
	HoldLost, DataLost, DataInDoubt,
	RolloutFailed, RolloutStuck, AppDegraded, AppRestarting, AppWasDown, JobFailed, MetricsMissing, AppMissing, GenerationLost, ReleaseGone, AppLacking, ClusterHeld, RolloutHalted,
	OutboxStuck, OutboxFull, OutboxLate,
	StandbyDown, ZoneShared, BuilderDown, BuildersBehind, DiskFilling, PlanEnding, ContactWanted, RelayFull, QuotaFull, KeyWaits, TicketNeeded, BackupOld, WebhookFailing,
}

// Alert is one thing that needs a person. Its kind and subject identify it.
type Alert struct {
	Kind AlertKind `json:"kind" cbor:"1,keyasint"`
	// Subject names the app and cluster, or the node.
	Subject string    `json:"subject" cbor:"2,keyasint"`
	Since   time.Time `json:"since" cbor:"3,keyasint"`
	Message string    `json:"message" cbor:"4,keyasint"`
	// App, Cluster and Relay are the subject's parts, where it has them.
	App     string `json:"app,omitempty" cbor:"5,keyasint,omitempty"`
	Cluster string `json:"cluster,omitempty" cbor:"6,keyasint,omitempty"`
	Relay   string `json:"relay,omitempty" cbor:"7,keyasint,omitempty"`
	// Cause is the subject of an earlier alert that may explain this one.
	Cause string `json:"cause,omitempty" cbor:"8,keyasint,omitempty"`
	// Reported is when the site said so, for an alert that rests on its word.
	Reported *time.Time `json:"reported,omitempty" cbor:"9,keyasint,omitzero"`
	// Generation is the one that has failed or is stuck. The alert of another ends this one, and takes its key.
	Generation uint64 `json:"generation,omitempty" cbor:"10,keyasint,omitempty"`
	// Down is set on app-degraded if no instance is healthy.
	Down bool `json:"down,omitempty" cbor:"47,keyasint,omitempty"`
	// Gist is the ground's own. It posts an alert again when this changes.
	Gist string `json:"-" cbor:"46,keyasint,omitempty"`
	// Count is set on an alert that stands for those of so many clusters. Clusters names the first few,
	// or for a webhook all that have joined it, or got worse, since it was last posted.
	Count    int      `json:"count,omitempty" cbor:"210,keyasint,omitempty"`
	Clusters []string `json:"clusters,omitempty" cbor:"211,keyasint,omitempty"`
	// Within is the ground's own: the key of the alert that was posted in this one's place.
	Within string `json:"-" cbor:"212,keyasint,omitempty"`
}

// Key is the same for as long as an alert lasts.
func (a Alert) Key() string { return string(a.Kind) + "/" + a.Subject }

// Compare puts causes before symptoms.
func (a Alert) Compare(b Alert) int {
	if a.Kind != b.Kind {
		return slices.Index(AlertKinds, a.Kind) - slices.Index(AlertKinds, b.Kind)
	}
	return cmp.Compare(a.Subject, b.Subject)
}

// Alerts lists what needs a person, causes before symptoms. What many clusters share is one alert.
func (c *Client) Alerts(ctx context.Context) ([]Alert, error) {
	return get[[]Alert](ctx, c, "/v1/alerts", nil)
}

// EachAlert is Alerts with every cluster's own.
func (c *Client) EachAlert(ctx context.Context) ([]Alert, error) {
	return get[[]Alert](ctx, c, "/v1/alerts", url.Values{"each": {"true"}})
}
