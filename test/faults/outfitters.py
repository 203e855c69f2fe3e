"""One who gives each cluster its own secret and file from one app file, in waves, and goes back."""
import itertools, json, random, shutil

from archivists import runs
from clients import release, submit
from fleet import write

APP = 'steered-outfit'


def outfitter(f):
    """The witness reports what follows the last colon of its secret, which here is VERSION@CLUSTER, and then the text of its file."""
    r = random.Random(f'{f.seed} outfitter')
    for n in itertools.takewhile(lambda _: not f.stop.is_set(), itertools.count()):
        file, facts = release(f, APP, f'{APP}-{n}', hook=None, broken=n > 0 and r.random() < .15)
        document = json.loads(file.read_text())
        document['spec'] |= {
            'command': ['sh', '-c', 'SECRET="$SECRET+$(cat "$LODESTAR_FILES/site")" exec ./run start'],
            'secrets': {'SECRET': {'file': 'keys/$(LODESTAR_CLUSTER)'}},
            'overrides': [{'clusters': [name], 'files': {'site': {'text': name}}} for name in f.clusters]}
        facts['probation'] = r.random() < .3
        document['spec']['rollout'] |= {'probation': '2m'} if facts['probation'] else {}
        write(file.parent, {file.name: json.dumps(document), **{f'keys/{name}': f"{f.secret}:{facts['version']}@{name}" for name in f.clusters}})
        canary, waves = r.choice(f.clusters), f.steering and r.random() < .5
        generation = submit(f, r, ['deploy', '-f', file, *['--wave', canary] * waves], 'deploy', APP, f.clusters, **facts, outfitted=True, **({'canary': canary} if waves else {}))
        shutil.rmtree(file.parent)
        if runs(f, APP, canary, generation) and n > 0 and r.random() < .3:
            runs(f, APP, canary, submit(f, r, ['rollback', APP], 'rollback', APP, [canary]))
