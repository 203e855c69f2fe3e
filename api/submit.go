package api

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Action is what a submission does to an app.
type Action string

// The actions. Each makes a new generation.
const (
	Deploy   Action = "deploy"
	Rollback Action = "rollback"
	Remove   Action = "remove"
	// Cancel undoes a deploy that no report has shown to have begun. It is a
	// rollback, or a removal where the app was not installed before.
	Cancel Action = "cancel"
)

// Targets picks clusters by name, or by having all the given labels.
type Targets struct {
	Clusters []string          `json:"clusters,omitempty" cbor:"1,keyasint,omitempty"`
	Labels   map[string]string `json:"labels,omitempty" cbor:"2,keyasint,omitempty"`
}

// IsZero reports whether no target is given.
func (t Targets) IsZero() bool { return len(t.Clusters) == 0 && len(t.Labels) == 0 }

// Picks reports whether a cluster is among the targets.
func (t Targets) Picks(cluster string, labels map[string]string) bool {
	return (len(t.Clusters) == 0 || slices.Contains(t.Clusters, cluster)) && spec.Selects(t.Labels, labels)
}

// Submission asks for a new generation of an app, on all its targets or none.
type Submission struct {
	Action  Action  `json:"action" enum:"deploy,rollback,remove,cancel" cbor:"1,keyasint"`
	App     string  `json:"app" cbor:"2,keyasint"`
	Targets Targets `json:"targets" cbor:"3,keyasint"`
	// RequestID makes a retry return the first answer. The client draws one
	// if it is empty.
	RequestID string `json:"requestId,omitempty" cbor:"4,keyasint,omitempty"`
	// Choices identifies the waves and the artifacts from which a client chose Waves and the releases, by the fleet as it then was.
	// A retry with the same Choices may differ in those. It travels as ChoicesHeader. Below level 3 it is ignored.
	Choices digest.Sum `json:"-" cbor:"-"`
	// Brief lets the answer be, if there are very many targets, so that it waits for no forecast. It travels as PreferBrief.
	Brief bool `json:"-" cbor:"-"`
	// IfGeneration refuses the submission unless the app's newest generation
	// is this one. Zero stands for an app that has none.
	IfGeneration *uint64 `json:"ifGeneration,omitempty" cbor:"5,keyasint,omitzero"`
	// Priority defaults to urgent for a rollback, and otherwise to routine.
	Priority *message.Priority `json:"priority,omitempty" cbor:"6,keyasint,omitzero"`
	Message  string            `json:"message,omitempty" cbor:"7,keyasint,omitempty"`
	// Abandon waives the required generations that have not begun. Outside a change, it also frees a deploy of what the last one still awaits.
	Abandon bool `json:"abandon,omitempty" cbor:"8,keyasint,omitempty"`
	// BreakFreeze lets it begin in a freeze, and outside its window. It takes the permission for urgent work.
	BreakFreeze bool `json:"breakFreeze,omitempty" cbor:"430,keyasint,omitempty"`

	// Release, Spec and Required are a deploy's. The release must be uploaded.
	Release  digest.Sum `json:"release,omitzero" cbor:"9,keyasint,omitzero"`
	Spec     spec.App   `json:"spec,omitzero" cbor:"10,keyasint,omitzero"`
	Required bool       `json:"required,omitempty" cbor:"11,keyasint,omitempty"`
	// Releases is for targets that run different ones. It names every target, and Release is then the first target's.
	Releases map[string]digest.Sum `json:"releases,omitempty" cbor:"91,keyasint,omitempty"`
	// OwnReleases says that each cluster has an artifact of its own, so that no target is another's canary.
	OwnReleases bool `json:"ownReleases,omitempty" cbor:"620,keyasint,omitempty"`
	// Version is a deploy's metadata.version, which is shown beside its release.
	Version string `json:"version,omitempty" cbor:"90,keyasint,omitempty"`
	// ReleaseOf takes the release of that generation, and Running the one that each
	// target last reported good. With either, a deploy names no release of its own.
	ReleaseOf uint64 `json:"releaseOf,omitempty" cbor:"85,keyasint,omitempty"`
	Running   bool   `json:"running,omitempty" cbor:"86,keyasint,omitempty"`
	// Sources identifies the artifact or image of each target whose release was derived from one.
	// A Comparison may give that in place of the release, which is dearer to make.
	Sources map[string]digest.Sum `json:"sources,omitempty" cbor:"87,keyasint,omitempty"`
	// Claim is saved with a deploy, so that an apply which is cut short leaves nothing outside its set. Below level 3 it is ignored.
	Claim *Claim `json:"claim,omitempty" cbor:"170,keyasint,omitzero"`
	// Signature is what `lodestar sign` makes of a deploy's releases and spec. Keys says which apps need one.
	Signature []byte `json:"signature,omitempty" cbor:"-"`
	// Secrets are a deploy's, in the clear. The ground keeps them only sealed.
	Secrets spec.Secrets `json:"secrets,omitempty" cbor:"-"`
	// ClusterSecrets add to those, or replace them, on one target each. Unless it is nil, it names every target.
	ClusterSecrets spec.ClusterSecrets `json:"clusterSecrets,omitzero" cbor:"-"`

	// To and LastGood are a rollback's. With neither, it returns to what was
	// intended before the latest deploy.
	To       uint64 `json:"to,omitempty" cbor:"12,keyasint,omitempty"`
	LastGood bool   `json:"lastGood,omitempty" cbor:"13,keyasint,omitempty"`

	// Purge makes a removal delete the app's data directory too.
	Purge bool `json:"purge,omitempty" cbor:"14,keyasint,omitempty"`

	// NotBefore stages the generation: it travels now, and begins at this time.
	NotBefore time.Time `json:"notBefore,omitzero" cbor:"15,keyasint,omitzero"`
	Waves     *Waves    `json:"waves,omitempty" cbor:"16,keyasint,omitzero"`
	Hotfix    *Hotfix   `json:"hotfix,omitempty" cbor:"290,keyasint,omitzero"`
}

