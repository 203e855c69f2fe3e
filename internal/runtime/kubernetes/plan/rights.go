package plan

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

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

// bringsRights reports whether the release may itself let the kubeconfig's account write an object.
func (p *planner) bringsRights(object kube.Object) bool { return len(p.sourcesOfRights(object)) > 0 }

// awaitsRights reports whether it has yet to do so.
func (p *planner) awaitsRights(object kube.Object) bool {
	sameName := func(x, y kube.Object) bool { return x.Text("name") == y.Text("name") }
	return slices.ContainsFunc(p.sourcesOfRights(object), func(source kube.Object) bool {
		live, err := p.get(source.Ref())
		isSame := reflect.DeepEqual(live["rules"], source["rules"]) && slices.EqualFunc(live.List("subjects"), source.List("subjects"), sameName)
		return err == nil && (live == nil || !isSame)
	})
}

// sourcesOfRights lists the object's Namespace, for which an operator may hand out rights, and the grants for its kind.
func (p *planner) sourcesOfRights(object kube.Object) []kube.Object {
	ref := object.Ref()
	stem := strings.TrimSuffix(strings.ToLower(ref.Kind), "y") // of its plural
	sources := p.grantsToOthers(func(binding kube.Ref, rule kube.Object) bool {
		isOfKind := ruleHas(rule, "resources", func(name string) bool { return strings.HasPrefix(name, stem) })
		return (binding.Namespace == "" || binding.Namespace == ref.Namespace) && isOfKind && ruleHas(rule, "apiGroups", func(group string) bool { return group == groupOf(ref) })
	})
	return append(sources, those(p.want.namespaces, func(own kube.Object) bool { return own.Ref().Name == ref.Namespace })...)
}

func ruleHas(rule kube.Object, list string, matches func(string) bool) bool {
	names, _ := rule[list].([]any)
	return slices.ContainsFunc(names, func(name any) bool {
		text, _ := name.(string)
		return text == "*" || matches(text)
	})
}

// grantsToOthers lists the release's bindings that let an account which is not its own write, by a rule that fits, and their roles.
// Nothing tells which account is the kubeconfig's. A role that cannot be read may have any rule.
func (p *planner) grantsToOthers(fits func(binding kube.Ref, rule kube.Object) bool) (grants []kube.Object) {
	all := p.want.owned()
	named := func(like kube.Object) []kube.Object {
		return those(all, func(own kube.Object) bool {
			return own.Text("kind") == like.Text("kind") && own.Ref().Name == like.Text("name")
		})
	}
	for _, binding := range all {
		if binding["roleRef"] == nil || !isRight(binding.Ref()) || !slices.ContainsFunc(binding.List("subjects"), func(subject kube.Object) bool { return named(subject) == nil }) {
			continue
		}
		own := named(binding.Map("roleRef"))
		role, unread := p.roleOf(binding, own)
		if unread != nil || role["aggregationRule"] != nil && own != nil || slices.ContainsFunc(role.List("rules"), func(rule kube.Object) bool {
			return ruleHas(rule, "verbs", func(verb string) bool { return verb == "patch" || verb == "create" }) && fits(binding.Ref(), rule)
		}) {
			grants = append(append(grants, binding), own...)
		}
	}
	return grants
}

func (p *planner) roleOf(binding kube.Object, own []kube.Object) (kube.Object, error) {
	if own != nil {
		return own[0], nil
	}
	ref := rightKind(binding.Text("roleRef", "kind"))
	ref.Name = binding.Text("roleRef", "name")
	if ref.Kind == "Role" {
		ref.Namespace = binding.Ref().Namespace
	}
	return p.get(ref)
}

// turns divides the version's objects by rank. The rights that the rest may need to be written come first.
func (p *planner) turns() [][]kube.Object {
	const ofGrants = 2 // roles, and then bindings
	grants, turns := p.grantsToOthers(func(kube.Ref, kube.Object) bool { return true }), make([][]kube.Object, ofGrants+ranks)
	for _, object := range p.want.objects {
		turn := rank(object)
		if !slices.ContainsFunc(grants, func(grant kube.Object) bool { return grant.Ref() == object.Ref() }) {
			turn += ofGrants
		}
		turns[turn] = append(turns[turn], object)
	}
	return turns
}
