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

// transaction is a command's writes, which can be undone.
type transaction struct {
	replica.Tx
	undo []disk.Change
}

func (t *transaction) remember(key string) {
	value, ok := t.Get(key)
	t.undo = append(t.undo, disk.Change{Key: key, Value: value, Delete: !ok})
}

func (t *transaction) Set(key string, value []byte) {
	t.remember(key)
	t.Tx.Set(key, value)
}

func (t *transaction) Delete(key string) {
	t.remember(key)
	t.Tx.Delete(key)
}

// transact runs a command whole or not at all. A command stays in the log, so a
// fault in applying it would otherwise end every replica at each start. Such a
// fault is the same on all three, unlike one of the disk, which is let through.
func (l *Ledger) transact(inner replica.Tx, run func(tx replica.Tx)) (fault error) {
	tx := &transaction{Tx: inner}
	defer func() {
		switch cause := recover().(type) {
		case nil:
			for _, change := range tx.undo {
				l.digest.touch(change.Key)
			}
			return
		case runtime.Error, unreadable:
			fault = fmt.Errorf("%v\n%s", cause, debug.Stack())
		default:
			panic(cause)
		}
		for _, change := range slices.Backward(tx.undo) {
			if change.Delete {
				inner.Delete(change.Key)
			} else {
				inner.Set(change.Key, change.Value)
			}
		}
		l.Load(l.state)
	}()
	run(tx)
	return nil
}
