package outbox

import (
	"encoding/binary"
	"fmt"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk"
)

const receiptPrefix = "outbox/home/"

// remembered is how many receipts outlast their crates. A node that comes back with one
// of those is told to drop it. An older one is sent again, and the ground knows it.
const remembered = 4096

// receipts are the crates that are known to be home.
type receipts struct {
	kv disk.KV
	// numbers count them in the order of list.
	numbers map[digest.Short]uint64
	list    []digest.Short
	last    uint64
}

func receiptKey(number uint64) string { return fmt.Sprintf("%s%016x", receiptPrefix, number) }

func loadReceipts(kv disk.KV) *receipts {
	r := &receipts{kv: kv, numbers: map[digest.Short]uint64{}}
	kv.Scan(receiptPrefix, func(key string, value []byte) bool {
		if _, err := fmt.Sscanf(key, receiptPrefix+"%x", &r.last); err == nil && len(value) == 8 {
			id := digest.Short(binary.BigEndian.Uint64(value))
			r.numbers[id], r.list = r.last, append(r.list, id)
		}
		return true
	})
	return r
}

func (r *receipts) has(id digest.Sum) bool { return r.numbers[id.Short()] != 0 }

func (r *receipts) all() []digest.Short { return r.list }

// forget is for crates that turn out not to be home.
func (r *receipts) forget(ids []digest.Short) {
	var batch disk.Batch
	for _, id := range ids {
		if number := r.numbers[id]; number != 0 {
			batch.Delete(receiptKey(number))
			delete(r.numbers, id)
		}
	}
	if len(batch.Changes) > 0 {
		r.list = slices.DeleteFunc(slices.Clone(r.list), func(id digest.Short) bool { return r.numbers[id] == 0 })
		r.kv.Write(&batch)
	}
}

// add returns those that are news. It forgets the oldest, but none whose crate is still in stock.
func (r *receipts) add(ids []digest.Short, in *stock) (fresh []digest.Short) {
	var batch disk.Batch
	for _, id := range ids {
		if r.numbers[id] == 0 {
			r.last++
			r.numbers[id], r.list, fresh = r.last, append(r.list, id), append(fresh, id)
			batch.Set(receiptKey(r.last), binary.BigEndian.AppendUint64(nil, uint64(id)))
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	if len(r.list) > 2*remembered+len(in.crates) && in.loaded {
		stocked := map[digest.Short]bool{}
		for id := range in.crates {
			stocked[id.Short()] = true
		}
		r.list = slices.DeleteFunc(r.list, func(id digest.Short) bool {
			old := r.numbers[id]+remembered <= r.last && !stocked[id]
			if old {
				batch.Delete(receiptKey(r.numbers[id]))
				delete(r.numbers, id)
			}
			return old
		})
	}
	r.kv.Write(&batch)
	r.kv.Sync(func() {})
	return fresh
}
