package api

import (
	"path"
	"slices"
	"strings"
	"time"

	"lodestar/internal/protocol/spec"
)

// Role is how much a grant allows. Each role includes those before it.
type Role string

// The roles.
const (
	Viewer   Role = "viewer"   // reads
	Deployer Role = "deployer" // makes and steers generations
	Admin    Role = "admin"    // changes the fleet and who may use it
	// Backup stands apart: it copies the ground's state and releases, as only an admin otherwise may.
	Backup Role = "backup"
)

// Grant gives a role over some apps on some clusters.
type Grant struct {
	Role Role `json:"role" enum:"viewer,deployer,admin,backup" cbor:"1,keyasint"`
	// Apps and Clusters hold names or patterns such as "nav-*". An empty list
	// matches every name.
	Apps     []string `json:"apps,omitempty" cbor:"2,keyasint,omitempty"`
	Clusters []string `json:"clusters,omitempty" cbor:"3,keyasint,omitempty"`
	// Urgent allows the urgent priority. An admin always has it.
	Urgent bool `json:"urgent,omitempty" cbor:"4,keyasint,omitempty"`
	// Privileged allows root containers and Kubernetes apps, which can reach
	// beyond their own app. An admin always has it.
	Privileged bool `json:"privileged,omitempty" cbor:"5,keyasint,omitempty"`
	// DryRuns lets a viewer ask for the dry runs that a deployer with this grant could.
	DryRuns bool `json:"dryRuns,omitempty" cbor:"960,keyasint,omitempty"`
}

// Caller is an authenticated operator.
type Caller struct {
	Name   string  `json:"name" cbor:"1,keyasint"`
	Grants []Grant `json:"grants" cbor:"2,keyasint"`
	// Ahead is how far the caller's clock is ahead of the replica's, by the request's Date header.
	Ahead time.Duration `json:"-" cbor:"-"`
}

// Administrator is a caller who may do everything.
func Administrator(name string) Caller { return Caller{Name: name, Grants: []Grant{{Role: Admin}}} }

var roles = []Role{Viewer, Deployer, Admin}

// Validate refuses an unknown role or a malformed pattern.
func (g Grant) Validate() error {
	if !slices.Contains(roles, g.Role) && g.Role != Backup {
		return Errorf(Invalid, "the role %q is not viewer, deployer, admin or backup", g.Role)
	}
	if g.Role == Admin && len(g.Apps)+len(g.Clusters) > 0 {
		return Errorf(Invalid, "an admin's role covers every app and cluster")
	}
	if g.Role == Backup && (len(g.Apps)+len(g.Clusters) > 0 || g.Urgent || g.Privileged) {
		return Errorf(Invalid, "the role backup covers every app and cluster, and deploys none")
	}
	if g.DryRuns && g.Role != Viewer {
		return Errorf(Invalid, "dry runs alone are for the role viewer; a deployer has them already, and can also save")
	}
	for _, pattern := range slices.Concat(g.Apps, g.Clusters) {
		if _, err := path.Match(pattern, ""); err != nil || pattern == "" {
			return Errorf(Invalid, "%q is not a name, or a pattern such as nav-*", pattern)
		}
	}
	return nil
}

func (g Grant) String() string {
	text := string(g.Role)
	if len(g.Apps) > 0 {
		text += " of " + strings.Join(g.Apps, ",")
	}
	if len(g.Clusters) > 0 {
		text += " on " + strings.Join(g.Clusters, ",")
	}
	if g.Urgent {
		text += " (urgent)"
	}
	if g.Privileged {
		text += " (privileged)"
	}
	if g.DryRuns {
		text += " (dry runs)"
	}
	return text
}

// GrantText describes a list of grants.
func GrantText(grants []Grant) string {
	texts := make([]string, len(grants))
	for i, grant := range grants {
		texts[i] = grant.String()
	}
	return strings.Join(texts, "; ")
}

func (g Grant) covers(role Role, app, cluster string) bool {
	if app == spec.SelfApp && role == Deployer {
		role = Admin // It runs as the nodes themselves.
	}
	return slices.Index(roles, g.Role) >= slices.Index(roles, role) && matches(g.Apps, app) && matches(g.Clusters, cluster)
}

// Sees reports whether the grant lets its holder read of an app on a cluster. An empty name stands for at least one.
func (g Grant) Sees(app, cluster string) bool { return g.covers(Viewer, app, cluster) }

