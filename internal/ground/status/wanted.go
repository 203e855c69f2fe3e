package status

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// Claims lists what apply has made.
func (v View) Claims() ([]api.Claim, error) {
	claims := []api.Claim{}
	for claim := range v.Ledger.Claims() {
		if v.sees(claim.App, "") {
			claim.Clusters = v.seenClusters(claim.App, v.Ledger.WantedOn(claim.App, claim.Clusters, v.now.Unix()))
			claim.Targets = v.seenTargets(claim)
			claims = append(claims, claim)
		}
	}
	return claims, nil
}

// seenTargets cuts a claim's targets to the names that the caller may see. With none
// left, its labels go too, since alone they would pick more.
func (v View) seenTargets(claim api.Claim) api.Targets {
	targets := claim.Targets
	targets.Clusters = v.seenClusters(claim.App, targets.Clusters)
	if len(targets.Clusters) == 0 && len(claim.Targets.Clusters) > 0 {
		return api.Targets{}
	}
	return targets
}

func (v View) seenClusters(app string, clusters []string) []string {
	return slices.DeleteFunc(slices.Clone(clusters), func(cluster string) bool { return !v.sees(app, cluster) })
}

// seenOverrides leaves a viewer of some clusters only the overrides that apply to those, under only their names.
func (v View) seenOverrides(app string, all []spec.Override) (seen []spec.Override) {
	if slices.ContainsFunc(v.caller.Grants, func(grant api.Grant) bool {
		return len(grant.Clusters) == 0 && api.Caller{Grants: []api.Grant{grant}}.May(api.Viewer, app, "")
	}) {
		return all
	}
	for _, override := range all {
		picks := api.Targets{Clusters: override.Clusters, Labels: override.Labels}.Picks
		if slices.ContainsFunc(v.Ledger.Fleet().Spec.Clusters, func(c spec.Cluster) bool { return v.sees(app, c.Name) && picks(c.Name, c.Labels) }) {
			override.Clusters = v.seenClusters(app, override.Clusters)
			seen = append(seen, override)
		}
	}
	return seen
}

// lackAlerts names the clusters that an applied file targets, and that are not to run its app.
func (v View) lackAlerts(app string) (alerts []api.Alert) {
	fleet, named := v.Ledger.Fleet(), map[string]bool{}
	for _, claim := range v.Ledger.ClaimsTo(app) {
		// One that was removed everywhere has ended, and is not lacking.
		if claim.Targets.IsZero() || len(v.Ledger.WantedOn(claim.App, claim.Clusters, v.now.Unix())) == 0 {
			continue
		}
		for _, cluster := range fleet.Spec.Clusters {
			if named[cluster.Name] || !claim.Targets.Picks(cluster.Name, cluster.Labels) {
				continue
			}
			named[cluster.Name] = true
			if len(v.Ledger.WantedOn(claim.App, []string{cluster.Name}, v.now.Unix())) == 0 {
				alerts = append(alerts, api.Alert{
					Kind: api.AppLacking, Subject: pairName(app, cluster.Name), App: claim.App, Cluster: cluster.Name, Since: v.now,
					Message: fmt.Sprintf("%s targets this cluster, which lacks the app; apply the file again", claim.File),
				})
			}
		}
	}
	return alerts
}

// Wanted gives an app's files, the newest first: one for all the clusters that should run the same.
func (v View) Wanted(query api.Query, number uint64) ([]api.Wanted, error) {
	app := query.App
	if v.Ledger.App(app) == nil || !v.sees(app, "") {
		return nil, api.Errorf(api.NotFound, "there is no app named %q", app)
	}
	clusters, refusal := v.Ledger.Fleet().SelectFor(app, query.Targets)
	if refusal = cmp.Or(refusal, v.caller.Check(api.Viewer, app, query.Targets.Clusters)); refusal != nil {
		return nil, refusal
	}
	type content struct {
		text    string
		secrets string
	}
	groups, files := map[content]*api.Wanted{}, map[*api.Wanted]spec.AppFile{}
	for _, cluster := range clusters {
		step := v.wantedStep(app, cluster, number)
		if step.Certain().Origin == 0 || !v.sees(app, cluster) {
			continue
		}
		origin := v.Ledger.OriginOf(cluster, app, step)
		file := fileOf(app, cluster, step, origin)
		file.Spec.Overrides = v.seenOverrides(app, file.Spec.Overrides)
		common := origin.FingerprintsOn(cluster)
		for name := range origin.OwnFingerprints[cluster] {
			file.Spec.Secrets[name] = spec.SecretOfEach(name)
			delete(common, name)
		}
		key := content{file.Text(), fmt.Sprint(common)}
		if groups[key] == nil {
			groups[key] = &api.Wanted{App: app, Release: step.Release}
			files[groups[key]] = file
		}
		groups[key].Clusters, groups[key].Generation = append(groups[key].Clusters, cluster), max(groups[key].Generation, step.Generation)
	}
	var all []api.Wanted
	for wanted, file := range files {
		file.Spec.Targets.Targets = spec.Targets(v.targetsOf(app, wanted.Clusters))
		wanted.File = file.Text()
		all = append(all, *wanted)
	}
	switch {
	case all != nil:
		slices.SortFunc(all, func(a, b api.Wanted) int {
			return cmp.Or(cmp.Compare(b.Generation, a.Generation), slices.Compare(a.Clusters, b.Clusters))
		})
		return all, nil
	case number != 0:
		return nil, api.Errorf(api.NotFound, "generation %d of %s put no release on those clusters", number, app)
	}
	return nil, api.Errorf(api.NotFound, "no release of %s is wanted on those clusters, or they choose the last good one; name a generation", app)
}

func (v View) wantedStep(app, cluster string, number uint64) (step ledger.Step) {
	if number != 0 {
		step, _ = v.Ledger.Step(cluster, app, number)
	} else if pair := v.Ledger.Pair(cluster, app); pair != nil {
		step = pair.Newest()
	}
	return step
}

func fileOf(app, cluster string, step ledger.Step, origin ledger.Generation) spec.AppFile {
	file := spec.NewAppFile()
	file.Metadata.Name, file.Metadata.Version = app, step.Version
	file.Spec.App, file.Spec.Release, file.Spec.Required = origin.Spec, step.Release, origin.Required
	file.Spec.Secrets = map[string]spec.SecretSource{}
	for name := range origin.SpecOn(cluster).Sealed {
		file.Spec.Secrets[name] = spec.SecretSource{Env: name}
	}
	return file
}

// targetsOf are those of the app's own file, if they pick just these clusters.
func (v View) targetsOf(app string, clusters []string) api.Targets {
	for _, claim := range v.Ledger.ClaimsTo(app) {
		if picked, _ := v.Ledger.Fleet().SelectFor(app, claim.Targets); !claim.Targets.IsZero() && slices.Equal(picked, clusters) {
			return v.seenTargets(claim)
		}
	}
	return api.Targets{Clusters: clusters}
}
