"""Those who count what crosses: the samples that a logbook sends, and releases on passes that the plan lists only once."""
import itertools, random, time

from clients import deploy
from fleet import SPEED, Harness, until
from owners import install

APP, METRICS = 'own-noisy', [f'noise_{n}' for n in range(1, 33)]
PERIOD, OPENS, CLOSES = 3600, 0, 1200  # fleet seconds
# Each sample has 49 random bits, so none can cross in under six bytes. Every exit is an event, with minutes around it.
NOISY = '''cd "$LODESTAR_DATA"; busybox httpd -f -p 127.0.0.1:$PORT -h . &
for _ in $(seq $((16 + $$ % 8))); do shuf -i 100000000000000-999999999999999 -n32 | awk '{print "noise_" NR, $1}' > draft; mv draft metrics; sleep .4; done
note crashes; exit 7'''


def plan(free, paid):
    """One site is always in contact. The other has one metered pass an hour."""
    ways = lambda site, end: ''.join(f'a contact +{OPENS} +{end} {way} 125000\na range +{OPENS} +{end} {way} 0\n' for way in (f'1 {site}', f'{site} 1'))
    return f'#repeat-every {PERIOD // 3600}h\n' + ways(free, PERIOD) + ways(paid, CLOSES) + f'#metered 1 {paid}\n#metered {paid} 1\n'


def passer(f, cluster):
    """Deploys soon after each pass has closed."""
    r = random.Random(f'{f.seed} passer')
    wall = lambda seconds: f.zero + seconds / SPEED
    for n in itertools.count():
        if time.time() < wall(n * PERIOD + CLOSES):
            if f.stop.wait(wall(n * PERIOD + CLOSES) + r.uniform(3, 15) - time.time()):
                return
            for app in ('passing', 'passing-too'):
                passes = [[wall(k * PERIOD + OPENS), wall(k * PERIOD + CLOSES)] for k in (n + 1, n + 2)]
                deploy(f, r, app, [cluster], '--priority', r.choice(['urgent', 'routine']), blob=r.randbytes(200_000), hook=None, about={'passes': passes})


def samples(f, cluster):
    """Each sample of the app's own that the ground has, as its machine, name and time. A span of 100 minutes shows every one."""
    found, span = set(), 6000
    for node, ago in itertools.product(f.of('machine', cluster), range(0, int((time.time() - f.zero) * SPEED), span - 600)):
        path = f'/v1/samples?cluster={cluster}&app={APP}&source=machine/{node.index}&untilSeconds={ago}&sinceSeconds={ago + span}'
        if not (answer := until(lambda: next((answer for i in range(3) if (answer := f.api(i, path))[0] == 200), None), 60, 1)):
            raise Harness(f'the samples of {cluster} could not be read')
        found |= {(node.index, plot['name'], value) for plot in answer[1] or [] if plot['name'] in METRICS for series in plot['series'] for value in series['values']}
    return found


def gauger(f, free, paid):
    """Counts the samples that came unasked while an app kept crashing, and then asks for the rest."""
    began = time.time()
    install(f, APP, NOISY, [free, paid], replicas='all', metrics={'http': '/metrics', 'keep': METRICS}, rollout={'minHealthy': '20s'})
    f.stop.wait()
    unasked, hours = samples(f, free), (time.time() - f.zero) * SPEED / 3600
    f.log('unasked', cluster=free, samples=len(unasked), series=len(METRICS) * len(f.of('machine', free)), nodes=len(f.of(site=free)), hours=hours)
    f.log('metered-logbook', cluster=paid, samples=len(samples(f, paid)), crashes=sum((note['app'], note['cluster']) == (APP, paid) for note in list(f.notes)))
    ask = lambda: f.command('events', '--cluster', free, '--since', '12h', '--detail') and time.sleep(8)
    enough = len(METRICS) * len(f.of('machine', free)) * (f.load_ends - began) * SPEED / 60 / 2  # the app is up for over half of the minutes
    until(lambda: ask() or len(samples(f, free)) >= enough, 60, 0)
    f.log('detail', cluster=free, samples=len(samples(f, free)), enough=enough)
