package kube

import (
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strings"
)

var (
	// ErrUnavailable marks a failure that is no fault of the request.
	ErrUnavailable = errors.New("the Kubernetes API is unavailable")
	// ErrNotFound is for an object that the API server itself says does not exist.
	ErrNotFound = errors.New("not found")
	// ErrUnknownKind is for a kind that the server does not have.
	ErrUnknownKind = errors.New("this Kubernetes cluster has no such kind")
	// ErrForbidden is for what the kubeconfig's user may not do.
	ErrForbidden = errors.New("forbidden")
	// ErrNoRight is that, where its roles are the reason, and not a quota or a policy.
	ErrNoRight = errors.New("no right")
	// ErrTooMany is for a valid object of a kind whose count has reached its quota.
	ErrTooMany = errors.New("too many")
	// ErrCannotGrow is for a claim whose class lets none be resized.
	ErrCannotGrow = errors.New("cannot grow")
	// ErrConflict is for an object that someone else has just written.
	ErrConflict = errors.New("conflict")
	// ErrInvalid is for an object, or a change to one, that breaks its kind's rules.
	ErrInvalid = errors.New("invalid")
	// ErrUnfit is that, unless the rule is a policy's or a webhook's, which nothing may get round.
	ErrUnfit = errors.New("unfit")
	// ErrMalformed is for a manifest with a field that its kind lacks, or of the wrong type.
	ErrMalformed = errors.New("malformed")
	// ErrNotYet marks a refusal that may end by itself, or be the release's fault.
	ErrNotYet = errors.New("not yet")

	// errNoPath is a 404 that names no object.
	errNoPath = errors.New("404 Not Found")
)

// refusal is an API server's answer to a request that failed.
type refusal struct {
	code    int
	message string
	causes  []Object
	// throughServer is set if an API server saw the request, and fromAggregator if it could not pass it on.
	throughServer, fromAggregator bool
	// lacksRoles is set in the answer to a check of readiness, if the server has yet to read them.
	lacksRoles bool
}

var specPart = regexp.MustCompile(`^spec\.(\w+)`)

// RefusedParts lists the keys of a spec that a refusal is about. It is empty if that is about anything else too.
func RefusedParts(err error) (keys []string) {
	r, _ := errors.AsType[refusal](err)
	for _, cause := range r.causes {
		found := specPart.FindStringSubmatch(cause.Text("field"))
		if found == nil {
			return nil
		}
		keys = append(keys, found[1])
	}
	return keys
}

var (
	outages = []int{http.StatusUnauthorized, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}
	// A misspelt field is answered with 500, as is a webhook that is down. Only the words differ.
	malformed = regexp.MustCompile(`failed to (create typed|convert)`)
	denied    = regexp.MustCompile(`ValidatingAdmissionPolicy .* denied request|admission webhook .* denied the request`)
	noRight   = regexp.MustCompile(`User ".*" cannot \w+ (resource|path) `)
	tooMany   = regexp.MustCompile(`exceeded quota: .*, requested: (count/[\w.-]+|configmaps|secrets|services)=1, used`)
	// These pass when another object has come or gone.
	passing = regexp.MustCompile(`already allocated|looking up service account|is (being terminated|terminating)|exceeded quota|status unknown for quota`)
)

func (r refusal) Error() string {
	if slices.Contains(outages, r.code) {
		return ErrUnavailable.Error() + ": " + r.message
	}
	return r.message
}

func (r refusal) Is(target error) bool {
	switch target {
	case ErrUnavailable:
		return slices.Contains(outages, r.code)
	case ErrNotFound:
		return r.code == http.StatusNotFound
	case ErrForbidden:
		return r.code == http.StatusForbidden
	case ErrNoRight:
		return r.Is(ErrForbidden) && noRight.MatchString(r.message)
	case ErrTooMany:
		return tooMany.MatchString(r.message)
	case ErrCannotGrow:
		return r.Is(ErrForbidden) && strings.Contains(r.message, "must support resize")
	case ErrConflict:
		return r.code == http.StatusConflict
	case ErrInvalid:
		return r.code == http.StatusUnprocessableEntity && !passing.MatchString(r.message)
	case ErrUnfit:
		return r.Is(ErrInvalid) && !denied.MatchString(r.message)
	case ErrMalformed:
		return malformed.MatchString(r.message)
	case ErrNotYet:
		return r.code == http.StatusConflict || passing.MatchString(r.message) ||
			r.code == http.StatusInternalServerError && !malformed.MatchString(r.message)
	}
	return false
}

type notYet struct{ error }

func (notYet) Is(target error) bool { return target == ErrNotYet }

// NotYet makes an error, or nil, into one that is only ErrNotYet.
func NotYet(err error) error {
	if err == nil {
		return nil
	}
	return notYet{err}
}

// TakesNoVersion reports whether an apply that would create its object was refused for having a resourceVersion, as a Service's is before Kubernetes 1.23.
func TakesNoVersion(err error) bool {
	return err != nil && strings.Contains(err.Error(), "resourceVersion should not be set on objects to be created")
}
