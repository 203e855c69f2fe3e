# Only a site's builds travel

An archive with builds for two processors sent both to every site. In a case with 4 MB for the site and 20 MB for another
processor, the site now stores 4. Such an archive becomes a layout of the wanted builds, with their former digests, and reads no layer for that.

The hard part is what a cut release can no longer do.

| Who may want a build that was left out | What happens |
|---|---|
| A pod, on a node that the site does not report | Kubernetes releases are never cut |
| A machine that joins, for an app on all machines | Never cut |
| A machine that joins, for any other app | The spec names every foreign processor, so that machine is picked last. `apply` sees that the cluster has widened, and ships its build |
| A machine that is down, and has told nothing | Not cut meanwhile |
| A signature made beforehand | Not cut. Signing each subset of eight builds would take 255 ids |
| A promotion with `--release` | See below |

The first version missed promotion. A release that was cut for a canary failed on a cluster of another processor, and since the promotion copied
its source, `apply` called that cluster unchanged for good. Now an archive is cut for each target only if every other cluster is like one of them,
and a promotion to other processors drops the source. The second version took the clusters that a token could see for the whole fleet.

**Not built:** keeping the whole archive on the ground, and cutting it there. That would serve every promotion, and a cluster that joins later, which today
is warned of and needs the artifact. It needs the ground to derive releases, and to retain and sign both.

## Archives through the console

The ground judged a release with no word of its archive, so a link that led out was only warned of, and file capabilities were lost unsaid. Neither can be
refused at the upload, which has no spec. A replica now remembers them with who uploaded, and another asks it. If that replica restarts between the upload and
the deploy, a deployer of some apps must upload again, but a deployer of all apps gets only the warning.
