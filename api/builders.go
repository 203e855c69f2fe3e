package api

import (
	"context"
	"time"
)

// Builders is the state of the making of patches.
type Builders struct {
	// Computers are the ground's replicas, and then its builders. There are none, and the counts
	// mean nothing, while the replica that answers has not heard them from a leader.
	Computers []Builder `json:"computers"`
	// Making and Waiting count patches.
	Making  int `json:"making"`
	Waiting int `json:"waiting"`
	// Oldest is when the one that has waited longest was ordered.
	Oldest *time.Time `json:"oldest"`
	// WorkSeconds is about how long those that wait would take on all the cores, at the best effort.
	WorkSeconds int64 `json:"workSeconds"`
}

// Builder is one computer that makes patches.
type Builder struct {
	Name string `json:"name"`
	// Address is empty for a replica.
	Address string `json:"address,omitempty"`
	// Up is true while it offers cores, which a replica of release 2.0 never does.
	Up    bool `json:"up"`
	Cores int  `json:"cores"`
	// Memory is the bytes that it gives to patches.
	Memory int64 `json:"memory"`
	Making int   `json:"making"`
	// Failures counts those since it last made a patch, and Failure is the latest.
	Failures int    `json:"failures,omitempty"`
	Failure  string `json:"failure,omitempty"`
}

// Making is how far a patch has got.
type Making struct {
	// Computer is making it, since Since. Without one it has waited since then, and Ahead patches go first.
	Computer string    `json:"computer,omitempty"`
	Since    time.Time `json:"since"`
	Ahead    int       `json:"ahead"`
	// Effort is best, quick, fast, rough or raw. Seconds is about how long it takes in all, with its check.
	Effort  string `json:"effort,omitempty"`
	Seconds int64  `json:"seconds,omitempty"`
}

// Builders lists the computers that make patches, and what waits for them.
func (c *Client) Builders(ctx context.Context) (Builders, error) {
	return get[Builders](ctx, c, "/v1/builders", nil)
}
