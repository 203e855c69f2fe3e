package ledger

import (
	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/wire"
)

// Request identifies an operator's request across retries.
type Request struct {
	Key digest.Sum `cbor:"1,keyasint"`
	// Content tells a retry from another request under the same id.
	Content digest.Short `cbor:"2,keyasint"`
	// Former is what Content would have been under release 1.0, if that differs.
	// Only the proposer has it, to answer a retry of a request that that release took.
	Former digest.Short `cbor:"-"`
	// Given is Content with api.Submission.Choices in the place of what was chosen, or zero.
	Given digest.Short `cbor:"3,keyasint,omitempty"`
}

// NewRequest is zero if there is no id. Each caller has ids of its own.
func NewRequest(caller api.Caller, id string, content any) Request {
	if id == "" {
		return Request{}
	}
	return Request{Key: digest.Of(wire.Encode([]string{caller.Name, id})), Content: digest.Of(wire.Encode(content)).Short()}
}

type answer struct {
	Content digest.Short `cbor:"1,keyasint"`
	Result  Result       `cbor:"2,keyasint"`
	Given   digest.Short `cbor:"3,keyasint,omitempty"`
}

func (r Request) repeats(earlier answer) bool {
	return earlier.Content == r.Content || r.Former != 0 && earlier.Content == r.Former || r.Given != 0 && earlier.Given == r.Given
}

// ErrOtherRequest refuses a request that is no retry of the one that had its id.
var ErrOtherRequest = api.Errorf(api.Conflict, "this request id was already used for a different request")

// Answered returns the result that a request has had. Refusals are kept too, or
// a copy still under way could be saved after its caller was told otherwise.
func (l *Ledger) Answered(request Request) (Result, bool) {
	earlier, ok := get[answer](l.state, answerPrefix+request.Key.String())
	if ok && !request.repeats(earlier) {
		return Result{Refusal: ErrOtherRequest}, true
	}
	return earlier.Result, ok
}
