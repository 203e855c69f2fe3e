package plan

import (
	"errors"

	"lodestar/internal/runtime/kube"
)

// What a plan must read depends on what it has read, as with a claim's owners. So Make lists what its
// snapshot lacks. The caller reads all of that side by side, and calls Make again, until nothing is lacking.

// Snapshot is what has been read for one plan. Make changes nothing in it.
type Snapshot map[Query]Answer

// Question is a kind of Query.
type Question int

// The questions. Those about a kind have a Ref with no name.
const (
	// Get reads an object.
	Get Question = iota
	// List reads a kind's objects that match the selector in Detail.
	List
	// Any asks whether a kind has an object in any namespace.
	Any
	// Namespaced asks whether a kind is.
	Namespaced
	// Define reads a custom kind's definition.
	Define
	// ShowsReady asks whether an object is shown with a Ready column.
	ShowsReady
	// Try is a dry run. Detail tells apart those for one object.
	Try
)

// Query is a request that changes nothing.
type Query struct {
	Question Question
	Ref      kube.Ref
	Detail   string
}

// Read is a query, with the write that it is to Try.
type Read struct {
	Query
	Write kube.Write
}

// Answer is the server's. An outage is none: no plan is made in one.
type Answer struct {
	Object kube.Object
	Items  []kube.Object
	Yes    bool
	Err    error
}

// reader answers from a snapshot, and notes what that lacks.
type reader struct {
	snapshot Snapshot
	missing  []Read
}

var errUnread = kube.NotYet(errors.New("it has yet to be read"))

func (r *reader) ask(read Read) Answer {
	answer, found := r.snapshot[read.Query]
	if !found {
		r.missing, answer.Err = append(r.missing, read), errUnread
	}
	return answer
}

// get is nil for an object that is absent, or whose kind is.
func (r *reader) get(ref kube.Ref) (kube.Object, error) {
	answer := r.ask(Read{Query: Query{Question: Get, Ref: ref}})
	if errors.Is(answer.Err, kube.ErrNotFound) || errors.Is(answer.Err, kube.ErrUnknownKind) {
		return nil, nil
	}
	return answer.Object, answer.Err
}

func (r *reader) list(kind kube.Ref, namespace, selector string) ([]kube.Object, error) {
	kind.Namespace = namespace
	answer := r.ask(Read{Query: Query{List, kind, selector}})
	return answer.Items, answer.Err
}

func (r *reader) askOfKind(question Question, ref kube.Ref) Answer {
	return r.ask(Read{Query: Query{Question: question, Ref: kube.Ref{APIVersion: ref.APIVersion, Kind: ref.Kind}}})
}

// try is what a write would leave, which is nil if the server cannot tell.
func (r *reader) try(write kube.Write, purpose string) (kube.Object, error) {
	answer := r.ask(Read{Query{Try, write.Ref, purpose}, write})
	return answer.Object, answer.Err
}

var (
	podKind      = kube.Ref{APIVersion: "v1", Kind: "Pod"}
	claimKind    = kube.Ref{APIVersion: "v1", Kind: kube.Claim}
	snapshotKind = kube.Ref{APIVersion: "snapshot.storage.k8s.io/v1", Kind: "VolumeSnapshot"}
)
