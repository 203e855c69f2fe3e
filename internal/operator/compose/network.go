package compose

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"

	"lodestar/internal/protocol/spec"
)

// listensOn lists the TCP ports that a service is known to listen on, in the order of its file.
func listensOn(service types.ServiceConfig) (ports []int) {
	for _, port := range service.Ports {
		if port.Protocol == "tcp" {
			ports = append(ports, int(port.Target))
		}
	}
	for _, exposed := range service.Expose {
		if port, err := strconv.Atoi(strings.TrimSuffix(exposed, "/tcp")); err == nil {
			ports = append(ports, port)
		}
	}
	return ports
}

// takes adds its PORT, and those that it publishes.
func (p *project) takes(name string) []int {
	service := p.Services[name]
	ports := listensOn(service)
	if port, err := strconv.Atoi(p.variables[name]["PORT"]); err == nil {
		ports = append(ports, port)
	}
	for _, port := range service.Ports {
		if published, err := strconv.Atoi(port.Published); err == nil && port.Protocol == "tcp" {
			ports = append(ports, published)
		}
	}
	return ports
}

func (c *conversion) ports() error {
	if c.isJob(c.result.Name) { // it has none, so they are listed with the rest
		return nil
	}
	own, taken := listensOn(c.rest), c.takes(c.result.Name)
	c.rest.Expose = nil
	if len(own) > 0 {
		if c.app.Port == 0 && slices.ContainsFunc(own, func(port int) bool { return port != own[0] }) {
			c.note("ports", "PORT is %d, the first that it names, whatever its image sets. If its program obeys that variable, check port", own[0])
		}
		c.app.Port = cmp.Or(c.app.Port, own[0])
	} else if c.app.Port == 0 {
		c.note("expose", "it names no port, so PORT is a free one. If its program obeys that variable, set port")
	}
	for _, port := range take(&c.rest.Ports) {
		published, err := strconv.Atoi(port.Published)
		address, _ := netip.ParseAddr(cmp.Or(port.HostIP, "0.0.0.0")) // the library has checked it
		publication := spec.Publication{Port: published, To: int(port.Target)}
		if !address.IsUnspecified() {
			publication.Address = port.HostIP
			c.note("ports", "%d is open on all the machine's addresses, not only %s, unless its program listens only there", port.Target, port.HostIP)
		}
		switch {
		case published == publication.To, slices.Contains(c.app.Publish, publication):
		case err != nil || published == 0 || port.Protocol != "tcp" || !address.Is4() || published == c.app.Port || slices.Contains(own, published):
			c.note("ports", "%d/%s is not published as %s. Reach it under its own number", port.Target, port.Protocol, cmp.Or(port.Published, "a free port"))
		default:
			c.app.Publish = append(c.app.Publish, publication)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.Services)) {
		for _, port := range c.takes(name) {
			if name != c.result.Name && !c.isJob(name) && slices.Contains(taken, port) {
				c.note("ports", "%s takes port %d too, so the two need a machine each. On one, have either listen elsewhere", name, port)
			}
		}
	}
	return nil
}

// names lets the app find each service that shares a network with it, by every name that it has there.
func (c *conversion) names() error {
	alias := func(name, service string) {
		if name != "" && name != appName(service) {
			c.app.Hosts[name] = appName(service)
		}
	}
	c.app.Needs = spec.Needs{}
	for name, dependency := range take(&c.rest.DependsOn) {
		if _, enabled := c.Services[name]; enabled {
			c.app.Needs[appName(name)] = 0
		}
		if dependency.Condition == types.ServiceConditionStarted && hasHealthCheck(c.Services[name]) {
			c.note("depends_on."+name, "it waits until that is healthy, and not only started. If that needs it first, move the name from needs to discover")
		}
		if dependency.Restart && len(c.rest.Links) == 0 {
			c.note("depends_on", "it is not restarted with what it depends on")
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.Services)) {
		other, meets := c.Services[name], false
		for network, joined := range other.Networks {
			if _, shared := c.rest.Networks[network]; shared && !c.isJob(name) {
				meets = true
				for _, further := range cmp.Or(joined, &types.ServiceNetworkConfig{}).Aliases {
					alias(further, name)
				}
			}
		}
		if _, needed := c.app.Needs[appName(name)]; meets && !needed {
			c.app.Discover = append(c.app.Discover, appName(name))
			if name != c.result.Name && hasHealthCheck(other) {
				c.note("networks", "another service's name is found only once that is healthy. If it looks one up as it starts, put that under needs")
			}
		}
		if meets {
			alias(name, name)
			alias(other.ContainerName, name)
			alias(other.Hostname, name)
		}
	}
	for _, link := range take(&c.rest.Links) {
		service, name, _ := strings.Cut(link, ":")
		alias(name, service)
	}
	c.rest.ContainerName = ""
	c.networks()
	return nil
}

func (c *conversion) networks() {
	extra := take(&c.rest.ExtraHosts)
	for _, name := range slices.Sorted(maps.Keys(extra)) {
		c.app.Hosts[name] = strings.Replace(extra[name][0], "host-gateway", "127.0.0.1", 1)
		if len(extra[name]) > 1 {
			c.note("extra_hosts."+name, "only its first address is kept")
		}
	}
	joined := take(&c.rest.Networks)
	for _, name := range slices.Sorted(maps.Keys(joined)) {
		if joined[name] != nil {
			joined[name].Aliases = nil
			c.noteRest("networks."+name, joined[name])
		}
		network := c.Networks[name]
		if take(&network.External) {
			c.note("networks."+name, "it is external. To reach another stack's apps by name, add them to discover")
		}
		network.Name, network.Driver = "", strings.TrimPrefix(network.Driver, "bridge")
		c.noteRest("networks."+name, network)
	}
}
