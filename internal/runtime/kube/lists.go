package kube

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A server-side apply tells a list's items apart by their keys. So it refuses some lists that charts make, and a plain create takes.

// MendLists gives each item one key of its own, where that changes no meaning.
func MendLists(object Object) {
	pod := PodOf(object)
	for _, holder := range portHolders(object) {
		for _, port := range holder.List("ports") {
			// The server stores that as TCP, which the next apply would take for another port. A Job is applied once, and runs again if it differs.
			if port.Text("protocol") == "" && object.Ref().Type() != Job {
				delete(port, "protocol")
			}
		}
	}
	for _, container := range Containers(pod) {
		dropItems(container, "env", isOverridden)
	}
	dropItems(pod.Map("spec"), "imagePullSecrets", func(secret Object, later []Object) bool { return indexBy(later, "name", secret) >= 0 })
	dropItems(pod.Map("spec"), "hostAliases", func(alias Object, later []Object) bool {
		at := indexBy(later, "ip", alias)
		if at >= 0 {
			first, _ := alias["hostnames"].([]any)
			rest, _ := later[at]["hostnames"].([]any)
			later[at]["hostnames"] = slices.Concat(first, rest)
		}
		return at >= 0
	})
}

func portHolders(object Object) []Object {
	if object.Ref().Type() == "Service" {
		return []Object{object.Map("spec")}
	}
	return Containers(PodOf(object))
}

func indexBy(items []Object, key string, like Object) int {
	return slices.IndexFunc(items, func(item Object) bool { return item.Text(key) == like.Text(key) })
}

// isOverridden reports whether a later variable takes this one's place before any value is built on it.
func isOverridden(variable Object, later []Object) bool {
	at := indexBy(later, "name", variable)
	return at >= 0 && !slices.ContainsFunc(later[:at+1], func(v Object) bool { return isBuiltOn(v, variable) })
}

// Overriding lists the variables that a pod's containers set in place of whatever envFrom gives, and do not build on that.
func Overriding(pod Object) (variables []Object) {
	for _, container := range Containers(pod) {
		variables = append(variables, slices.DeleteFunc(container.List("env"), func(v Object) bool { return isBuiltOn(v, v) })...)
	}
	return variables
}

func isBuiltOn(variable, other Object) bool {
	return strings.Contains(variable.Text("value"), "$("+other.Text("name")+")")
}

func dropItems(holder Object, list string, goes func(item Object, later []Object) bool) {
	items := holder.List(list)
	var kept []any
	for i, item := range items {
		if !goes(item, items[i+1:]) {
			kept = append(kept, map[string]any(item))
		}
	}
	if len(kept) < len(items) {
		holder[list] = kept
	}
}

// checkLists finds a key that MendLists leaves twice in a list.
func checkLists(object Object) error {
	object = object.Clone()
	MendLists(object)
	for _, holder := range portHolders(object) {
		var keys []string
		for _, port := range holder.List("ports") {
			keys = append(keys, fmt.Sprintf("port %d/%s", port.Number("port")+port.Number("containerPort"), cmp.Or(port.Text("protocol"), "TCP")))
		}
		for _, variable := range holder.List("env") {
			keys = append(keys, "variable "+variable.Text("name"))
		}
		for i, key := range keys {
			if slices.Contains(keys[:i], key) {
				return fmt.Errorf("it has the %s twice, which a server-side apply refuses; keep one", key)
			}
		}
	}
	return nil
}
