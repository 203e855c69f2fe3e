package link

import "lodestar/internal/dtn/contact"

// A sender learns of its link's loss from acknowledgements, which need a way back. Without
// one it would send too little parity for good, so custody carries the measurement round.

// foulLoss is more than a sender allows for when it has heard nothing.
const foulLoss = 0.05

// Weather is a link's loss, as its receiver measures it. Zero stands for fair.
type Weather uint16

// Weather implements Links.
func (l *Layer) Weather(node contact.Node) Weather {
	if t := l.trunks[node]; t != nil {
		if c := t.planned.receiver.meter.estimate(); c.loss() > foulLoss {
			return Weather(c.level)<<8 | Weather(c.burst)
		}
	}
	return 0
}

// SetWeather implements Links.
func (l *Layer) SetWeather(node contact.Node, told Weather) {
	if l.trunks[node] == nil && told == 0 {
		return
	}
	p := l.trunk(node).planned
	was := p.foul
	p.foul = told
	if told == was || p.everAcknowledged {
		return
	}
	// No acknowledgement will undo the last word, and an open contact may never end.
	if was != 0 && p.channel == was.channel() {
		p.channel = new(meter).estimate()
	}
	if p.open {
		p.heed()
	}
}

func (w Weather) channel() channel {
	return channelOf(channel{level: uint8(w >> 8)}.loss(), float64(uint8(w)))
}

// heed sets what the open contact is expected to lose. An acknowledgement then overrides it.
func (p *peer) heed() {
	if _, answers := nearest(p.plan, p.node, p.self, p.window.Start); !answers {
		p.channel = new(meter).estimate().worse() // it will never be measured
	}
	if p.foul != 0 && p.foul.channel().loss() > p.channel.loss() {
		p.channel = p.foul.channel()
	}
}
