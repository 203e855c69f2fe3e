"""Sites that lose what the ground has not heard, that go back behind what it has, or that only seem to."""
import itertools, random, time

import faults
from clients import pages, settled
from fleet import until
from owners import install


def ship(f, name, cluster, n, **spec):
    return install(f, name, f'note began; echo {n} > "$LODESTAR_DATA/last"; exec sleep 100000', [cluster], id=f'{name}-{n}', wait=False, **spec)


def runs(f, name, cluster, generation):
    return until(lambda: settled(f, name, cluster, generation), 120, 1) == 'running'


def frozen_leaders(f, cluster):
    """A leader sleeps while its successor goes on reporting, and wakes to receipts for reports that it never made."""
    r, name = random.Random(f'{f.seed} frozen leaders'), 'own-unmoved'
    for n in itertools.takewhile(lambda _: not f.stop.wait(r.uniform(1, 4)), itertools.count()):
        if leader := until(lambda: next((node for node in f.of('controller', cluster) if node.health().get('leading')), None), 30):
            f.together([(faults.strike, f, r, leader, 'freeze', r.uniform(6, 12)), (lambda: runs(f, name, cluster, ship(f, name, cluster, n)),)])


def unreported(f, r, cluster, n):
    """A generation runs while nothing leaves the site, and then every disk is lost."""
    name, site = 'own-unreported', f.of(site=cluster)
    mute = [f'udp sport {node.port}' for node in site] + [f'meta l4proto tcp ct mark {node.group} ct original proto-dst {replica.port}' for node in site for replica in f.of('ground')]
    with f.dropping(mute):
        generation = ship(f, name, cluster, f'{n}-lost')
        ran = until(lambda: any((note['app'], note['gen']) == (name, generation) for note in list(f.notes)), 20)
        time.sleep(3)
        newer = ship(f, name, cluster, f'{n}-newer')
        faults.blackout(f, r, site, [(node, 'empty') for node in site])
    f.log('came-back', cluster=cluster, what='the loss of every disk', runs=runs(f, name, cluster, newer))
    for row in pages(f, 0, f'/v1/history?app={name}&', 'generation') or []:
        if ran and row['generation'] == generation:
            f.log('unreported', app=name, gen=generation, state=row['clusters'][0]['state'])


def put_back(f, r, cluster, n):
    """The whole site is put back, untold, from images that are older than its reports and its stateful app's last writes."""
    name, site = f'own-put-back-{n}', f.of(site=cluster)
    if not runs(f, name, cluster, ship(f, name, cluster, 'imaged', stateful=True)):
        return f.log('came-back', cluster=cluster, what='its last loss', runs=False)
    with faults.fault(f, 'blackout', *site):
        faults.power_off(f, site)
        for node in site:
            node.copy_disk()
        for node in site:
            node.start()
    newer = ship(f, name, cluster, 'newer', stateful=True)
    reported = runs(f, name, cluster, newer)
    time.sleep(8)  # an image under five minutes old looks like a power cut
    since = time.time()
    faults.blackout(f, r, site, [(node, 'old') for node in site])
    alerts = lambda: {alert['kind'] for alert in f.api(r.randrange(3), '/v1/alerts')[1] or [] if isinstance(alert, dict) and alert.get('cluster') == cluster and alert.get('app', name) == name}
    if reported:
        f.log('put-back', cluster=cluster, app=name, told=until(lambda: {'cluster-went-back', 'data-lost'} <= alerts(), 90, 1))
    again = lambda: any((note['app'], note['gen']) == (name, newer) and note['t'] > since for note in list(f.notes))
    f.log('came-back', cluster=cluster, what='being put back', runs=until(again, 120, 1))
    f.must('remove', name, '--purge', '--cluster', cluster)


def losses(f, cluster):
    r = random.Random(f'{f.seed} setbacks')
    for n, kind in enumerate(faults.deck(f, r, 'setbacks', ['unreported', 'put-back'])):
        if f.stop.wait(r.uniform(2, 6)):
            return
        {'unreported': unreported, 'put-back': put_back}[kind](f, r, cluster, n)
