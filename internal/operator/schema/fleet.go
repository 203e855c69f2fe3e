package schema

// siteKeys are those that the ground, a relay and a cluster have in common.
var siteKeys = map[string]string{
	"name": "Up to 63 letters, digits, dots, dashes and underscores. The ground needs none.",
	"node": "Its number in the contact plan, above 0. Keys follow the number, so never reuse one.",

	"keyVersion":    "Raised to replace its signing key.",
	"lanKeyVersion": "Raised to replace its members' certificates.",

	"addresses": "`HOST` or `HOST:PORT` of the relay, or of the ground's three replicas and [up to one standby](regions.md). A cluster has three controllers and up to two standbys, or [one controller](small-sites.md) and up to one.\n\n" +
		"If no site has any, all nodes go on loopback. One that cannot be reached is refused, such as `0.0.0.0`, or IPv6 next to an IPv4 neighbour.",
	"radio": "A `HOST:PORT` that takes all its datagrams. Without one, they go to each neighbour's addresses.",

	"public": "Where other sites call it over UDP and TLS, if not at its addresses. Each may lead to any replica, but every replica needs one.",

	"bearers":      "A relay's or cluster's IP services, best first. They need no contacts in the plan.",
	"bearers.name": "What `links` calls it. Its count follows the name, so a new name starts from nothing.",
	"bearers.to":   "The relay that it calls; default the ground.",
	"bearers.via":  "The interface that leads to it, or the network that the node's own address on it is in.",
	"bearers.seenFrom": "The networks that its datagrams arrive from, where a router chooses the bearer.\n\n" +
		"One bearer may have neither this nor `via`, and is then whatever the others are not.",
	"bearers.proxy":   "An `http`, `https` or `socks5` proxy for TLS; default `HTTPS_PROXY`.",
	"bearers.limit":   "The most that it is sent each way, such as `250kB/s` or `2Mbit/s`.",
	"bearers.standby": "Keeps it silent while a better bearer answers.",
	"bearers.carries": "`urgent`, `routine` (and urgent) or `all`. Unless this is given, one with a `cost` carries only urgent work while the site has a free way.",
	"bearers.cost":    "A price in any one currency, such as `6/MB`.",
	"bearers.budget":  "The most IP bytes, both ways together, such as `50MB/month` or `2GB/day`; at least 1 MB.",
	"bearers.carrier": "The [carrier](carriers.md) that it shares with other sites.",
	"carrier":         "The [carrier](carriers.md) that a relay's or cluster's planned contacts from that carrier's hub take.",

	"gateways.protocol": "`tcpcl` (version 4, the default) or `stcp`.",
	"gateways.connect":  "The gateway's address; port 4556 unless given.",
	"gateways.listen":   "Where the gateway connects to. TCPCL needs this or `connect`; STCP needs both.",
	"gateways.peers":    "The node numbers behind it.",
}

var fleetKeys = map[string]string{
	"carriers":        "Capacity that the links from one hub to many sites [share](carriers.md).",
	"carriers.name":   "What a site or a bearer calls it.",
	"carriers.hub":    "The relay that sends on it; default the one that its bearers call, or else the ground.",
	"carriers.rate":   "The most that the hub sends to all its sites together, such as `45Mbit/s`.",
	"carriers.budget": "The most IP bytes of all its bearers, both ways together, such as `500GB/month`; at least 4 MB for each.",

	"ground.zones": "One name for each of its addresses, for [what may be lost with it](regions.md).",

	"ground.tls":             "[Your own certificate](install.md#use-your-own-certificate) for the API and the console.",
	"ground.tls.certificate": "The absolute path of its chain in PEM, on each of the ground's computers.",
	"ground.tls.key":         "That of its key, with no passphrase. It may be the same file.",

	"relays.storage":            "The disk that it may use.\n\nNotices and its own state take 1%, and a fifth up to 32 MiB. Bulk work may fill 80% of the rest, routine 95%, and urgent all.",
	"clusters.machines":         "How many agents, numbered from 0; at most 10,000.",
	"clusters.sendAhead":        "`idle` (the default) lets it be sent its apps' newest releases before they are deployed there. `never` does not.",
	"clusters.quota":            "The most content that it holds, counted once.",
	"clusters.labels":           "What `-l key=value` selects.",
	"clusters.machineAddresses": "One for each machine, so that agents can serve releases and metrics. Without them, agents only dial out.\n\nA node fetches from machines that you add only once it has started with the new `node.yaml`.",

	"retention":          "[What the ground keeps](retention.md) beyond what its sites need.",
	"retention.releases": "How many of each app's latest deploys keep their releases; default 10, at most 1,000.",
	"retention.unused":   "How long those stay once no site wants the app; default `30d`, at least `1h`.",

	"builders": "`HOST` or `HOST:PORT` of each further computer that [makes patches](patches.md#add-builders); at most 256.",

	"signed": "The kinds of app that run only with a [signature](security.md#signed-builds): `[lodestar]`, the default, or `[lodestar, privileged]`.",

	"contacts": "The first contact plan, relative to this file; default `contacts.ionrc`.",
	"epoch":    "What its relative times count from; default the first `init`.",
}