// Reuses reports whether a deploy takes a release that the app has had.
func (s Submission) Reuses() bool { return s.ReleaseOf != 0 || s.Running }

// SecretsOn are all the secrets of one target.
func (s Submission) SecretsOn(cluster string) spec.Secrets {
	return s.ClusterSecrets.On(cluster, s.Secrets)
}

// SecretNamesOn lists their names, in order.
func (s Submission) SecretNamesOn(cluster string) []string {
	return slices.Sorted(maps.Keys(s.SecretsOn(cluster)))
}

// HasSecrets reports whether any target may have one.
func (s Submission) HasSecrets() bool { return len(s.Secrets) > 0 || s.ClusterSecrets != nil }

// DiffersByCluster reports whether the ground keeps a spec for each of a deploy's targets.
func (s Submission) DiffersByCluster() bool {
	return s.HasSecrets() || len(s.Spec.Overrides) > 0 || s.Spec.Privilege() != "" || spec.OwnValue(s.Spec) != ""
}

// NoteSource adds to Sources, unless the source is zero.
func (s *Submission) NoteSource(cluster string, source digest.Sum) {
	if source.IsZero() {
		return
	}
	if s.Sources == nil {
		s.Sources = map[string]digest.Sum{}
	}
	s.Sources[cluster] = source
}

// AllReleases lists a deploy's distinct releases, Release first.
func (s Submission) AllReleases() []digest.Sum {
	further := slices.Compact(slices.SortedFunc(maps.Values(s.Releases), digest.Sum.Compare))
	return append([]digest.Sum{s.Release}, slices.DeleteFunc(further, func(id digest.Sum) bool { return id == s.Release })...)
}

