package plan

import (
	"cmp"
	"slices"

	"lodestar/internal/runtime/kube"
)

func isRight(ref kube.Ref) bool { return groupOf(ref) == "rbac.authorization.k8s.io" }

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

// grants reports whether right is a binding for a hook's account, or a role that one of the app's bindings gives it.
func (p *planner) grants(right, hook kube.Object) (_ bool, failure error) {
	if right.Map("roleRef") != nil {
		return binds(right, hook), nil
	}
	role := right.Ref()
	for _, ref := range p.inv.Objects {
		if !isRight(ref) || role.Namespace != "" && role.Namespace != ref.Namespace {
			continue
		}
		binding, err := p.get(ref)
		if binding.Text("roleRef", "kind") == role.Kind && binding.Text("roleRef", "name") == role.Name && binds(binding, hook) {
			return true, nil
		}
		failure = cmp.Or(failure, err)
	}
	return false, failure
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
