# Suspicions about access and alerts

## No bugs

| Entry | Why |
|---|---|
| A password in a bearer's `proxy` goes to the site's relays | A fleet file with one has been refused for as long as there have been bearers, and the refusal names `HTTPS_PROXY`. The test of the entry built its charter without the file. `spec`'s test of bearers holds the refusal |
| A site that was put back shows `app-missing` for a generation that waits on hold | By reading, the alert is true. It says that the cluster has lost its record of a generation that it had reported running, and it ends when the cluster reports that one again |

## Left open

| Entry | Why |
|---|---|
| The first character of glued base64 | `in sync` and a line break can be a whole line, which must be shown now, or a word and the first character of a secret, which must not. The bytes are the same until the next write |
| A site that listens serves any caller over a one-way link | The provider's gateway and a stranger send the same bytes, since a gateway has no key and brings no signed bundle. One must be served, and the other not. A list of allowed addresses would be a feature |
| The use of a token that 2.0 revoked is not audited | 2.0 deleted its hash, so it looks like a random string. Those must not be audited, or anyone could fill the log |
| Port 7402 shows names | The manual of 3.0 has Prometheus scrape it with no token, and the packaged rules use the names. Closing it would silence the only watch on a ground with no majority, unless nodes gained a credential for it |
| A privileged app needs no signature by default | Each pipeline that deploys a Kubernetes app would be refused, and a site that lost its disks could not start such an app again. `signed: [lodestar, privileged]` closes it |
| A dry run needs a deployer's token | It uploads the release, and checks the rights of its token. A role that may upload and not deploy would be a feature |
| The agent's registry speaks plain HTTP by default | A certificate of `init`'s would fail every pull until each Kubernetes node trusted it |
| A stolen ground can send an earlier signed build | To a site it looks like an operator's return to that build. A signed lowest version would be a feature |
