package spec

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"lodestar/internal/protocol/wire"
)

// Portion is a number of replicas or, if it is negative, a percentage of them.
type Portion int

// Percent is that share of the replicas.
func Percent(n int) Portion { return Portion(-n) }

func (p Portion) String() string {
	if p < 0 {
		return strconv.Itoa(int(-p)) + "%"
	}
	return strconv.Itoa(int(p))
}

// UnmarshalText reads a number, or a percentage such as 25%.
func (p *Portion) UnmarshalText(text []byte) error {
	digits, percent := strings.CutSuffix(string(text), "%")
	n, err := strconv.Atoi(strings.TrimSpace(digits))
	if err != nil || n < 0 {
		return fmt.Errorf("expected a whole number of at least 1, or a percentage such as 25%%, not %q", text)
	}
	*p = Portion(n)
	if percent {
		*p = Percent(n)
	}
	return nil
}

// MarshalJSON writes a number, or a percentage as text.
func (p Portion) MarshalJSON() ([]byte, error) {
	if p < 0 {
		return json.Marshal(p.String())
	}
	return json.Marshal(int(p))
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (p *Portion) UnmarshalJSON(data []byte) error {
	var text string
	if json.Unmarshal(data, &text) != nil {
		text = string(data)
	}
	return p.UnmarshalText([]byte(text))
}

// storedRollout has a percentage under a key of its own, and 1 under the
// number's. A program that knows only numbers is then slow, and not wrong.
type storedRollout struct {
	plainRollout
	Percent int `cbor:"65,keyasint,omitempty"`
}

type plainRollout Rollout

// MarshalCBOR implements cbor.Marshaler.
func (r Rollout) MarshalCBOR() ([]byte, error) {
	stored := storedRollout{plainRollout: plainRollout(r)}
	if r.MaxUnavailable < 0 {
		stored.MaxUnavailable, stored.Percent = 1, int(-r.MaxUnavailable)
	}
	return wire.Encode(stored), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *Rollout) UnmarshalCBOR(data []byte) error {
	stored, err := wire.Decode[storedRollout](data)
	*r = Rollout(stored.plainRollout)
	if stored.Percent != 0 {
		r.MaxUnavailable = Percent(stored.Percent)
	}
	return err
}

// Batch is how many of some replicas are replaced at once. A percentage is rounded down, but never to none.
func (r Rollout) Batch(replicas int) int {
	most := cmp.Or(r.MaxSurge, r.MaxUnavailable)
	if most < 0 {
		return max(1, replicas*int(-most)/100)
	}
	return max(1, int(most))
}
