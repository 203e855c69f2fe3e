package kube

import "slices"

// RolesWith names a ClusterRole, and those among all that get its rules by aggregation, at any remove.
func RolesWith(role Object, all []Object) []string {
	found, names := []Object{role}, []string{role.Ref().Name}
	for i := 0; i < len(found); i++ {
		picks := func(selector Object) bool {
			return len(selector) == 0 || selects(selector, found[i].Map("metadata", "labels"))
		}
		for _, other := range all {
			if !slices.Contains(names, other.Ref().Name) && slices.ContainsFunc(other.List("aggregationRule", "clusterRoleSelectors"), picks) {
				found, names = append(found, other), append(names, other.Ref().Name)
			}
		}
	}
	return names
}
