package kubernetes

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"lodestar/internal/runtime/kube"
)

const (
	mayBeLeft = "Kubernetes still has claims that may be this app's: "
	mostNamed = 3
)

// namedAsASets matches the template, the set and the ordinal in a claim's name.
var namedAsASets = regexp.MustCompile(`.-.+-\d+$`)

// leftovers says which claims may have outlived an app's purge. Release 7496711 kept no record
// of a StatefulSet's, so nothing tells them from another's, and a person has to decide.
func leftovers(ctx context.Context, client *kube.Client, app string) (string, error) {
	names, err := leftClaims(ctx, client, app)
	switch {
	case interrupts(err):
		return "", err
	case err != nil:
		return "cannot tell whether a StatefulSet's claims are left: " + err.Error(), nil
	case len(names) == 0:
		return "", nil
	}
	return mayBeLeft + strings.Join(names, ", "), nil
}

func leftClaims(ctx context.Context, client *kube.Client, app string) (names []string, _ error) {
	kind := kube.Ref{APIVersion: "v1", Kind: kube.Claim}
	claims, err := client.List(ctx, kind, "")
	if errors.Is(err, kube.ErrForbidden) {
		if kind.Namespace, err = client.Namespace(); err == nil {
			claims, err = client.List(ctx, kind, "")
		}
	}
	if err != nil {
		return nil, err
	}
	users := &users{client, map[string][]kube.Object{}}
	for _, claim := range claims {
		ref := claim.Ref()
		unowned := owner(claim) == "" && claim.Get("metadata", "ownerReferences") == nil && namedAsASets.MatchString(ref.Name)
		if unowned {
			_, used, err := users.of(ctx, claim)
			if err != nil {
				return nil, err
			}
			unowned = !used
		}
		pinned := owner(claim) == "" && kube.Owns(claim, claim) // nobody could tell whose its owner was
		if claim.Deleting() || !unowned && !pinned && owner(claim) != app {
			continue
		}
		if len(names) == mostNamed {
			return append(names, "and more"), nil
		}
		names = append(names, ref.Namespace+"/"+ref.Name)
	}
	return names, nil
}
