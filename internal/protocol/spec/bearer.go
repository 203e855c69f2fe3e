package spec

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/units"
	"lodestar/internal/platform/yamlfile"
)

// Limits on bearers.
const (
	MaxBearers = 8 // of one site
	// LeastBudget leaves room for the calls that find a bearer, after all else is spent.
	LeastBudget units.Size = 1e6
	leastLimit  units.Size = 1e3
)

// Bearer is an IP service of a relay or a cluster.
type Bearer struct {
	Name     string   `yaml:"name"`
	To       string   `yaml:"to"`
	Via      Via      `yaml:"via"`
	SeenFrom []Prefix `yaml:"seenFrom"`
	Proxy    Proxy    `yaml:"proxy"`
	Limit    Rate     `yaml:"limit"`
	Standby  bool     `yaml:"standby"`
	Carries  Carries  `yaml:"carries"`
	Cost     Cost     `yaml:"cost"`
	Budget   Budget   `yaml:"budget"`
	Carrier  string   `yaml:"carrier"`
}

// Prefix is a network, or one address.
type Prefix string

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Prefix) UnmarshalText(text []byte) error {
	prefix, err := netip.ParsePrefix(string(text))
	if address, bare := netip.ParseAddr(string(text)); bare == nil {
		prefix, err = address.Unmap().Prefix(address.Unmap().BitLen())
	}
	if err != nil {
		return fmt.Errorf("%q is not an address or a network such as 198.51.100.0/24", text)
	}
	*p = Prefix(prefix.Masked().String())
	return nil
}

func (p Prefix) overlaps(q Prefix) bool {
	a, _ := netip.ParsePrefix(string(p)) // an interface's name overlaps only itself
	b, _ := netip.ParsePrefix(string(q))
	return p == q || a.Overlaps(b)
}

// Via is an interface's name, or a Prefix.
type Via string

var interfacePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9._@-]{0,14}$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Via) UnmarshalText(text []byte) error {
	if interfacePattern.Match(text) {
		*v = Via(text)
	} else if (*Prefix)(v).UnmarshalText(text) != nil {
		return fmt.Errorf("%q is not an interface such as wwan0, an address, or a network such as 192.168.100.0/24", text)
	}
	return nil
}

// Proxy is the URL of an HTTP or SOCKS proxy.
type Proxy string

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Proxy) UnmarshalText(text []byte) error {
	address, err := url.Parse(string(text))
	switch {
	case strings.Contains(string(text), "@"):
		return errors.New("every site can read a bearer's proxy; give one that has a password to the nodes as HTTPS_PROXY")
	case err != nil || !slices.Contains([]string{"http", "https", "socks5"}, address.Scheme) || strings.Trim(address.Path, "/") != "" ||
		new(Address).UnmarshalText([]byte(address.Host)) != nil:
		return fmt.Errorf("%q is not a proxy such as http://gateway:3128 or socks5://gateway:1080", text)
	}
	*p = Proxy(text)
	return nil
}

// per splits text such as "50MB/month".
func per(text []byte) (amount, unit string) {
	amount, unit, _ = strings.Cut(string(text), "/")
	return strings.TrimSpace(amount), strings.TrimSpace(unit)
}

// Rate is bytes a second.
type Rate int64

// UnmarshalText reads 250kB/s, or 2Mbit/s.
func (r *Rate) UnmarshalText(text []byte) error {
	size, err := units.ParseRate(string(text))
	if err != nil {
		return err
	}
	if size < leastLimit || size > contact.MaxRate {
		return fmt.Errorf("%q is not from %v/s to %v/s", text, leastLimit, units.Size(contact.MaxRate))
	}
	*r = Rate(size)
	return nil
}

// Carries is the lowest priority of work that a bearer takes.
type Carries contact.Carries

var carriesNames = []string{"", "urgent", "routine", "all"}

func (c Carries) String() string { return carriesNames[min(c, Carries(contact.CarriesAll))] }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Carries) UnmarshalText(text []byte) error {
	index := slices.Index(carriesNames, string(text))
	if index < 0 {
		return fmt.Errorf("%q is not urgent, routine (which includes urgent) or all", text)
	}
	*c = Carries(index)
	return nil
}

// Cost is the price of a megabyte.
type Cost float64

// NeverBlank implements yamlfile.NeverBlank.
func (Cost) NeverBlank() {}

// UnmarshalText reads 6/MB, 0.5/GB or 2/100kB.
func (c *Cost) UnmarshalText(text []byte) error {
	amount, unit := per(text)
	size, sizeErr := units.ParseSize(unit)
	if sizeErr != nil && unit != "" {
		size, sizeErr = units.ParseSize("1" + unit)
	}
	price, err := strconv.ParseFloat(amount, 64)
	if err != nil || sizeErr != nil || size == 0 || !(price >= 0) || price > math.MaxInt32 {
		return fmt.Errorf("%q is not a price such as 6/MB or 0.5/GB, with no currency", text)
	}
	*c = Cost(price * 1e6 / float64(size))
	return nil
}

