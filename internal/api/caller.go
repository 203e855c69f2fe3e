package api

// Role is how much a grant allows. Each role includes those before it.
type Role string

// The roles.
const (
	Viewer   Role = "viewer"   // reads
	Deployer Role = "deployer" // makes and steers generations
	Admin    Role = "admin"    // changes the fleet and who may use it
)

// Grant gives a role over some apps on some clusters.
type Grant struct {
	Role Role `json:"role" enum:"viewer,deployer,admin" cbor:"1,keyasint"`
	// Apps and Clusters hold names or patterns such as "nav-*". An empty list
	// matches every name.
	Apps     []string `json:"apps,omitempty" cbor:"2,keyasint,omitempty"`
	Clusters []string `json:"clusters,omitempty" cbor:"3,keyasint,omitempty"`
	// Urgent allows the urgent priority. An admin always has it.
	Urgent bool `json:"urgent,omitempty" cbor:"4,keyasint,omitempty"`
}

// Caller is an authenticated operator.
type Caller struct {
	Name   string  `json:"name" cbor:"1,keyasint"`
	Grants []Grant `json:"grants" cbor:"2,keyasint"`
}

// Administrator is a caller who may do everything.
func Administrator(name string) Caller { return Caller{Name: name, Grants: []Grant{{Role: Admin}}} }
