package plan

import (
	"errors"
	"regexp"
	"strings"

	"lodestar/internal/runtime/kube"
)

const mostNamed = 3

// namedAsASets matches the template, the set and the ordinal in a claim's name.
var namedAsASets = regexp.MustCompile(`.-.+-\d+$`)

// leftovers says what has outlived a removal against its purpose. No inventory lists the
// claims of a set that was deleted before they were seen, so a person has to decide on those.
func (p *planner) leftovers() string {
	var parts []string
	if names := namesOf(p.lingering); len(names) > 0 {
		parts = append(parts, "Kubernetes could not yet delete "+few(names))
	}
	if p.Purge {
		if names, err := p.leftClaims(); err != nil {
			parts = append(parts, "cannot tell whether a StatefulSet's claims are left: "+err.Error())
		} else if len(names) > 0 {
			parts = append(parts, "Kubernetes still has claims that may be this app's: "+few(names))
		}
	}
	return strings.Join(parts, "; ")
}

// unpruned names what a running version has gone on without.
func (p *planner) unpruned() string { return few(append(namesOf(p.lingering), p.inUse...)) }

func namesOf(refs []kube.Ref) (names []string) {
	for _, ref := range refs {
		names = append(names, ref.String())
	}
	return names
}

func few(names []string) string {
	if len(names) > mostNamed {
		names = append(names[:mostNamed], "and more")
	}
	return strings.Join(names, ", ")
}

func (p *planner) leftClaims() (names []string, _ error) {
	claims, err := p.list(claimKind, "", "")
	if errors.Is(err, kube.ErrForbidden) {
		claims, err = p.list(claimKind, p.Namespace, "")
	}
	err = sum(err, each(claims, func(claim kube.Object) error {
		ref := claim.Ref()
		abandoned := owner(claim) == "" && claim.Get("metadata", "ownerReferences") == nil && namedAsASets.MatchString(ref.Name)
		if abandoned {
			_, used, err := p.userOf(claim)
			abandoned = !used
			if err != nil {
				return err
			}
		}
		pinned := owner(claim) == "" && kube.Owns(claim, claim) // nobody could tell whose its owner was
		if !claim.Deleting() && (abandoned || pinned || owner(claim) == p.App) {
			names = append(names, ref.Namespace+"/"+ref.Name)
		}
		return nil
	}))
	return names, err
}
