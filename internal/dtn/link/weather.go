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
	if p := l.peers[node]; p != nil {
		if c := p.receiver.meter.estimate(); c.loss() > foulLoss {
			return Weather(c.level)<<8 | Weather(c.burst)
		}
	}
	return 0
}

// SetWeather implements Links.
func (l *Layer) SetWeather(node contact.Node, told Weather) {
	if l.peers[node] != nil || told != 0 {
		l.peer(node).foul = told
	}
}

// heed is for the start of a contact. An acknowledgement then overrides it.
func (p *peer) heed() {
	told := channel{level: uint8(p.foul >> 8), burst: uint8(p.foul)}
	if p.foul != 0 && told.loss() > p.channel.loss() {
		p.channel = channelOf(told.loss(), float64(told.burst))
	}
}
