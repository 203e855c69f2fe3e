package api

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"lodestar/internal/platform/exit"
)

// Kind says what a caller can do about an error.
type Kind string

// The kinds of error.
const (
	Internal        Kind = "internal"
	Unavailable     Kind = "unavailable" // ask again, here or on another replica
	Invalid         Kind = "invalid"
	NotFound        Kind = "not-found"
	Unauthenticated Kind = "unauthenticated"
	Forbidden       Kind = "forbidden"
	OverQuota       Kind = "over-quota"
	Conflict        Kind = "conflict"
	Incomplete      Kind = "incomplete" // the ground lacks the release: upload it again
	Failed          Kind = "failed"     // the generation failed on a cluster
	TimedOut        Kind = "timed-out"
)

// Error is the body of every answer that is not a success.
type Error struct {
	Kind    Kind   `json:"kind"`
	Message string `json:"message"`
	// RetryAfter is set by an overloaded replica, and travels as the header Retry-After.
	RetryAfter time.Duration `json:"-" cbor:"-"`
}

// Errorf makes an Error.
func Errorf(kind Kind, format string, args ...any) *Error {
	return &Error{Kind: kind, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Message }

// KindOf is the kind of the Error in err's chain, or Internal if it has none.
func KindOf(err error) Kind {
	if known, ok := errors.AsType[*Error](err); ok {
		return known.Kind
	}
	return Internal
}

// Refused reports whether the ground understood a request and turned it down.
func Refused(err error) bool {
	switch KindOf(err) {
	case Unauthenticated, Forbidden, OverQuota, Conflict:
		return true
	}
	return false
}

// ExitCode is the command line's exit code for this error.
func (e *Error) ExitCode() exit.Code {
	switch {
	case e.Kind == Invalid || e.Kind == NotFound:
		return exit.BadInput
	case Refused(e):
		return exit.Refused
	case e.Kind == Failed:
		return exit.Failed
	case e.Kind == TimedOut:
		return exit.TimedOut
	}
	return exit.Error
}

// GetHeaders are the HTTP headers for this error.
func (e *Error) GetHeaders() http.Header {
	if e.RetryAfter == 0 {
		return nil
	}
	return http.Header{"Retry-After": {strconv.Itoa(int(math.Ceil(e.RetryAfter.Seconds())))}}
}

// GetStatus is the HTTP status for this error.
func (e *Error) GetStatus() int {
	switch e.Kind {
	case Unavailable:
		return http.StatusServiceUnavailable
	case Invalid:
		return http.StatusBadRequest
	case NotFound:
		return http.StatusNotFound
	case Unauthenticated:
		return http.StatusUnauthorized
	case Forbidden:
		return http.StatusForbidden
	case OverQuota, Conflict, Incomplete:
		return http.StatusConflict
	}
	return http.StatusInternalServerError
}
