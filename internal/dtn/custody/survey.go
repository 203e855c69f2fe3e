package custody

import (
	"maps"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/message"
)

// Survey is what a link has really done, by its sender's last word. It is false
// unless that was other than planned.
func (n *Node) Survey(l contact.Link) (contact.Survey, bool) {
	from := n.fleet.Sites[l.From]
	if from == nil {
		return contact.Survey{}, false
	}
	survey, strays := from.Surveys[l.To]
	return survey, strays
}

// noteSurvey takes up what the link to a peer has learned. A cluster's links
// carry no pieces, and its status has a budget.
func (n *Node) noteSurvey(to contact.Node) {
	self := n.fleet.Self
	survey, strays := n.links.Survey(to)
	if was, known := self.Surveys[to]; self.Role == message.Cluster || !n.active() || !strays && !known || strays && survey == was {
		return
	}
	surveys := map[contact.Node]contact.Survey{}
	maps.Copy(surveys, self.Surveys)
	surveys[to] = survey
	if !strays {
		delete(surveys, to)
	}
	self.Surveys = surveys
	n.siblings.shareSurveys()
}

// foulWeather is for the senders whose links lose much, in case they cannot hear this node say so.
func (n *Node) foulWeather() (bySender map[contact.Node]link.Weather) {
	for node := range n.peers {
		if weather := n.links.Weather(node); weather != 0 {
			if bySender == nil {
				bySender = map[contact.Node]link.Weather{}
			}
			bySender[node] = weather
		}
	}
	return bySender
}