// Uploads is AllReleases, and then the hotfix's others.
func (s Submission) Uploads() []digest.Sum {
	own := s.AllReleases()
	return append(own, slices.DeleteFunc(s.Hotfix.AllReleases(), func(id digest.Sum) bool { return slices.Contains(own, id) })...)
}

// IsUrgent reports whether it saves an urgent generation.
func (s Submission) IsUrgent() bool {
	return s.Hotfix != nil || s.EffectivePriority() == message.Urgent
}

// CanWait reports whether an overloaded ground may turn it away for now. What takes work back may not be.
func (s Submission) CanWait() bool { return !s.IsUrgent() && s.Action != Cancel }

// ReleaseFor is what a deploy runs on a target. It is zero for one that Releases leaves out.
func (s Submission) ReleaseFor(cluster string) digest.Sum {
	if len(s.Releases) > 0 {
		return s.Releases[cluster]
	}
	return s.Release
}

// EffectivePriority is Priority, or its default.
func (s Submission) EffectivePriority() message.Priority {
	switch {
	case s.Priority != nil:
		return *s.Priority
	case s.Action == Rollback:
		return message.Urgent
	}
	return message.Routine
}

// Waves orders a submission's targets. The release travels to all at once, but
// a wave begins only when those before it have reported success.
type Waves struct {
	// First picks the early waves, the canary first. The other targets come last.
	First []Targets `json:"first" cbor:"1,keyasint"`
	// Manual leaves the opening of each wave to an operator.
	Manual bool `json:"manual,omitempty" cbor:"2,keyasint,omitempty"`
	// Tolerate is how many clusters of earlier waves may still be silent.
	Tolerate int `json:"tolerate,omitempty" cbor:"3,keyasint,omitempty"`
	// Standing names clusters that First picks although they are no targets. They get no new
	// generation, and later waves wait for the success of the one that they have.
	Standing []string `json:"standing,omitempty" cbor:"470,keyasint,omitempty"`
}

// Verb is how a Steering changes a generation.
type Verb string

// The verbs.
const (
	Pause        Verb = "pause"
	Resume       Verb = "resume"
	NextWave     Verb = "next-wave"
	Reprioritise Verb = "reprioritise"
	// Waive does for a saved generation what Submission.Abandon does for a new one.
	Waive Verb = "waive"
	// BreakFreeze does for a saved generation what Submission.BreakFreeze does for a new one.
	BreakFreeze Verb = "break-freeze"
)

// Steering changes when a saved generation begins, on the clusters where no
// report has shown it to have begun.
type Steering struct {
	Verb Verb   `json:"verb" enum:"pause,resume,next-wave,reprioritise,waive,break-freeze" cbor:"1,keyasint"`
	App  string `json:"app" cbor:"2,keyasint"`
	// Generation defaults to the one that waits for Targets, or else the app's newest. Targets default to all of its own.
	Generation uint64            `json:"generation,omitempty" cbor:"3,keyasint,omitempty"`
	Targets    Targets           `json:"targets,omitzero" cbor:"4,keyasint,omitzero"`
	Priority   *message.Priority `json:"priority,omitempty" cbor:"5,keyasint,omitzero"`
	RequestID  string            `json:"requestId,omitempty" cbor:"6,keyasint,omitempty"`
	// Wave is the one to open, counted from 1. It may be left out unless one can have opened by itself.
	Wave int `json:"wave,omitempty" cbor:"7,keyasint,omitempty"`
}