// Budget bounds a bearer's bytes.
type Budget contact.Budget

// NeverBlank implements yamlfile.NeverBlank.
func (Budget) NeverBlank() {}

// MostBudget keeps the sum of a budget and its grants far from overflow.
const MostBudget units.Size = 1e15

// UnmarshalText reads 50MB/month or 2GB/day.
func (b *Budget) UnmarshalText(text []byte) error {
	amount, unit := per(text)
	size, err := units.ParseSize(amount)
	if err != nil || unit != "month" && unit != "day" {
		return fmt.Errorf("%q is not a budget such as 50MB/month or 2GB/day", text)
	}
	if size < LeastBudget || size > MostBudget {
		return fmt.Errorf("%q is not from %v to %v", text, LeastBudget, MostBudget)
	}
	*b = Budget{Bytes: int64(size), Daily: unit == "day"}
	return nil
}

// bearersOf gives a site's bearers as the charter has them, but for their carriers.
func (f Fleet) bearersOf(site Site) (bearers []contact.Bearer) {
	for _, b := range site.Bearers {
		hub, _ := f.hub(b)
		one := contact.Bearer{
			Name: b.Name, Site: site.Node, Hub: hub.Node, Via: string(b.Via), Proxy: string(b.Proxy), Limit: int64(b.Limit),
			Standby: b.Standby, Carries: contact.Carries(b.Carries), Cost: float64(b.Cost), Budget: contact.Budget(b.Budget),
		}
		for _, prefix := range b.SeenFrom {
			one.SeenFrom = append(one.SeenFrom, string(prefix))
		}
		bearers = append(bearers, one)
	}
	return bearers
}

func (f Fleet) hub(b Bearer) (Site, bool) {
	if cmp.Or(b.To, GroundName) == GroundName {
		return f.Ground, true
	}
	i := slices.IndexFunc(f.Relays, func(relay Relay) bool { return relay.Name == b.To })
	if i < 0 {
		return Site{}, false
	}
	return f.Relays[i].Site, true
}

// bearers runs once every site's name is known.
func (c fleetCheck) bearers(f Fleet) error {
	if len(f.Ground.Bearers) > 0 {
		return yamlfile.Field("ground.bearers", "a bearer belongs to the site that calls; list it under that relay or cluster")
	}
	for _, site := range f.Sites() {
		path := c.names[site.Name] + ".bearers"
		if len(site.Bearers) > MaxBearers {
			return yamlfile.Field(path, "a site has at most %d bearers", MaxBearers)
		}
		for i, b := range site.Bearers {
			path := fmt.Sprintf("%s[%d]", path, i)
			if err := cmp.Or(f.checkBearer(path, site, b), b.checkBeside(path, site.Bearers[:i])); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f Fleet) checkBearer(path string, site Site, b Bearer) error {
	hub, known := f.hub(b)
	switch {
	case len(b.Name) > 63 || !siteNamePattern.MatchString(b.Name):
		return yamlfile.Field(path+".name", "a name of up to 63 letters, digits, dots, dashes and underscores is needed")
	case !known || hub.Node == site.Node:
		return yamlfile.Field(path+".to", "%q is not the ground or another relay", b.To)
	case slices.ContainsFunc(hub.Bearers, func(back Bearer) bool { return back.To == site.Name }):
		return yamlfile.Field(path+".to", "%s has a bearer to %s too; list them all under the one that calls", hub.Name, site.Name)
	case site.reachesByGateway(hub.Node):
		return yamlfile.Field(path, "%s is reached through a gateway, so no bearer can lead there", cmp.Or(b.To, GroundName))
	}
	return nil
}

// checkBeside makes sure that bytes can never be counted against the wrong bearer.
func (b Bearer) checkBeside(path string, earlier []Bearer) error {
	for _, other := range earlier {
		sameHub := cmp.Or(b.To, GroundName) == cmp.Or(other.To, GroundName)
		sameView := len(b.SeenFrom)+len(other.SeenFrom) == 0 ||
			slices.ContainsFunc(b.SeenFrom, func(p Prefix) bool { return slices.ContainsFunc(other.SeenFrom, p.overlaps) })
		switch {
		case b.Name == other.Name:
			return yamlfile.Field(path+".name", "%q is listed twice", b.Name)
		case (contact.Bearer{Name: b.Name}).ID() == (contact.Bearer{Name: other.Name}).ID():
			return yamlfile.Field(path+".name", "%q has the same checksum as %q, and datagrams carry only that; choose another name", b.Name, other.Name)
		case sameHub && sameView && Prefix(b.Via).overlaps(Prefix(other.Via)):
			return yamlfile.Field(path, "nothing tells %s from %s; give each a via or a seenFrom of its own", b.Name, other.Name)
		}
	}
	return nil
}

// HasBearers reports whether any site has one.
func (f Fleet) HasBearers() bool {
	return slices.ContainsFunc(f.Sites(), func(site Site) bool { return len(site.Bearers) > 0 })
}
