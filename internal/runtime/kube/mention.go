package kube

import (
	"cmp"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Place is where a manifest names an image.
type Place int

// The places.
const (
	// InField is a field image, as a container has.
	InField Place = iota
	// InVolume is the reference of a volume of the type image.
	InVolume
	// InText is any other value that could be an image's name with its tag or digest, alone or after "=".
	// An operator's arguments and variables name the images of the pods that it makes.
	InText
)

// Mention is one name of an image in a manifest.
type Mention struct {
	Name  string
	Place Place
	// Path leads to it from the spec. It names the items of a list by their names, where they have any.
	Path string
	// Rename puts another name in its place.
	Rename func(string)

	// holder has the field, beside its pull policy. It is nil InText.
	holder Object
}

// MustPull lifts a policy that forbids pulling the image.
func (m Mention) MustPull() {
	policy := "imagePullPolicy"
	if m.Place == InVolume {
		policy = "pullPolicy"
	}
	if m.holder[policy] == "Never" {
		m.holder[policy] = "IfNotPresent"
	}
}

// Tag is the one in the name, or is empty.
func (m Mention) Tag() string {
	name, _, _ := strings.Cut(m.Name, "@")
	_, tag, _ := strings.Cut(path.Base(name), ":")
	return tag
}

// Mentions lists where an object, or a pod's template, names images, in no order.
func Mentions(object Object) []Mention {
	var f finder
	switch ref := object.Ref(); {
	case ref.Type() == "ConfigMap":
		data := object.Map("data")
		for key, value := range data {
			f.visit(key, value, func(text string) { data[key] = text })
		}
	case ref.APIVersion != "v1" || ref.Kind == "Pod" || ref.Kind == "ReplicationController":
		f.walk(object.Get("spec"))
		if ref.Kind == "Pod" || ref.Kind == "" {
			f.walk(object.Get("metadata", "annotations"))
		}
	}
	if object.Ref().Type() == Definition { // its texts describe other objects
		return slices.DeleteFunc(f.found, func(m Mention) bool { return m.Place == InText })
	}
	return f.found
}

type finder struct {
	found []Mention
	above []string
}

// labelHolders have values that select or describe, and never say what to run.
var labelHolders = []string{"selector", "nodeSelector", "matchLabels"}

func (f *finder) walk(value any) {
	switch value := value.(type) {
	case []any:
		for i, item := range value {
			fields, _ := item.(map[string]any)
			f.visit(cmp.Or(Object(fields).Text("name"), strconv.Itoa(i)), item, func(text string) { value[i] = text })
		}
	case map[string]any:
		for key, inner := range value {
			volume := Object(value).Map(key)
			switch {
			case key == "metadata": // a webhook may take a sidecar's image from a pod's annotation
				f.walk(volume.Get("annotations"))
			case slices.Contains(labelHolders, key):
			case key == "image" && Object(value).Text(key) != "":
				f.addField(value, key, InField)
			case key == "image" && volume.Text("reference") != "":
				f.addField(volume, "reference", InVolume)
			default:
				f.visit(key, inner, func(text string) { value[key] = text })
			}
		}
	}
}

// longestText is well above a registry's limits for a name, a tag and a digest together.
const longestText = 1024

func (f *finder) visit(key string, value any, set func(string)) {
	f.above = append(f.above, key)
	defer func() { f.above = f.above[:len(f.above)-1] }()
	f.walk(value)
	text, _ := value.(string)
	at := strings.LastIndex(text, "=") + 1
	isOneWord := len(text) <= longestText && !strings.ContainsAny(text, " \t\n")
	if isOneWord && strings.Contains(path.Base(text[at:]), ":") {
		f.add(Mention{Name: text[at:], Place: InText, Rename: func(name string) { set(text[:at] + name) }})
	}
}

func (f *finder) addField(holder Object, key string, place Place) {
	f.add(Mention{Name: holder.Text(key), Place: place, Rename: func(name string) { holder[key] = name }, holder: holder})
}

func (f *finder) add(m Mention) {
	m.Path = strings.Join(f.above, "/")
	f.found = append(f.found, m)
}
