package plan

import (
	"encoding/base64"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/runtime/kube"
)

// An apply takes over each field that it names, and the next one drops those that it does not name.
// So a revert could not give back a value that the failed version took from someone else.

const (
	// takeAnnotation, if it is "true" in a manifest, lets that take or drop others' fields.
	takeAnnotation = "lodestar/take-fields"
	// fieldsAnnotation has a short hash of each field that the last manifest named. The server
	// forgets one as soon as someone changes it by hand, and the next version is to put that right.
	fieldsAnnotation = "lodestar/fields"
	fieldHashLength  = 6
	// mostFields keeps that well within the room for annotations.
	mostFields = 8192
)

var errOthersField = errors.New("which someone else has set")

// passingFields are bookkeeping, which Kubernetes and its tools write again or do not need.
var passingFields = regexp.MustCompile(`^spec\.replicas$|^metadata\.(finalizers|ownerReferences|labels\.lodestar/)|annotations\.(lodestar/|meta\.helm\.sh/|deprecated\.|(kubectl|deployment)\.kubernetes\.io/)`)

func fieldHash(field kube.Field) string {
	sum := digest.Of([]byte(strings.Join(field, "\n")))
	return base64.RawURLEncoding.EncodeToString(sum[:])[:fieldHashLength]
}

// noteFields goes by a dry run of the manifest, since only the server knows what tells a list's items apart.
// left are those that it named, and that are not applied.
func noteFields(manifest, would kube.Object, left []kube.Field) {
	var hashes []string
	for _, field := range append(kube.AppliedFields(would), left...) {
		if !passingFields.MatchString(field.String()) {
			hashes = append(hashes, fieldHash(field))
		}
	}
	if would != nil && len(hashes) <= mostFields && !runsOnce(manifest.Ref()) {
		manifest.Annotate(fieldsAnnotation, strings.Join(hashes, " "))
	}
}

// withoutDroppedNames has a write that is no apply keep fieldsAnnotation true. Or what it drops would look removed by someone else.
func withoutDroppedNames(write kube.Write, live, would kube.Object) kube.Write {
	named := strings.Fields(live.Annotation(fieldsAnnotation))
	for _, field := range kube.AppliedFields(live) {
		if at := slices.Index(named, fieldHash(field)); at >= 0 && would != nil && field.In(would) == nil {
			named = slices.Delete(named, at, at+1)
			write.Body = write.Body.Clone()
			write.Body.Annotate(fieldsAnnotation, strings.Join(named, " "))
		}
	}
	return write
}

// writer is the version that last applied an object.
func writer(live kube.Object) string {
	version, _, _ := strings.Cut(live.Annotation(stampAnnotation), " ")
	return version
}

// othersFieldsLost lists the fields that a write would change, which someone else has set, and the last manifest
// did not name. Where handoverAllows, the values that an object had when it was handed over are the app's to change.
func (p *planner) othersFieldsLost(manifest, live, would kube.Object, handoverAllows bool) (lost []kube.Field, _ error) {
	if live == nil || would == nil || runsOnce(live.Ref()) || p.inv.isAdopted(live.Ref()) || manifest.Annotation(takeAnnotation) == "true" {
		return nil, nil
	}
	hashes, isKnown := live.Get("metadata", "annotations", fieldsAnnotation).(string)
	named := strings.Fields(hashes)
	for _, field := range kube.OthersFields(live) {
		value, after := field.In(live), field.In(would)
		wasNamed := slices.Contains(named, fieldHash(field)) || !isKnown && after != nil
		if reflect.DeepEqual(value, after) || wasNamed || passingFields.MatchString(field.String()) {
			continue
		}
		if handoverAllows && p.inv.wasHandedOver(live) {
			kept, err := p.copyOf(live)
			if errors.Is(err, kube.ErrNotYet) {
				return nil, err
			} else if kept.original == nil || reflect.DeepEqual(value, field.In(kept.original)) {
				continue
			}
		}
		lost = append(lost, field)
	}
	return lost, nil
}

// mayRefuse reports whether the version is new and unproven. One that goes back must not be kept away.
func (p *planner) mayRefuse() bool {
	return p.inv.Change.isNew() && !p.inv.Change.Back && !p.Reverts && !p.inv.Change.Ready
}

// leaveOthersFields is for a version that cannot be refused. It takes out of a manifest the fields that would overwrite
// someone else's, if the server accepts the rest, and returns what the apply then leaves.
func (p *planner) leaveOthersFields(manifest, live, would kube.Object) (kube.Object, error) {
	lost, err := p.othersFieldsLost(manifest, live, would, true)
	rest := manifest.Clone()
	lost = slices.DeleteFunc(lost, func(field kube.Field) bool { return !field.Unset(rest) })
	if len(lost) == 0 || p.mayRefuse() {
		return would, err
	}
	gentler, err := p.try(kube.Apply(rest), "leave others' fields")
	if errors.Is(err, kube.ErrNotYet) {
		return nil, err
	} else if err != nil {
		return would, nil // spareOthersFields names them
	}
	for _, field := range lost {
		field.Unset(manifest)
		p.note("%v keeps %v, %v", live.Ref(), field, errOthersField)
	}
	return gentler, nil
}

// spareOthersFields refuses a write that would lose someone else's field. Where it may not, it notes the loss for status.
func (p *planner) spareOthersFields(manifest, live, would kube.Object, handoverAllows bool) error {
	lost, err := p.othersFieldsLost(manifest, live, would, handoverAllows)
	for _, field := range lost {
		if p.mayRefuse() {
			return fmt.Errorf(`it would lose %v, %w; to allow that, give its manifest the annotation %s: "true"`, field, errOthersField, takeAnnotation)
		}
		p.note("%v loses %v, %v", live.Ref(), field, errOthersField)
		if name, change := fmt.Sprint(field, " of ", live.Ref()), &p.inv.Change; !slices.Contains(change.Lost, name) && len(change.Lost) <= mostNamed {
			change.Lost = append(change.Lost, name)
		}
	}
	return err
}

// returnFields comes before a revert's apply to an object that was handed over. What a later
// version took from its maker gets the value in the copy, where the apply would drop it.
func (p *planner) returnFields(live, would kube.Object) []kube.Write {
	if live == nil || would == nil || p.inv.Change.Event != rollback || !lists(p.inv.HandedOver, live.Ref()) {
		return nil
	}
	kept, _ := p.copyOf(live) // noteHandover has waited for it
	returned, stays, count := live.Ref().Object(), kube.AppliedFields(would), 0
	for _, field := range kube.AppliedFields(live) {
		item := field // the innermost item of a list that holds it, which must not come back by halves
		for len(item) > 0 && strings.HasPrefix(item[len(item)-1], "f:") {
			item = item[:len(item)-1]
		}
		isDropped := !slices.ContainsFunc(stays, func(other kube.Field) bool { return slices.Equal(field, other) })
		if was := field.In(kept.original); was != nil && isDropped && item.In(would) != nil && !reflect.DeepEqual(was, field.In(would)) {
			field.Set(returned, was)
			count++
		}
	}
	if count == 0 {
		return nil
	}
	// Each return has a manager of its own, or it would drop what the last one returned.
	write := kube.ApplyAs("before-"+writer(live), returned)
	if _, err := p.try(write, "return"); err != nil {
		p.note("%v does not get back the fields that a later version took: %v", live.Ref(), err)
		return nil
	}
	return []kube.Write{write}
}
