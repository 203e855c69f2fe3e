package ledger

import (
	"fmt"
	"iter"
	"runtime"
	"runtime/debug"
	"slices"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/wire"
)

func get[T any](state disk.Reader, key string) (value T, ok bool) {
	data, ok := state.Get(key)
	if !ok {
		return value, false
	}
	return read[T](data), true
}

// scan yields the records under a prefix, from the key prefix+start on.
func scan[T any](state disk.Reader, prefix, start string) iter.Seq[T] {
	return func(yield func(T) bool) {
		state.ScanFrom(prefix, prefix+start, func(_ string, data []byte) bool { return yield(read[T](data)) })
	}
}

// unreadable is the panic for bytes that the ledger wrote itself, which the disk has checked.
type unreadable struct{ error }

func read[T any](data []byte) T {
	value, err := wire.DecodeOwn[T](data)
	if err != nil {
		panic(unreadable{fmt.Errorf("ledger: %w", err)})
	}
	return value
}

// transact runs a command whole or not at all. A fault in the rules would otherwise end the
// replica, and the next one to be asked. One of the disk is let through.
func (l *Ledger) transact(tx replica.Tx, run func(tx replica.Tx)) (fault error) {
	state, trial := l.state, &disk.Overlay{Base: tx}
	l.state = trial
	defer func() {
		switch cause := recover().(type) {
		case nil:
			l.state = state
			l.store(tx, writesOf(trial))
		case runtime.Error, unreadable:
			fault = fmt.Errorf("%v\n%s", cause, debug.Stack())
			l.Load(state)
		default:
			panic(cause)
		}
	}()
	run(trial)
	return nil
}

// write is a disk.Change, as the log holds it.
type write struct {
	_      struct{} `cbor:",toarray"`
	Key    string
	Value  []byte
	Delete bool
}

// stored is what the key holds afterwards, or nil.
func (w write) stored() []byte {
	if w.Delete {
		return nil
	}
	return w.Value
}

// each is Ledger.Each, or a plain loop without that.
func each(l *Ledger, count int, work func(int)) {
	if l.Each != nil {
		l.Each(count, work)
		return
	}
	for i := range count {
		work(i)
	}
}

func writesOf(overlay *disk.Overlay) (writes []write) {
	changes := overlay.Drain()
	writes = slices.Grow(writes, len(changes))
	for _, change := range changes {
		writes = append(writes, write{Key: change.Key, Value: change.Value, Delete: change.Delete})
	}
	return writes
}

func keysOf(writes []write) []string {
	keys := make([]string, len(writes))
	for i, w := range writes {
		keys[i] = w.Key
	}
	return keys
}

func (l *Ledger) store(tx replica.Tx, writes []write) {
	for _, w := range writes {
		l.wrote(w.Key)
		if w.Delete {
			tx.Delete(w.Key)
		} else {
			tx.Set(w.Key, w.Value)
		}
	}
}
