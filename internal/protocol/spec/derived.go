package spec

// Derived is what the ground works out when it saves a deploy. It stays with that generation, so
// that no upgrade of Lodestar changes how the generation runs, or what a rollback to it does.
type Derived struct {
	// FillsEnv is set if references in env are filled in. Otherwise they stay as typed.
	FillsEnv bool `cbor:"1,keyasint,omitempty"`
	// BothDays is set if a schedule needs both its day and its weekday to match, though it limits each.
	BothDays bool `cbor:"2,keyasint,omitempty"`
	// Foreign are the processors that the release is not built for, on a cluster that has others too or may gain them.
	Foreign Architectures `cbor:"3,keyasint,omitempty"`
	// HasClaims is set if a Kubernetes release keeps data in claims, which is how it says that it is stateful.
	HasClaims bool `cbor:"4,keyasint,omitempty"`
	// Adapts is set if a Kubernetes release needs more than its image fields rewritten: the app's variables replace the chart's own,
	// its images are served wherever they are named, and each node picks its build. It needs level 4.
	Adapts bool `cbor:"5,keyasint,omitempty"`
	// LikeDocker is set if a container knows the apps that it addresses by their names, and whoever runs it in root's place
	// owns root's files. Either can break an image that worked without. It needs level 4.
	LikeDocker bool `cbor:"6,keyasint,omitempty"`
}

// Derive gives the part of Derived that follows from one cluster's spec, and the names of any secrets that are yet to be sealed.
func (a App) Derive(secrets ...string) Derived {
	referring, _ := a.EnvReference(secrets...)
	return Derived{FillsEnv: a.Runtime != Self && referring != "", BothDays: a.Schedule.stepsOverDays()}
}

// Literal names the settings that do not run as the manual says, because Derived lacks what Derive gives.
func (a App) Literal() (keys []string) {
	full := a.Derive()
	if name, _ := a.EnvReference(); name != "" && full.FillsEnv && !a.Derived.FillsEnv {
		keys = append(keys, "env."+name)
	}
	if full.BothDays && !a.Derived.BothDays {
		keys = append(keys, "schedule")
	}
	return keys
}