// Trial asks what a submission would do, without saving it.
type Trial struct {
	Submission Submission `json:"submission"`
	// Size and Missing stand in for a release that is not uploaded: the bytes
	// of its chunks, and of those that the ground lacks.
	Size    int64 `json:"size,omitempty"`
	Missing int64 `json:"missing,omitempty"`
	// Added gives, for each of the Bases that an earlier answer named, the bytes that
	// it lacks. For any other, Missing stands in.
	Added map[string]int64 `json:"added,omitempty"`
	// Guess is what samples of that release showed. Without it, the forecast counts every chunk that changed.
	Guess Guess `json:"guess,omitzero"`
	// Further does the same for the submission's other releases.
	Further []Sizes `json:"further,omitempty"`
	// Stored says that no upload will follow, so the ground must have a deploy's release already.
	Stored bool `json:"stored,omitempty"`
	// With names apps that will be saved with it, so that it may need them although the ground has never had them.
	With []string `json:"with,omitempty"`
	// Earnest marks the check before an upload, whose refusal is audited.
	Earnest bool `json:"earnest,omitempty"`
}

// Guess is about how many bytes a release's patches would take.
type Guess struct {
	// Install is for a cluster that has nothing of the app.
	Install int64 `json:"install,omitempty"`
	// Upgrade is from a base that lacks Changed bytes of the release. Other bases are taken in proportion.
	Upgrade int64 `json:"upgrade,omitempty"`
	Changed int64 `json:"changed,omitempty"`
	// From is for those of an earlier answer's Rivals that were sampled by themselves.
	From map[string]int64 `json:"from,omitempty"`
}

// Sizes are a Trial's Size, Missing, Added and Guess for one release.
type Sizes struct {
	Release digest.Sum       `json:"release"`
	Size    int64            `json:"size"`
	Missing int64            `json:"missing"`
	Added   map[string]int64 `json:"added,omitempty"`
	Guess   Guess            `json:"guess,omitzero"`
}

// Saved is the answer to a submission, or to a trial.
type Saved struct {
	App        string `json:"app"`
	Generation uint64 `json:"generation"`
	// Brief is set if each target has only its Name, Release, Version and Wave. Client.Forecast gives the rest.
	Brief bool `json:"brief,omitempty"`
	// Again is set if a change took the app along unchanged. It is the generation that this one repeats.
	Again uint64 `json:"again,omitempty"`
	// Follows is a trial's: the IfGeneration under which its answer holds.
	Follows *uint64 `json:"follows,omitempty"`
	// Bases are a trial's too: the clusters' releases against which it could only guess.
	Bases []string `json:"bases,omitempty"`
	// OwnBases takes their place if each cluster has its own release. It lists them for each release that the ground lacks.
	OwnBases map[string][]string `json:"ownBases,omitempty"`
	// Rivals are those of Bases that a cluster has while an upgrade travels, and those upgrades.
	// If two lack as many bytes of the release, only a sample against each tells which it was built on.
	Rivals []string `json:"rivals,omitempty"`
	// Release is empty for a removal, or if it differs between the clusters.
	Release  string   `json:"release"`
	Version  string   `json:"version,omitempty"`
	Clusters []Target `json:"clusters"`
	// Warnings say what is known not to work as asked. None keeps a submission from being saved.
	Warnings Warnings `json:"warnings,omitempty"`
	// Notes are a trial's, if the ground has its release: where that will not run as it might elsewhere.
	Notes []string `json:"notes,omitempty"`
	// Hotfix is the urgent generation that was saved before this one, if any target could take it.
	Hotfix *Saved `json:"hotfix,omitempty"`
}

