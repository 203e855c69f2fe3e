package ledger

// vintage is the last generation up to which the step has all the code. Of two steps, the one with the lower has the older code.
func (s Step) vintage() uint64 {
	if len(s.Lacks) > 0 {
		return s.Lacks[0].First - 1
	}
	return s.Origin
}
