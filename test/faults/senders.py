"""An app that sends files home through its outbox, and the operator who collects them."""
import hashlib, random, time

from fleet import until
from owners import install

APP = 'own-sender'
# Each file differs a little from the last, so that it travels as a patch. Its name ends with its hash, and is never used again.
SCRIPT = '''cd "$LODESTAR_OUTBOX/files" || exit 1
head -c 150000 /dev/urandom > "$TMPDIR/base"
until [ -s {enough} ]; do
  head -c 20000 /dev/urandom | cat "$TMPDIR/base" - > .draft-$$ && sum=$(sha256sum < .draft-$$) || {{ sleep 1; continue; }}
  name=$LODESTAR_CLUSTER-$LODESTAR_MACHINE-${{sum%% *}}
  note put/$name && mv .draft-$$ $name || continue
  while [ -e $name ]; do sleep .2; done
  note taken/$name
  sleep 7
done
exec sleep 100000'''


def sender(f):
    """Runs the app on every machine, and lists its files on one replica after another."""
    r, enough = random.Random(f'{f.seed} sender'), f.work / 'enough'
    enough.touch()
    install(f, APP, SCRIPT.format(enough=enough), f.clusters, replicas='all', outbox={'files': {}})
    while not f.stop.wait(2):
        list_home(f, r.randrange(3), r.choice(f.clusters))
    enough.write_text('yes')


def list_home(f, replica, cluster):
    began, (code, page) = time.time(), f.api(replica, f'/v1/outboxes/files?app={APP}&box=files&cluster={cluster}')
    if code == 200:
        f.log('home', began=began, replica=replica, cluster=cluster, names=(names := [file['name'] for file in page['files'] or []]))
        return names
    return []


def collect(f):
    """With the faults over, waits for each file that was taken, and downloads them all from each replica."""
    taken = lambda cluster: {note['what'].removeprefix('taken/') for note in list(f.notes) if note['what'].startswith('taken/') and note['cluster'] == cluster}
    for cluster in filter(taken, f.clusters):
        owed = taken(cluster)
        until(lambda: owed <= set(list_home(f, 0, cluster)), f.patience, 2)
        for replica, address in enumerate(f.addresses):
            to = f.work / f'collected-{cluster}-{replica}'
            done = f.command('outbox', 'get', f'{APP}/files', '--cluster', cluster, '--out', to, env={'LODESTAR_ADDR': address})
            f.log('collected', cluster=cluster, replica=replica, owed=sorted(owed), error=done.stderr.strip()[-200:],
                  hashes={file.name: hashlib.sha256(file.read_bytes()).hexdigest() for file in to.glob('*')})