var nodeKeys = map[string]string{
	"apiVersion": "`lodestar/v1`.",
	"role":       "`ground`, `relay`, `controller` or `agent`.",
	"site":       "Its site's name.",
	"index":      "Its number there.",
	"data":       "The data directory, relative to this file. To change it, move the one that `init` made.",
	"listen": "Use `0.0.0.0:7400` behind a translated address.\n\n" +
		"If it is the computer's own name, and that stands for a loopback address there, the node listens everywhere.",
	"replicas":          "Where its site's replicas listen.",
	"machines":          "Where its agents listen. On the ground, where its fourth computer does.",
	"machineCount":      "How many agents there are.",
	"agent":             "Whether a controller runs the machine of its own number too. `init` decides that.",
	"radio":             "As in the fleet file.",
	"gateways":          "As in the fleet file.",
	"clock":             "For rehearsals: fleet time reads `epoch` at the wall time `start`, and runs `speed` times as fast.",
	"resources.memory":  "What an agent's apps may reserve in all, such as `14GiB`. Without it, the machine takes any app.",
	"resources.cpu":     "The same, in cores.",
	"resources.gpu":     "The machine's GPUs, each by a path in `/dev` or by a name, such as `[0, 1]`.",
	"resources.counted": "Its devices of other kinds, such as `{sdr: [/dev/sdr0]}`.",
	"labels":            "An agent's, for `spec.machines`.",
	"appUser":           "One user for all apps, in place of one each.",

	"kubernetes.kubeconfig": "With a token or a client certificate; credential plugins are not run.\n\n" +
		"Its current context is used, and it is read again after a failure. Its namespace is the default for objects and holds the inventories, so give all agents the same.\n\n" +
		"Its user needs get, create, patch and delete on what apps contain and on Secrets; get, create, update and delete on ConfigMaps; and list and delete on Pods. " +
		"For custom kinds it also needs list, and get on their definitions; to resize a StatefulSet's claims, list and patch on those.",
	"kubernetes.registry": "The `HOST:PORT` where the agent serves images to Kubernetes.\n\n" +
		"It is read-only, has no tags and lists nothing: it serves whoever knows a digest. Of several platforms, it serves the agent's own. " +
		"When an app moves to another machine its pods are rolled, unless all agents have one name here that leads to the right machine.",
	"kubernetes.listen":      "Where to listen, if that differs.",
	"kubernetes.certificate": "The registry's PEM file. Without one, the nodes must allow plain HTTP.",
	"kubernetes.key":         "Its key.",

	"logbook":             "What a ground replica does with the sites' logbooks. Give all three the same.",
	"logbook.size":        "The most that it keeps of them; default `10GB`, or 2% of a disk under 500 GB.",
	"logbook.remoteWrite": "A URL that takes Prometheus's remote write. The leader sends it every sample.",
	"logbook.headers":     "Headers for that, such as `Authorization`.",
	"logLevel":            "`debug`, `info` (the default), `warn` or `error`.",
}
