package known

// The value named message.Rest is no app's. Its floor numbers the last time that an older program went on with only
// a part of the record, and its Floor.Settled is the epoch of the last answer that made that good.

// Owed is that value's number if the rest of the record has yet to come, and otherwise 0.
func (a App) Owed() uint64 {
	if number := max(a.Floor.Generation, a.Floor.Hooks); number > a.Floor.Settled {
		return number
	}
	return 0
}

// OweRest is news for that value, after which the rest is owed.
func OweRest(current App) App {
	return App{Floor: Floor{Generation: current.Floor.Settled + 1}}
}
