"""Apps that have their error lines sent in the logbook: one that prints a few, with its secret in them, and one that prints nothing else."""
import itertools, json, random

from clients import settled
from fleet import SPEED, until, write
from owners import app

APPS = 'own-grumbling', 'own-ranting'
# Each error is noted before it is printed. The secret lies where a long line is cut, and comes in two writes.
GRUMBLE = '''while :; do note grumbles:$LODESTAR_MACHINE; printf 'error: login as %0262d' $$; printf %s "${KEY%??????????}"; sleep .1; echo "${KEY#??????????} was refused"; echo served; sleep 3; done'''
RANT = 'while :; do head -c 3000 /dev/urandom | tr -dc g-z | fold -w 60 | sed "s/^/error: /"; echo; sleep .5; done'


def grumbler(f):
    """Upgrades the first in waves, and now and then goes back."""
    r = random.Random(f'{f.seed} grumbler')

    def deploy(name, script, id, *flags):
        files = app(f, name, script, f.clusters, replicas='all', logs={'keep': '^error'}, secrets={'KEY': {'file': 'grumbler.key'}}, rollout={'minHealthy': '20s'} | ({'probation': '2m'} if r.random() < .3 else {}))
        at = write(f.work / 'grumbled', files | {'grumbler.key': f.secret})
        return json.loads(f.must('deploy', '-f', at / f'{name}.yaml', '--request-id', id, *flags, '-o', 'json').stdout)['generation']
    deploy(APPS[1], RANT, APPS[1])
    for n in itertools.takewhile(lambda _: not f.stop.is_set(), itertools.count()):
        generation = deploy(APPS[0], f'{GRUMBLE} # {n}', f'{APPS[0]}-{n}', *['--wave', f.clusters[0]] * (n > 0 and f.steering))
        until(lambda: f.stop.is_set() or settled(f, APPS[0], f.clusters[-1], generation), 90, 1)
        if not f.stop.wait(30) and n > 0 and r.random() < .3:
            f.command('rollback', APPS[0], '--cluster', f.clusters[0], '--request-id', f'{APPS[0]}-back-{n}')


def read_lines(f):
    """Records the lines that each replica has of each cluster."""
    for replica, cluster, name in itertools.product(range(3), f.clusters, APPS):
        code, books = f.api(replica, f'/v1/events?each=true&cluster={cluster}&app={name}', timeout=20)
        for book in books if code == 200 else []:
            events = [dict(kind=event['kind'], at=f.wall(event['time']), sources=event.get('sources'), text=event['text'], count=event['count'],
                           leaks=any(f.secret[i:i + 6] in event['text'] for i in range(len(f.secret) - 5)))
                      for event in book['events'] or [] if event['kind'] in ('printed', 'unsent', 'gap')]
            f.log('lines', replica=replica, cluster=cluster, app=name, events=events, complete=book['completeTo'] and f.wall(book['completeTo']), speed=SPEED)
