package kube

import (
	"slices"
	"strconv"
	"strings"
)

func (o Object) annotationList(name string) []string {
	return strings.Fields(strings.ToLower(strings.ReplaceAll(o.Text("metadata", "annotations", name), ",", " ")))
}

// HookEvents are those at which Helm would make an object, such as pre-install.
// An ordinary object has none.
func (o Object) HookEvents() []string { return o.annotationList("helm.sh/hook") }

// IsTest reports whether only helm test would make an object.
func (o Object) IsTest() bool {
	events := o.HookEvents()
	return len(events) > 0 && !slices.ContainsFunc(events, func(event string) bool { return !strings.HasPrefix(event, "test") })
}

// HookWeight orders an event's hooks. As in Helm, one that is no number is 0.
func (o Object) HookWeight() int {
	weight, _ := strconv.Atoi(o.Text("metadata", "annotations", "helm.sh/hook-weight"))
	return weight
}

// DeletedWhen reports whether a hook has a policy: hook-succeeded or hook-failed.
func (o Object) DeletedWhen(policy string) bool {
	return slices.Contains(o.annotationList("helm.sh/hook-delete-policy"), policy)
}

// HasDeletePolicy reports whether a hook states one.
func (o Object) HasDeletePolicy() bool {
	return len(o.annotationList("helm.sh/hook-delete-policy")) > 0
}

// DeletedBeforeCreation reports whether a hook has the policy before-hook-creation, which one with no policy has.
func (o Object) DeletedBeforeCreation() bool {
	return !o.HasDeletePolicy() || o.DeletedWhen("before-hook-creation")
}

// Kept reports whether an object asks to outlive its release.
func (o Object) Kept() bool {
	return slices.Contains(o.annotationList("helm.sh/resource-policy"), "keep")
}
