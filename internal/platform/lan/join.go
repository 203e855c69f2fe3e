package lan

// Join connects two members that share a process and its loop, whatever becomes of the
// network. Each keeps its own Net for the rest of the site. post runs a callback on that loop.
func Join(post func(func()), a Peer, aNet Net, b Peer, bNet Net) (Net, Net) {
	first := &joined{post: post, self: a, outer: aNet, handlers: map[Channel]Handler{}}
	second := &joined{post: post, self: b, outer: bNet, handlers: map[Channel]Handler{}, other: first}
	first.other = second
	return first, second
}

type joined struct {
	post  func(func())
	self  Peer
	outer Net
	other *joined
	// handlers holds those that have had their Up.
	handlers map[Channel]Handler
}

func (j *joined) Handle(channel Channel, handler Handler) {
	j.outer.Handle(channel, excluding{handler, j.other.self})
	j.post(func() {
		j.handlers[channel] = handler
		handler.Up(j.other.self)
	})
}

func (j *joined) Send(to Peer, channel Channel, message []byte) {
	if to != j.other.self {
		j.outer.Send(to, channel, message)
		return
	}
	j.post(func() {
		if handler := j.other.handlers[channel]; handler != nil {
			handler.Receive(j.self, message)
		}
	})
}

// excluding hides any other process that claims to be the member in this one.
type excluding struct {
	Handler
	local Peer
}

func (e excluding) Up(peer Peer) {
	if peer != e.local {
		e.Handler.Up(peer)
	}
}

func (e excluding) Down(peer Peer) {
	if peer != e.local {
		e.Handler.Down(peer)
	}
}

func (e excluding) Receive(peer Peer, message []byte) {
	if peer != e.local {
		e.Handler.Receive(peer, message)
	}
}
