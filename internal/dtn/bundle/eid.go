package bundle

import (
	"fmt"
	"math"
)

// EID is an endpoint: ipn:Node.Service, or dtn:Name if it has a Name. The zero
// EID is the null endpoint, dtn:none. Equal endpoints are ==.
type EID struct {
	// Node's upper 32 bits are the allocator of RFC 9758.
	Node, Service uint64
	Name          string
}

const (
	dtnScheme = 1
	ipnScheme = 2
)

// IPN names a service of a node. Service 0 receives its administrative records.
func IPN[N ~uint32](node N, service uint64) EID { return EID{Node: uint64(node), Service: service} }

func (e EID) String() string {
	switch {
	case e.Name != "":
		return "dtn:" + e.Name
	case e.Node == 0:
		return "dtn:none"
	}
	return fmt.Sprintf("ipn:%d.%d", e.Node, e.Service)
}

func (e EID) append(out []byte) []byte {
	out = appendArray(out, 2)
	switch {
	case e.Name != "":
		return append(appendHead(appendUints(out, dtnScheme), majorText, uint64(len(e.Name))), e.Name...)
	case e.Node == 0:
		return appendUints(out, dtnScheme, 0)
	}
	return appendUints(appendArray(appendUints(out, ipnScheme), 2), e.Node, e.Service)
}

func readEID(r *reader) EID {
	r.tuple(2)
	switch scheme := r.uint(); {
	case scheme == ipnScheme:
		return readIPN(r)
	case scheme == dtnScheme && r.next(majorText):
		return EID{Name: string(r.take(r.head(majorText)))}
	default:
		r.require(scheme == dtnScheme && r.uint() == 0, "an endpoint has an unknown scheme")
		return EID{}
	}
}

func readIPN(r *reader) EID {
	items, node := r.array(), r.uint()
	r.require(items == 2 || items == 3, "an ipn endpoint has the wrong length")
	if items == 3 {
		allocator, number := node, r.uint()
		r.require(allocator|number <= math.MaxUint32, "an ipn node number is too large")
		node = allocator<<32 | number
	}
	if service := r.uint(); node != 0 {
		return EID{Node: node, Service: service}
	}
	return EID{}
}
