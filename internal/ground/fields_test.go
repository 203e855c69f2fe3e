package ground

import (
	"reflect"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// identity says which retries a field tells from the first try.
type identity string

const (
	always identity = "any"
	// unchosen is for what the command works out from its Choices, and may work out otherwise a moment later.
	unchosen identity = "one with no Choices"
	never    identity = "none"
)

// submissionFields has a row for each field: another value, what that tells apart, and whether a deploy of an earlier generation's release takes the field from that.
var submissionFields = map[string]struct {
	other    any
	tells    identity
	promoted bool
}{
	"Action":         {api.Rollback, always, false},
	"App":            {"other", always, false},
	"Targets":        {api.Targets{Clusters: []string{"b"}}, always, false},
	"RequestID":      {"other", always, false},
	"Choices":        {lt.Release(7), always, false},
	"Brief":          {true, never, false},
	"IfGeneration":   {new(uint64(7)), always, false},
	"Priority":       {new(message.Urgent), always, false},
	"Message":        {"other", always, false},
	"Abandon":        {true, always, false},
	"BreakFreeze":    {true, always, false},
	"Release":        {lt.Release(7), unchosen, true},
	"Spec":           {spec.App{Team: "other"}, always, false},
	"Required":       {true, always, false},
	"Releases":       {map[string]digest.Sum{"a": lt.Release(7)}, unchosen, true},
	"OwnReleases":    {true, always, false},
	"Version":        {"other", always, true},
	"ReleaseOf":      {uint64(2), always, true},
	"Running":        {true, always, true},
	"Sources":        {map[string]digest.Sum{"a": lt.Release(7)}, unchosen, true},
	"Claim":          {&api.Claim{Set: "other"}, always, false},
	"Signature":      {[]byte("other"), never, false},
	"Secrets":        {spec.Secrets{"KEY": "other"}, always, false},
	"ClusterSecrets": {spec.ClusterSecrets{"a": {"KEY": "other"}}, always, false},
	"To":             {uint64(7), always, false},
	"LastGood":       {true, always, false},
	"Purge":          {true, always, false},
	"NotBefore":      {time.Unix(7, 0), always, false},
	"Waves":          {&api.Waves{}, unchosen, false},
	"Hotfix":         {&api.Hotfix{}, always, false},
}

func TestEveryFieldOfASubmissionIsIdentifiedAndPromotedAsItsRowSays(t *testing.T) {
	g, d, other := newTrio(t, 3).leader().ground, lt.New(), lt.Deploy(1, "a")
	other.App = "other"
	d.Submit(other)
	d.Report("a", d.Submit(lt.Deploy(1, "a")).Number, message.Running, 1)
	d.Submit(lt.Deploy(2, "a"))
	for field := range reflect.TypeFor[api.Submission]().Fields() {
		row, listed := submissionFields[field.Name]
		if !listed {
			t.Errorf("say in submissionFields whether %s tells requests apart, and whether it comes with an earlier release", field.Name)
			continue
		}
		changed := func(submission api.Submission) api.Submission {
			reflect.ValueOf(&submission).Elem().FieldByName(field.Name).Set(reflect.ValueOf(row.other))
			return submission
		}
		plain, chosen, promotion := lt.Deploy(1, "a"), lt.Deploy(1, "a"), lt.Deploy(3, "a")
		plain.RequestID, chosen.RequestID, chosen.Choices, promotion.ReleaseOf = "once", "once", lt.Release(9), 1
		tells := never
		if g.requestOf(lt.Admin, chosen).Given != g.requestOf(lt.Admin, changed(chosen)).Given {
			tells = always
		} else if g.requestOf(lt.Admin, plain).Content != g.requestOf(lt.Admin, changed(plain)).Content {
			tells = unchosen
		}
		named, refusal := d.Reuse(changed(promotion), []string{"a"})
		promoted := !reflect.DeepEqual(reflect.ValueOf(named).FieldByName(field.Name).Interface(), row.other)
		if refusal != nil || tells != row.tells || promoted != row.promoted {
			t.Errorf("%s tells apart %s, and comes with an earlier release: %v; %v", field.Name, tells, promoted, refusal)
		}
	}
}
