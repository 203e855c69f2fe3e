package ondisk

import (
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/lend"
	"lodestar/internal/content/patch"
	"lodestar/internal/platform/cores"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// Controller is a Depot for which the site's machines may decode. It implements depot.Borrower.
type Controller struct {
	*Depot
	lenders *lend.Pool
	// terms are those of the next patch.
	terms depot.Terms
}

// ForController adds that to a depot.
func ForController(d *Depot) *Controller {
	d.Admission.hasQuota = true
	url := func(machine int) string { return d.config.URL(lan.Machine(machine)) }
	return &Controller{Depot: d, lenders: lend.NewPool(lend.Config{Client: d.config.Client, URL: url, Log: d.config.Loop.Log(), Cores: cores.Count(), Memory: patch.ApplyMemory})}
}

// Borrow implements depot.Borrower.
func (c *Controller) Borrow(terms depot.Terms) { c.terms = terms }

// Apply implements depot.Cluster.
func (c *Controller) Apply(patch message.Patch, read depot.PieceReader, done func(error)) {
	c.apply(patch, read, 0, c.loan(patch.Target), done)
}

// ApplyArriving implements depot.Overlapper.
func (c *Controller) ApplyArriving(patch message.Patch, read depot.PieceReader, done func(error)) {
	c.apply(patch, read, piecePatience, c.loan(patch.Target), done)
}

// loan uses up the terms. It is nil if they name no machine.
func (c *Controller) loan(target digest.Short) *lend.Loan {
	terms := c.terms
	c.terms = depot.Terms{}
	if len(terms.Machines) == 0 {
		return nil
	}
	return c.lenders.Loan(target, terms)
}
