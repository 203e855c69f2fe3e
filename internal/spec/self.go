package spec

// Lodestar upgrades itself as the app SelfApp, on the runtime Self. Its command
// names the new program, with $ARCH standing for each node's architecture.
const (
	SelfApp         = "lodestar"
	Self    Runtime = "lodestar"
)
