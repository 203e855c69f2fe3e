"""A ground with a standby loses whole computers, and has places changed by hand. One thing is lost at a time."""
import random, time

import faults
from fleet import until

HEALING = 60  # wall seconds for the standby to have a dead replica's place, and every release. The manual's five minutes are 10 s here


def roles(f):
    """The three replicas and the standby, or None until all four are well."""
    ground = f.of('ground')
    for node in ground:
        code, answer = f.api(node.index, '/v1/replica', timeout=2)
        if standby := code == 200 and next((ground[c['index']] for c in answer['computers'] if c.get('ready')), None):
            replicas = [n for n in ground if n is not standby]
            return (replicas, standby) if serve(f, replicas) else None


def serve(f, nodes):
    """Whether each is itself a healthy replica. A standby passes the question on."""
    answers = [(n, *f.api(n.index, '/v1/replica', timeout=2)) for n in nodes]
    return all(code == 200 and answer['healthy'] and answer['index'] == n.index for n, code, answer in answers)


def heals(f, lost):
    began, others = time.time(), [n for n in f.of('ground') if n is not lost]
    f.log('healed', lost=lost.target, whole=until(lambda: serve(f, others), HEALING), took=round(time.time() - began, 1))


def rounds(f, soft):
    r, ground = random.Random(f'{f.seed} regions'), f.of('ground')
    for kind in faults.deck(f, r, 'ground', ['destroyed', 'destroyed', 'returns-old', 'isolated', 'by-hand', 'by-hand', 'one', 'old', 'empty', 'blackout']):
        while not (found := until(lambda: roles(f), 5)):
            if f.stop.is_set():
                return
        f.log('whole', site='ground')
        if f.stop.wait(r.uniform(1, 5)):
            return
        replicas, standby = found
        node = r.choice(replicas + [n for n in replicas if n.health().get('leading')])
        if kind in ('destroyed', 'returns-old'):
            with faults.fault(f, 'power', node):
                with f.cut([node], [n for n in ground if n is not node], radio=True, clients=True):  # so that nothing tells of its end
                    node.kill(power=True)
                    node.put_disk(node.old if kind == 'returns-old' else None)
                    heals(f, node)
                node.start()
        elif kind == 'isolated':  # it runs on, and clients and sites still reach it
            with faults.fault(f, 'split', node), f.cut([node], [n for n in ground if n is not node]):
                heals(f, node)
        elif kind == 'by-hand':
            f.command('replicas', 'replace', node.index, f'{standby.host}:{standby.port}')
            heals(f, node)
        elif kind == 'blackout':
            f.log('outage')
            faults.blackout(f, r, ground)
        else:
            faults.strike(f, r, node, r.choice(soft) if kind == 'one' else kind, r.uniform(.2, 6))
        faults.strike(f, r, r.choice(ground), 'copy', 0)
