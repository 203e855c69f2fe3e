package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/record"
)

// Hashes sum up a run. A change to the code that alters no behaviour alters none of them.
type Hashes struct {
	Record digest.Short
	// Status covers the words that operators read in the end, which the record lacks.
	// It and Ledger are zero if the ground ends the run unable to answer.
	Status, Ledger digest.Short
}

func (h Hashes) String() string {
	return fmt.Sprintf("record %v status %v ledger %v", h.Record, h.Status, h.Ledger)
}

// hashesOf plays on while it asks the ground, so it comes after all that the outcome is made from.
func hashesOf(r *run, events []record.Event) Hashes {
	hashes := Hashes{Record: hashJSON(events)}
	n, answered := r.anyReplica(), false
	if n == nil {
		return hashes
	}
	ground.Read(n.ground, administrator, hashStatus, func(sum digest.Short, err error) {
		answered = true
		if err == nil {
			hashes.Status = sum
		}
	})
	r.world.RunUntil(time.Minute, func() bool { return answered })
	if hashes.Status != 0 {
		hashes.Ledger = hashJSON(n.ground.Digest())
	}
	return hashes
}

func hashStatus(view status.View) (digest.Short, error) {
	rows, rowsErr := view.Status(api.Query{})
	alerts, alertsErr := view.EachAlert()
	return hashJSON([]any{rows, alerts}), errors.Join(rowsErr, alertsErr)
}

func hashJSON(value any) digest.Short {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return digest.Of(data).Short()
}