// Target is what a submission means for one cluster.
type Target struct {
	Name string `json:"name"`
	// ETA is when the generation should be running. It is null if it is, if
	// no contact is planned, or if nobody can tell how long it Waits.
	ETA     *time.Time `json:"eta"`
	Release string     `json:"release"`
	Version string     `json:"version,omitempty"`
	// Waits says what, besides the links, is known to hold it back.
	Waits  string `json:"waits,omitempty"`
	Paused bool   `json:"paused,omitempty"`
	// Behind is the required generation that must settle first, unless it is waived.
	Behind uint64 `json:"behind,omitempty"`
	// Withdraws is the staged removal or unopened wave that it replaces.
	Withdraws uint64 `json:"withdraws,omitempty"`
	// Restores is the generation whose release and spec a rollback brings back.
	Restores uint64 `json:"restores,omitempty"`
	// FailedBefore is set if that generation is known to have failed on the cluster.
	FailedBefore bool `json:"failedBefore,omitempty"`
	// Wave counts from 1. A later wave has no ETA until it opens.
	Wave int `json:"wave,omitempty"`
	// Changes names what differs from the generation before.
	Changes []string `json:"changes,omitempty"`
	// Removal is set in the trial of one, if the app runs in Kubernetes.
	Removal *Removal `json:"removal,omitempty"`
	// Probation is set for a deploy that has one, if it has an ETA.
	Probation *ProbationForecast `json:"probation,omitempty"`
	// Group lists the other apps of its change that it begins and reverts with, as far as the caller may see.
	Group []string `json:"group,omitempty"`
	// HotfixETA is when a hotfix would run, if earlier versions' bytes make this urgent generation later than that.
	HotfixETA *time.Time `json:"hotfixEta,omitempty"`
	// QuotaLeft counts this generation as held.
	QuotaLeft int64    `json:"quotaLeft"`
	Forecast  Forecast `json:"forecast"`
}

// Forecast is how a generation should reach a cluster.
type Forecast struct {
	// Bytes have yet to be sent. Estimated is set until the patch is made.
	Bytes     int64 `json:"bytes"`
	Estimated bool  `json:"estimated,omitempty"`
	Route     []Hop `json:"route,omitempty"`
	// Hurried is about what Bytes would be if a backlog or a closing window had
	// that patch made in the greatest hurry. It is zero if that is no more.
	Hurried int64 `json:"hurried,omitempty"`
	// Making is how far that patch has got, once it has been ordered.
	Making *Making `json:"making,omitempty"`
	// Earlier are those of Bytes that belong to earlier versions, on which this one builds.
	Earlier int64 `json:"earlier,omitempty"`
	// Ahead is how many more bytes were sent ahead, and are on the cluster already.
	Ahead int64 `json:"ahead,omitempty"`
	// Cautious is when it should run if any one window on its way fails. It is null
	// if the links never close, or no later window is planned.
	Cautious *time.Time `json:"cautious,omitempty"`
	// MissesWindow is set if the bytes come long after the first contact. WantedContacts may then have a request for it.
	MissesWindow bool `json:"missesWindow,omitempty"`
	// Silent names the relays on the way that have stopped reporting. With any,
	// there is no route and no time.
	Silent []string `json:"silent,omitempty"`
	// Cost is what its bytes should cost on the bearers in PaidOver, in the fleet file's currency.
	Cost     float64  `json:"cost,omitempty"`
	PaidOver []string `json:"paidOver,omitempty"`
	// Bearers says what it waits for, if no bearer takes it now. It then has no time.
	Bearers string `json:"bearers,omitempty"`
	// Confirmed is when the cluster's report should be back on the ground.
	Confirmed *time.Time `json:"confirmed,omitempty"`
	// Delays lists the releases that arrive later because of this one. Of targets
	// that share relays, the first has the list for them all.
	Delays []Delay `json:"delays,omitempty"`
	// Dearest are the files that cost the most in its patch, in order.
	Dearest []Cost `json:"dearest,omitempty"`
}

// Cost is about what one file adds to a patch.
type Cost struct {
	// Path has a ! before the name of each member of an archive.
	Path  string `json:"path"`
	Bytes int64  `json:"bytes"`
	// Why says what kept it from costing less, if anything did.
	Why string `json:"why,omitempty"`
}

// Hop is one step of a route.
type Hop struct {
	From    string    `json:"from"`
	To      string    `json:"to"`
	Leaves  time.Time `json:"leaves"`
	Arrives time.Time `json:"arrives"`
}

// Delay is how much later another release arrives.
type Delay struct {
	App     string `json:"app"`
	Cluster string `json:"cluster"`
	Seconds int64  `json:"seconds"`
}