func matches(patterns []string, name string) bool {
	return len(patterns) == 0 || name == "" || slices.ContainsFunc(patterns, func(pattern string) bool {
		matched, _ := path.Match(pattern, name)
		return matched
	})
}

// May reports whether the caller has a role over an app on a cluster. An empty
// name stands for at least one.
func (c Caller) May(role Role, app, cluster string) bool {
	return slices.ContainsFunc(c.Grants, func(g Grant) bool { return g.covers(role, app, cluster) })
}

// MayAll reports whether the caller has a role over every app on a cluster.
func (c Caller) MayAll(role Role, cluster string) bool {
	return slices.ContainsFunc(c.Grants, func(g Grant) bool { return len(g.Apps) == 0 && g.covers(role, "", cluster) })
}

// Check refuses a caller who lacks a role over an app on any of the clusters.
func (c Caller) Check(role Role, app string, clusters []string) *Error {
	for _, cluster := range clusters {
		if !c.May(role, app, cluster) {
			return Errorf(Forbidden, "%s is not a %s of %s on %s", c.Name, role, app, cluster)
		}
	}
	return nil
}

// CheckTargets is Check for a deployer. Its refusal names a cluster only if the
// caller has named it, or has a role on it: labels may select any other.
func (c Caller) CheckTargets(app string, clusters, named []string) *Error {
	known := slices.DeleteFunc(slices.Clone(clusters), func(cluster string) bool {
		return !c.May(Viewer, "", cluster) && !slices.Contains(named, cluster)
	})
	refusal := c.Check(Deployer, app, known)
	if refusal == nil && len(known) < len(clusters) {
		return Errorf(Forbidden, "%s is not a deployer of %s on every cluster that this would reach", c.Name, app)
	}
	return refusal
}

// CheckUrgent refuses a caller who may not use the urgent priority.
func (c Caller) CheckUrgent(app, cluster string) *Error {
	if slices.ContainsFunc(c.Grants, func(g Grant) bool { return g.covers(Deployer, app, cluster) && (g.Urgent || g.Role == Admin) }) {
		return nil
	}
	return Errorf(Forbidden, "%s may not send %s to %s as urgent; use --priority routine", c.Name, app, cluster)
}

// CheckPrivilege refuses a deployer who may not give an app the rights that its spec asks for.
func (c Caller) CheckPrivilege(app string, wanted spec.App, clusters []string) *Error {
	privilege := wanted.Privilege()
	for _, cluster := range clusters {
		allows := func(g Grant) bool { return g.covers(Deployer, app, cluster) && (g.Privileged || g.Role == Admin) }
		if privilege != "" && c.May(Deployer, app, cluster) && !slices.ContainsFunc(c.Grants, allows) {
			return Errorf(Forbidden, "%s may not deploy %s to %s, since %s; that needs a role made with --privileged", c.Name, app, cluster, privilege)
		}
		if refusal := c.CheckReads(app, wanted, cluster); refusal != nil {
			return refusal
		}
	}
	return nil
}

// CheckReads refuses a deployer who may not view the other apps whose files a spec reads.
func (c Caller) CheckReads(app string, wanted spec.App, cluster string) *Error {
	if !c.May(Deployer, app, cluster) {
		return nil // CheckTargets words that refusal, which may not name the cluster
	}
	if source, _ := wanted.Restore.Source(); source != "" && !c.May(Viewer, source, cluster) {
		return Errorf(Forbidden, "%s may not deploy %s to %s, since its restore reads the outbox of %s; that needs a viewer of %[4]s there", c.Name, app, cluster, source)
	}
	for _, name := range wanted.Uses {
		if refusal := c.Check(Viewer, name, []string{cluster}); refusal != nil {
			return Errorf(Forbidden, "spec.uses: %s", refusal.Message)
		}
	}
	return nil
}

// CheckAdmin refuses a caller who is not an admin.
func (c Caller) CheckAdmin() *Error {
	if c.May(Admin, "", "") {
		return nil
	}
	return Errorf(Forbidden, "%s is not an admin", c.Name)
}

// BacksUp reports whether the caller has the role Backup.
func (c Caller) BacksUp() bool {
	return slices.ContainsFunc(c.Grants, func(g Grant) bool { return g.Role == Backup })
}

// CheckBackup refuses a caller who has neither that role nor an admin's.
func (c Caller) CheckBackup() *Error {
	if c.BacksUp() {
		return nil
	}
	return c.CheckAdmin()
}
