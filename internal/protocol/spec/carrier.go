package spec

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/units"
	"lodestar/internal/platform/yamlfile"
)

// MaxCarriers bounds a fleet's.
const MaxCarriers = 1_000

// Carrier is capacity that the links from one hub to many sites share.
type Carrier struct {
	Name   string `yaml:"name"`
	Hub    string `yaml:"hub"`
	Rate   Rate   `yaml:"rate"`
	Budget Budget `yaml:"budget"`
}

// carriage is a carrier as its users make it.
type carriage struct {
	contact.Carrier
	hub     string
	bearers int
}

// carriages has each carrier by name. One that names no hub has that of its first bearer, or else the ground.
func (f Fleet) carriages() map[string]*carriage {
	all := map[string]*carriage{}
	for _, c := range f.Carriers {
		all[c.Name] = &carriage{Carrier: contact.Carrier{Name: c.Name, Rate: int64(c.Rate), Budget: contact.Budget(c.Budget)}, hub: c.Hub}
	}
	for _, site := range f.Sites() {
		for _, b := range site.Bearers {
			if c := all[b.Carrier]; c != nil {
				c.hub, c.bearers = cmp.Or(c.hub, b.To, GroundName), c.bearers+1
			}
		}
	}
	for _, c := range all {
		c.hub = cmp.Or(c.hub, GroundName)
		hub, _ := f.hub(Bearer{To: c.hub})
		c.Hub = hub.Node
	}
	return all
}

// Ways is how a site is reached, as the charter has it.
type Ways struct {
	Bearers []contact.Bearer
	// Carrier is that of its planned contacts.
	Carrier contact.Carrier
}

// Ways has each site's, in the order of Sites.
func (f Fleet) Ways() []Ways {
	sites, carriages := f.Sites(), f.carriages()
	all := make([]Ways, len(sites))
	for i, site := range sites {
		all[i].Bearers = f.bearersOf(site)
		if c := carriages[site.Carrier]; c != nil {
			all[i].Carrier = c.Carrier
		}
		for k, b := range site.Bearers {
			c, bearer := carriages[b.Carrier], &all[i].Bearers[k]
			if c != nil {
				bearer.Carrier = c.Carrier
			}
			if bearer.Pooled() {
				bearer.Budget = c.OwnPart(c.bearers, int64(LeastBudget))
			}
		}
	}
	return all
}

// carriers runs once the bearers are known to be sound.
func (c fleetCheck) carriers(f Fleet) error {
	if len(f.Carriers) > MaxCarriers {
		return yamlfile.Field("carriers", "it may list %d at most", MaxCarriers)
	}
	all := f.carriages()
	for i, one := range f.Carriers {
		path, made := fmt.Sprintf("carriers[%d]", i), all[one.Name]
		switch least := contact.LeastCarrierBudget(made.bearers, int64(LeastBudget)); {
		case len(one.Name) > 63 || !siteNamePattern.MatchString(one.Name):
			return yamlfile.Field(path+".name", "a name of up to 63 letters, digits, dots, dashes and underscores is needed")
		case slices.ContainsFunc(f.Carriers[:i], func(other Carrier) bool { return other.Name == one.Name }):
			return yamlfile.Field(path+".name", "%q is listed twice", one.Name)
		case one.Rate == 0 && one.Budget.Bytes == 0:
			return yamlfile.Field(path, "a rate or a budget is needed")
		case made.Hub == 0:
			return yamlfile.Field(path+".hub", "%q is not the ground or a relay", made.hub)
		case one.Budget.Bytes > 0 && one.Budget.Bytes < least:
			return yamlfile.Field(path+".budget", "its %d bearers need at least %v, or their calls alone could pass it", made.bearers, units.Size(least))
		}
	}
	for _, site := range f.Sites() {
		if err := site.checkCarriers(c.names[cmp.Or(site.Name, GroundName)], all); err != nil {
			return err
		}
	}
	return nil
}

func (s Site) checkCarriers(path string, all map[string]*carriage) error {
	switch c, path := all[s.Carrier], path+".carrier"; {
	case s.Carrier == "":
	case c == nil:
		return yamlfile.Field(path, "%q is not listed under carriers", s.Carrier)
	case c.Hub == s.Node:
		return yamlfile.Field(path, "%s is the hub of %s; name the carrier on the sites that it leads to", c.hub, c.Name)
	case c.Budget.Bytes > 0:
		return yamlfile.Field(path, "%s has a budget, and only a bearer's bytes are counted; name the carrier in a bearer", c.Name)
	}
	for i, b := range s.Bearers {
		switch c, path := all[b.Carrier], fmt.Sprintf("%s.bearers[%d]", path, i); {
		case b.Carrier == "":
		case c == nil:
			return yamlfile.Field(path+".carrier", "%q is not listed under carriers", b.Carrier)
		case cmp.Or(b.To, GroundName) != c.hub:
			return yamlfile.Field(path+".carrier", "%s is shared out by %s, and this bearer leads to %s; give each hub a carrier with its part", c.Name, c.hub, cmp.Or(b.To, GroundName))
		case c.Budget.Bytes > 0 && b.Budget.Bytes > 0:
			return yamlfile.Field(path+".budget", "it draws on the budget of %s, and so has none of its own", c.Name)
		}
	}
	return nil
}
