package plan

import (
	"cmp"
	"slices"

	"lodestar/internal/runtime/kube"
)

const rightsGroup = "rbac.authorization.k8s.io"

func isRight(ref kube.Ref) bool { return groupOf(ref) == rightsGroup }

func rightKind(kind string) kube.Ref { return kube.Ref{APIVersion: rightsGroup + "/v1", Kind: kind} }

// hookWithRight finds a hook that is still at work, and that has rights through a role or a binding.
// No pod's spec names those, so userOf cannot find it.
func (p *planner) hookWithRight(right kube.Object) (hook kube.Ref, found bool, failure error) {
	for _, ref := range p.inv.Objects {
		if !runsOnce(ref) {
			continue
		}
		live, err := p.get(ref)
		if p.awaitHook(live) != nil {
			if found, err = p.grants(right, live); found {
				return ref, true, nil
			}
		}
		if !isLasting(err) {
			failure = cmp.Or(failure, err)
		}
	}
	return hook, false, failure
}

// grants reports whether right is a binding for a hook's account, or a role that anyone's binding gives it, perhaps
// as part of another role. Where the kubeconfig's account may not list those, any role may be the hook's.
func (p *planner) grants(right, hook kube.Object) (bool, error) {
	if right.Map("roleRef") != nil {
		return binds(right, hook), nil
	}
	role, names := right.Ref(), []string{right.Ref().Name}
	bindings, err := p.list(rightKind("RoleBinding"), role.Namespace, "")
	if role.Kind == "ClusterRole" {
		wide, unbound := p.list(rightKind("ClusterRoleBinding"), "", "")
		roles, unlisted := p.list(rightKind(role.Kind), "", "")
		bindings, names, err = slices.Concat(bindings, wide), kube.RolesWith(right, roles), cmp.Or(err, unbound, unlisted)
	}
	if isLasting(err) {
		return true, nil
	}
	return slices.ContainsFunc(bindings, func(binding kube.Object) bool {
		return binding.Text("roleRef", "kind") == role.Kind && slices.Contains(names, binding.Text("roleRef", "name")) && binds(binding, hook)
	}), err
}

// binds reports whether a workload's account is among a binding's subjects.
func binds(binding, workload kube.Object) bool {
	namespace, account := workload.Ref().Namespace, cmp.Or(kube.PodOf(workload).Text("spec", "serviceAccountName"), "default")
	return slices.ContainsFunc(binding.List("subjects"), func(subject kube.Object) bool {
		switch name := subject.Text("name"); subject.Text("kind") {
		case "User":
			return name == accountUser(namespace, account)
		case "Group":
			return slices.Contains(accountGroups(namespace), name)
		default:
			return name == account && cmp.Or(subject.Text("namespace"), binding.Ref().Namespace) == namespace
		}
	})
}

func accountUser(namespace, account string) string {
	return "system:serviceaccount:" + namespace + ":" + account
}

func accountGroups(namespace string) []string {
	return []string{"system:serviceaccounts", "system:serviceaccounts:" + namespace, "system:authenticated"}
}
